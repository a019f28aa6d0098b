package format

import (
	"fmt"
	"strconv"
	"strings"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// The bytes of FILE cells go to a host in shipments. A shipment is a list of files, and their bytes end to end, cut
// into pieces:
//
//	shipments/EPOCH-ID   "TTSH" 03 | list of: SHA-256 (32) | size
//	files/EPOCH-ID/N     the bytes from N × PieceSize on
//	voided/EPOCH-ID      nothing; it says that cleanup may be deleting the shipment
//
// The list is written first, so cleanup finds an abandoned shipment's pieces without listing anyone else's.
const (
	ShipmentsFolder = "shipments/"
	PiecesFolder    = "files/"
	VoidedFolder    = "voided/"
	shipmentMagic   = "TTSH"
	// shipmentVersion doesn't rise with Version. A list is encoded anew to go on with an upload and to name a stray, and
	// must then have the bytes that an earlier release put on the host.
	shipmentVersion = 3
	// PieceSize is that of every piece but a shipment's last. Package transfer may store one in slices.
	PieceSize = 512 << 10
	// MostShipped bounds the files of one shipment.
	MostShipped = 4096
)

// A FileKey is the start of a file's SHA-256, which is all that the log says of each file.
type FileKey [8]byte

// KeyOf returns a file's key.
func KeyOf(f value.File) FileKey { return FileKey(f.Sum[:]) }

// A Shipment is what a record says of one. From that record on, the host has all of its files for good, unless its
// kind is Lost.
type Shipment struct {
	// List has the shipment's name, and the size and digest of its list.
	List  File
	Bytes int64
	// Keys are in the order of the list. A receipt has none.
	Keys []FileKey
	Kind ShipmentKind
}

// A ShipmentKind says what laptops are to do about a shipment's files.
type ShipmentKind uint64

// The kinds.
const (
	// Kept is the kind of a home's shipment.
	Kept ShipmentKind = iota
	// ForHome is that of a carrier's, whose laptops take the files along.
	ForHome
	// Lost says that the survey once had these files, and that this host lacks them unless another shipment has them.
	// If an earlier entry has the same list, the files are gone from that shipment.
	Lost
	shipmentKinds
)

// Receipt returns the entry by which a carrier's log says that the survey's home has all of a shipment's files.
func (s Shipment) Receipt() Shipment { return Shipment{List: s.List} }

// IsReceipt reports whether s is one.
func (s Shipment) IsReceipt() bool { return len(s.Keys) == 0 }

func (n FileName) base() string { return fmt.Sprintf("%d-%s", n.Epoch, n.ID) }

// ListName returns the name of the list of the shipment n.
func (n FileName) ListName() string { return ShipmentsFolder + n.base() }

// VoidedName returns the name of the mark that cleanup writes before it deletes any of it.
func (n FileName) VoidedName() string { return VoidedFolder + n.base() }

// PiecesPrefix starts the name of each of its pieces.
func (n FileName) PiecesPrefix() string { return PiecesFolder + n.base() + "/" }

// PieceName returns the name of one.
func (n FileName) PieceName(piece int64) string { return fmt.Sprint(n.PiecesPrefix(), piece) }

// HasPiece reports whether a file's name is that of one.
func (n FileName) HasPiece(name string) bool {
	piece, _ := strconv.ParseInt(strings.TrimPrefix(name, n.PiecesPrefix()), 10, 64) // if it fails, the name differs
	return n.PieceName(piece) == name
}

// ParseListName reads a file's name, and reports whether it is that of a shipment's list.
func ParseListName(name string) (n FileName, ok bool) {
	n, _ = ParseFileName(FilesFolder + strings.TrimPrefix(name, ShipmentsFolder))
	return n, n.ListName() == name
}

// Pieces counts the shipment's pieces.
func (s Shipment) Pieces() int64 { return (s.Bytes + PieceSize - 1) / PieceSize }

// SizeOfPiece returns the size of one.
func (s Shipment) SizeOfPiece(piece int64) int64 { return min(PieceSize, s.Bytes-piece*PieceSize) }

// NewShipment returns the shipment of some files, and its list.
func NewShipment(name FileName, files []value.File) (s Shipment, list []byte) {
	w := wire.Writer(shipmentMagic)
	w.Uint(shipmentVersion)
	w.Count(len(files))
	for _, f := range files {
		w.Hash(f.Sum)
		w.Uint(uint64(f.Size))
		s.Keys = append(s.Keys, KeyOf(f))
		s.Bytes += f.Size
	}
	s.List = File{FileName: name, Size: int64(len(w)), Sum: Checksum(w)}
	return s, w
}

// MaxShipmentList bounds a shipment's list, and its ticket.
const MaxShipmentList = 64 * MostShipped

// DecodeShipmentList reads the list of the shipment with a name. The files have no names.
func DecodeShipmentList(list []byte, name FileName) (files []value.File, err error) {
	what := "the list " + name.ListName()
	_, body, err := afterHeader(list, shipmentMagic, what)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(body)
	for range r.Items(chunk.HashSize) {
		files = append(files, value.File{Sum: r.Hash(), Size: readSize(r, value.MaxFileSize)})
	}
	r.Require(len(files) > 0 && len(files) <= MostShipped)
	return files, r.End(what)
}

func readSize(r *wire.Reader, most uint64) int64 {
	size := r.Uint()
	r.Require(size <= most)
	return int64(min(size, most))
}

// Write appends the shipment.
func (s Shipment) Write(w *wire.Writer) {
	s.List.write(w)
	w.Uint(uint64(s.Bytes))
	w.Uint(uint64(s.Kind))
	w.Count(len(s.Keys))
	for _, key := range s.Keys {
		w.Raw(key[:])
	}
}

// ReadShipments reads shipments up to the reader's end.
func ReadShipments(r *wire.Reader) (shipments []Shipment) {
	for r.More() && r.OK() {
		s := Shipment{List: readFile(r), Bytes: readSize(r, MostShipped*value.MaxFileSize), Kind: ShipmentKind(r.Below(int(shipmentKinds)))}
		s.Keys = make([]FileKey, r.Items(len(FileKey{})))
		for i := range s.Keys {
			copy(s.Keys[i][:], r.Raw(len(FileKey{})))
		}
		r.Require(len(s.Keys) <= MostShipped && s.List.Size <= MaxShipmentList)
		shipments = append(shipments, s)
	}
	return shipments
}

// EncodeShipments returns what ReadShipments reads.
func EncodeShipments(shipments ...Shipment) []byte {
	var w wire.Writer
	for _, s := range shipments {
		s.Write(&w)
	}
	return w
}

// ShipmentsOf returns those of the records, in order.
func ShipmentsOf(records []*Record) (shipments []Shipment) {
	for _, rec := range records {
		shipments = append(shipments, rec.Shipments...)
	}
	return shipments
}

// Nameable reports whether a swap of m may begin to name the shipment.
func (s Shipment) Nameable(m *Manifest) bool { return s.List.Epoch >= m.Floor }

// MostTicketed bounds the files that a lander names in one swap, which keeps the manifest small.
const MostTicketed = 256

// TicketName returns the name of a ticket that asks the lander to name the shipment n, in a folder of the inbox and as
// of a generation. It is posted only once the shipment is whole, and holds what the record is to say.
func (n FileName) TicketName(folder, generation uint64) string {
	return fmt.Sprintf("%sfiles-%s-%d", InboxPrefix(folder), n.base(), generation)
}

// ParseShipmentTicket reads a file's name, and reports whether it is that of a shipment's ticket.
func ParseShipmentTicket(name string) (n FileName, ok bool) {
	folder, parts := splitPosted(name)
	if len(parts) != 4 {
		return n, false
	}
	n = FileName{Epoch: parseNumber(parts[1]), ID: ParseID(parts[2])}
	return n, n.TicketName(folder, parseNumber(parts[3])) == name
}

// DecodeShipmentTicket reads the ticket of the shipment with a name, and reports whether it is sound.
func DecodeShipmentTicket(data []byte, name FileName) (s Shipment, ok bool) {
	end := max(0, len(data)-len(Digest{}))
	r := wire.NewReader(data[:end])
	shipments := ReadShipments(r)
	if r.End("") != nil || len(shipments) != 1 || string(data) != string(shipments[0].Ticket()) {
		return s, false
	}
	s = shipments[0]
	return s, s.List.FileName == name && !s.IsReceipt() && s.Kind != Lost && len(s.Keys) <= MostTicketed
}

// Ticket returns the bytes of the shipment's ticket.
func (s Shipment) Ticket() []byte {
	data := EncodeShipments(s)
	sum := Checksum(data)
	return append(data, sum[:]...)
}
