package format

import (
	"encoding/hex"
	"math"
	"strings"

	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// A Record is what one swap did. It must not be changed once it is in a manifest.
type Record struct {
	Generation uint64
	// ID makes every manifest's bytes new, and lets a laptop tell that a log is still the one that it saw.
	ID ID
	// Packs, then inline, hold what the moves need beyond earlier records. Each chunk follows those it refers to.
	Packs []File
	// Inline is a pack too small to be worth a request of its own.
	Inline   []byte
	Moves    []Move
	Verdicts []Verdict
	// Entries are added to the queue.
	Entries []Entry
	// Stranded are moves that a recovery took back, since this record or one before it had lost a pack. The record
	// keeps its sound packs, so that their commits can still be rescued. A fetch passes over them.
	Stranded []Move
	// Spoilt are the packs that a recovery doesn't vouch for: it couldn't read them, perhaps for a fault of the link's, or
	// they are from a lost log. Cleanup keeps them, and each later recovery tries them again.
	Spoilt []File
	// Inventory is set by a recovery that has searched a lost log's files.
	Inventory Inventory
	// Time is when it was made, in Unix seconds, if its swap moves a shared branch.
	Time int64
	// Delays tell of landings, here or earlier, that may be later than their times. A summary has those of all its records.
	Delays []Delay
	// Tips are the commits that it brought to a carrier, in order, each with the shared branch that it is meant for.
	// The home's records have none.
	Tips []Move
	// JobFrom, if set, asks that some laptop join the records from that generation up to this one.
	JobFrom uint64
	// Shipments are whole on the host from this record on.
	Shipments []Shipment
	// landings is set only in a summary, and by Restating.
	landings []Landing
	fields   []field
}

// A Mark is a place in a log. Since no two records have one id, a log that has the place has all that came before it.
type Mark struct {
	Generation uint64
	ID         ID
}

// Mark returns the record's place.
func (rec *Record) Mark() Mark { return Mark{Generation: rec.Generation, ID: rec.ID} }

// A Move sets a ref: a branch's name, or tagPrefix and a tag's. A zero head deletes it.
type Move struct {
	Ref  string
	Head chunk.Hash
}

const (
	// TagPrefix starts a tag's ref. Neither it nor HiddenPrefix can start a branch's name.
	TagPrefix = "~"
	// HiddenPrefix and a hash name the head of a deleted branch, which stays reachable for good.
	HiddenPrefix = "^"
	// DeletedPrefix starts a record of which branch had such a head. Its hash follows, and a slash and the short hash of the name.
	DeletedPrefix = HiddenPrefix + "was/"
	// HeardPrefix and a branch's name are a carrier's copy of that branch of the survey's home. It is a hidden ref.
	HeardPrefix = HiddenPrefix + "home/"
	// UnbuiltPrefix and a hash name the head of a review branch that a recovery dropped, since it can't be built.
	UnbuiltPrefix = HiddenPrefix + "unbuilt/"
	// DismissedPrefix and a hash name the rejection of rescued work that may belong on another branch.
	DismissedPrefix = HiddenPrefix + "dismissed/"
	// ReviewPrefix starts the name of every branch that sync saved for review.
	ReviewPrefix = "review/"
)

// A Verdict decides a request: a push, or a sync with its ticket. A request gets at most one.
type Verdict struct {
	Request ID
	Outcome Outcome
	// Branch, Clashes and Held are set for InReview. Held counts the rows and definitions that wait on Branch.
	Branch  string
	Clashes int
	Held    int
	// For InReview, Whole says that none of the work has landed, and ByRule that a rule holds some. Both came with format 4.
	Whole, ByRule bool
	// Reason is set for SetAside, and Spoilt if that is that the entry's files are damaged or gone. The work itself may then be sound.
	Reason string
	Spoilt bool
}

// An Outcome is what a verdict says.
type Outcome int

// The outcomes.
const (
	Landed       Outcome = iota
	AlreadyThere         // the branch held the commit before
	InReview             // some or all of it waits on a branch of its own
	SetAside             // a lander could not read it, so whoever has it or can read it sends it again
	outcomes
)

// A File is a whole file on the host, or one pack's range of a file in which the cleanup of format 1 has joined several.
type File struct {
	FileName
	Offset, Size int64
	Sum          Digest
}

// A FileName is never used for other bytes.
type FileName struct {
	Epoch uint64
	ID    ID
	// Posted is set for a pack that was its own ticket.
	Posted Posting `json:",omitzero"`
}

// FilesFolder holds the packs, the index files and the inbox's folders.
const FilesFolder = "packs/"

func (n FileName) String() string {
	if n.IsPosted() {
		return n.postedName()
	}
	return FilesFolder + n.base()
}

// A Digest is half of a SHA-256.
type Digest [16]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Checksum returns the digest of data.
func Checksum(data []byte) Digest {
	sum := chunk.Sum(data)
	return Digest(sum[:])
}

func (f File) write(w *wire.Writer) {
	w.Uint(f.Epoch)
	w.Raw(f.ID[:])
	if f.IsPosted() {
		f.Posted.write(w)
		return
	}
	w.Uint(uint64(f.Offset))
	w.Uint(uint64(f.Size))
	w.Raw(f.Sum[:])
}

// write puts 0 where another file has its size.
func (p Posting) write(w *wire.Writer) {
	for _, n := range []uint64{p.Folder, 0, p.Searched, p.Base.Generation} {
		w.Uint(n)
	}
	w.Raw(p.Base.ID[:])
	w.Uint(uint64(p.Size))
	w.Raw(p.Sum[:])
}

func readPosting(r *wire.Reader, folder uint64) Posting {
	p := Posting{Folder: folder, Searched: r.Uint(), Base: Mark{Generation: r.Uint(), ID: ReadID(r)}}
	p.Size = int64(r.Below(bucket.MaxFileSize + 1))
	copy(p.Sum[:], r.Raw(len(p.Sum)))
	r.Require(p.Size > 0)
	return p
}

func readFile(r *wire.Reader) File {
	name := FileName{Epoch: r.Uint(), ID: ReadID(r)}
	place := r.Uint()
	size := int64(r.Below(bucket.MaxFileSize + 1))
	if size == 0 {
		return PackTicket(name.ID, name.Epoch, readPosting(r, place)).Entry.File
	}
	r.Require(place < bucket.MaxFileSize)
	f := File{FileName: name, Offset: int64(place), Size: size}
	copy(f.Sum[:], r.Raw(len(f.Sum)))
	return f
}

func (rec *Record) Write(w *wire.Writer) {
	w.Raw(rec.ID[:])
	w.Count(len(rec.Packs))
	for _, f := range rec.Packs {
		f.write(w)
	}
	w.Text(string(rec.Inline))
	writeMoves(w, rec.Moves)
	w.Count(len(rec.Verdicts))
	for _, v := range rec.Verdicts {
		w.Raw(v.Request[:])
		w.Count(int(v.Outcome))
		if v.Outcome == InReview {
			w.Text(v.Branch)
			w.Count(v.Clashes)
			w.Count(v.Held)
		}
		if v.Outcome == SetAside {
			w.Text(v.Reason)
			w.Bool(v.Spoilt)
		}
	}
	writeEntries(w, rec.Entries)
	writeMoves(w, rec.Stranded)
	rec.writeFields(w)
}

func writeMoves(w *wire.Writer, moves []Move) {
	w.Count(len(moves))
	for _, m := range moves {
		w.Text(m.Ref)
		w.Hash(m.Head)
	}
}

func readMoves(r *wire.Reader) (moves []Move) {
	for range r.Items(chunk.HashSize) {
		m := Move{r.Text(), r.Hash()}
		r.Require(history.CheckName(strings.TrimLeft(m.Ref, TagPrefix+HiddenPrefix)) == nil)
		moves = append(moves, m)
	}
	return moves
}

func readRecord(r *wire.Reader, version int) *Record {
	rec := &Record{ID: ReadID(r)}
	for range r.Items(len(ID{}) + len(Digest{})) {
		rec.Packs = append(rec.Packs, readFile(r))
	}
	rec.Inline = r.Raw(r.Count())
	rec.Moves = readMoves(r)
	for range r.Items(len(ID{})) {
		v := Verdict{Request: ReadID(r), Outcome: Outcome(r.Below(int(outcomes)))}
		if v.Outcome == InReview {
			v.Branch = r.Text()
			v.Clashes = r.Below(math.MaxInt32)
		}
		if v.Outcome == InReview && version >= 2 {
			v.Held = r.Below(math.MaxInt32)
		}
		if v.Outcome == SetAside && version >= 2 {
			v.Reason = r.Text()
			v.Spoilt = r.Bool()
		}
		rec.Verdicts = append(rec.Verdicts, v)
	}
	if version >= 2 {
		rec.Entries = readEntries(r)
		rec.Stranded = readMoves(r)
		rec.readFields(r)
	}
	return rec
}

// Apply makes the record's moves.
func (rec *Record) Apply(refs history.Refs) {
	for _, m := range rec.Moves {
		if m.Head.IsZero() {
			delete(refs, m.Ref)
		} else {
			refs[m.Ref] = m.Head
		}
	}
}

// PacksOf returns the packs of the records, in order.
func PacksOf(records []*Record) (packs []File) {
	for _, rec := range records {
		packs = append(packs, rec.Packs...)
	}
	return packs
}

// CacheKey names a pack by its bytes.
func (f File) CacheKey() string { return f.Sum.String() }
