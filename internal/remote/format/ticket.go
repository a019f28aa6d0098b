package format

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"tabletrail/internal/bucket"
)

// The inbox holds empty files whose names say everything. Nothing in it is ever needed to read the database, so
// anyone may delete any of it at any time.
const (
	InboxFolder = bucket.RenewedFolder
	// A bucket that keeps versions walks a marker for every deleted file that a listing passes. So the inbox has a folder
	// for each folderSpan generations. For the first folderOverlap of them, files may still be live in the one before.
	folderSpan    = 256
	folderOverlap = 16

	// LeastPoll is the shortest time between two reads of the manifest or of the inbox.
	LeastPoll = 40 * time.Millisecond
	// LanderLife is the age, by the host's clock, at which a lander's last swap shows that it has gone.
	LanderLife = 6 * time.Second

	// Landers pass over what has not been renewed for ticketLife, by the host's clock. That is never proof that a
	// ticket can't land.
	TicketLife = 10 * time.Second
	RenewEvery = 3 * time.Second
	// A ticket is void once the log has grown by more than ticketHorizon records, so no lander reads further back
	// for verdicts.
	TicketHorizon = 1000
)

// A Ticket asks whoever is the lander to put an entry in the queue. It is posted only once the host has acknowledged
// all of the entry's files, and its name holds all that the lander needs.
type Ticket struct {
	// Searched is a generation up to which the log has neither an entry for the request nor a verdict on it.
	Searched uint64
	Entry    Entry
	// Base is a place in the log by which the host had all that the entry's packs leave out.
	Base Mark
}

// FolderOf returns the inbox's folder for a generation.
func FolderOf(generation uint64) string {
	return fmt.Sprintf("%s%d/", InboxFolder, generation/folderSpan)
}

// LiveFolders returns those that a lander lists.
func LiveFolders(generation uint64) []string {
	return slices.Compact([]string{FolderOf(generation), FolderOf(generation - min(generation, folderOverlap))})
}

func (t Ticket) String() string { return FolderOf(t.Searched) + t.baseName() }

const ticketName = "%d-%x-%d-%x-%d-%x-%t-%d-%x"

func (t Ticket) baseName() string {
	e, f := t.Entry, t.Entry.File
	return fmt.Sprintf(ticketName, t.Searched, e.Request[:], f.Epoch, f.ID[:], f.Size, f.Sum[:], e.IsList, t.Base.Generation, t.Base.ID[:])
}

// Compare gives the order in which tickets are queued.
func (t Ticket) Compare(u Ticket) int {
	return cmp.Or(
		cmp.Compare(t.Searched, u.Searched),
		slices.Compare(t.Entry.Request[:], u.Entry.Request[:]),
		cmp.Compare(t.Entry.File.Epoch, u.Entry.File.Epoch),
		slices.Compare(t.Entry.File.ID[:], u.Entry.File.ID[:]),
	)
}

// ParseTicket reads a file's name, and reports whether it is a ticket's.
func ParseTicket(name string) (t Ticket, ok bool) {
	parts := strings.Split(path.Base(name), "-")
	if len(parts) != 9 {
		return t, false
	}
	// A part that can't be read is left zero, and the name then differs.
	f := &t.Entry.File
	t.Searched, _ = strconv.ParseUint(parts[0], 10, 64)
	t.Entry.Request = ParseID(parts[1])
	f.Epoch, _ = strconv.ParseUint(parts[2], 10, 64)
	f.ID = ParseID(parts[3])
	f.Size, _ = strconv.ParseInt(parts[4], 10, 64)
	sum, _ := hex.DecodeString(parts[5])
	copy(f.Sum[:], sum)
	t.Entry.IsList, _ = strconv.ParseBool(parts[6])
	t.Base.Generation, _ = strconv.ParseUint(parts[7], 10, 64)
	t.Base.ID = ParseID(parts[8])
	return t, t.baseName() == path.Base(name) && f.Size > 0 && f.Size <= bucket.MaxFileSize
}

// ParseFileName reads a file's name, and reports whether it is that of a pack or an index file.
func ParseFileName(name string) (n FileName, ok bool) {
	epoch, rest, _ := strings.Cut(strings.TrimPrefix(name, FilesFolder), "-")
	n.Epoch, _ = strconv.ParseUint(epoch, 10, 64)
	n.ID = ParseID(rest)
	return n, n.String() == name
}

// ParseID returns the zero id for text that is none.
func ParseID(text string) (i ID) {
	if b, err := hex.DecodeString(text); err == nil && len(b) == len(i) {
		i = ID(b)
	}
	return i
}

// OfferName is the file by which a laptop that is caught up asks to be the lander.
func OfferName(generation uint64, laptop ID) string {
	return FolderOf(generation) + offerPrefix + laptop.String()
}

const offerPrefix = "offer-"

// ParseOffer reads a file's name, and reports whether it is an offer's.
func ParseOffer(name string) (laptop ID, ok bool) {
	laptop = ParseID(strings.TrimPrefix(path.Base(name), offerPrefix))
	return laptop, path.Base(name) == offerPrefix+laptop.String()
}

// IsLive reports whether a file of the inbox was renewed lately, by the host's clock.
func IsLive(f bucket.File, listing bucket.Listing) bool {
	return listing.Now.Sub(f.Modified) <= TicketLife
}
