package format

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/bucket"
)

// TicketHorizon is by how many records the log may grow before a ticket is void. No lander reads further back for verdicts.
const TicketHorizon = 1000

// A Ticket asks whoever is the lander to put an entry in the queue, and its name holds all that the lander needs. A
// small pack is its own first ticket. Any other is an empty file, posted once the host has all of the entry's files.
type Ticket struct {
	// Searched is a generation up to which the log has neither an entry for the request nor a verdict on it.
	Searched uint64
	Entry    Entry
	// Base is a place in the log by which the host had all that the entry's packs leave out.
	Base Mark
}

// A Posting is the rest of the name of a pack that is its own ticket. The file's id is then its request's.
type Posting struct {
	Folder, Searched uint64
	Base             Mark
	Size             int64
	Sum              Digest
}

// PackTicket returns the ticket that a pack is, once it has been stored under the name of the entry's file.
func PackTicket(request ID, epoch uint64, p Posting) Ticket {
	f := File{FileName: FileName{Epoch: epoch, ID: request, Posted: p}, Size: p.Size, Sum: p.Sum}
	return Ticket{Searched: p.Searched, Entry: Entry{Request: request, File: f}, Base: p.Base}
}

// IsPosted reports whether the file is a pack that was its own ticket.
func (n FileName) IsPosted() bool { return n.Posted.Size > 0 }

func (n FileName) postedName() string {
	p := n.Posted
	return fmt.Sprintf("%s%d-%s-%d-%s-%d-%d-%s", InboxPrefix(p.Folder), n.Epoch, n.ID, p.Size, p.Sum, p.Searched, p.Base.Generation, p.Base.ID)
}

// Name returns the name of an empty ticket in a folder of the inbox.
func (t Ticket) Name(folder uint64) string {
	e, f := t.Entry, t.Entry.File
	name := fmt.Sprintf("%sticket-%d-%s-%d-%s-%d-%d-%s-%s-%s",
		InboxPrefix(folder), f.Epoch, f.ID, f.Size, f.Sum, t.Searched, t.Base.Generation, t.Base.ID, e.Request, kindNames[e.kind()])
	if f.IsPosted() {
		name += fmt.Sprintf("-%d-%d", f.Posted.Folder, f.Posted.Searched)
	}
	return name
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

// ListedTicket reports whether a file is a ticket of either kind. A pack that is not whole, as while it is copied, is none.
func ListedTicket(f bucket.File) (Ticket, bool) {
	if t, ok := parsePackTicket(f.Name); ok {
		return t, f.Size == t.Entry.File.Size
	}
	return parseEmptyTicket(f.Name)
}

// sharedParts is how many parts the names of both kinds of ticket have in common.
const sharedParts = 7

func readSharedParts(folder uint64, parts []string) Ticket {
	p := Posting{Folder: folder, Searched: parseNumber(parts[4])}
	p.Size = int64(min(max(parseNumber(parts[2]), 1), bucket.MaxFileSize))
	sum, _ := hex.DecodeString(parts[3]) // if it fails, the name differs
	copy(p.Sum[:], sum)
	p.Base = Mark{Generation: parseNumber(parts[5]), ID: ParseID(parts[6])}
	return PackTicket(ParseID(parts[1]), parseNumber(parts[0]), p)
}

func parsePackTicket(name string) (t Ticket, ok bool) {
	folder, parts := splitPosted(name)
	if len(parts) != sharedParts {
		return t, false
	}
	t = readSharedParts(folder, parts)
	return t, t.Entry.File.String() == name
}

func parseEmptyTicket(name string) (t Ticket, ok bool) {
	folder, parts := splitPosted(name)
	if len(parts) < 1+sharedParts+2 {
		return t, false
	}
	t = readSharedParts(folder, parts[1:])
	rest := parts[1+sharedParts:]
	t.Entry.Request = ParseID(rest[0])
	t.Entry = t.Entry.withKind(slices.Index(kindNames[:], rest[1]))
	posted := &t.Entry.File.Posted
	if len(rest) == 4 {
		posted.Folder = parseNumber(rest[2])
		posted.Searched = parseNumber(rest[3])
	} else {
		*posted = Posting{}
	}
	return t, t.Name(folder) == name
}

// ParseFileName reads a file's name, and reports whether it is that of a pack or an index file.
func ParseFileName(name string) (n FileName, ok bool) {
	if t, ok := parsePackTicket(name); ok {
		return t.Entry.File.FileName, true
	}
	epoch, id, _ := strings.Cut(strings.TrimPrefix(name, FilesFolder), "-")
	n = FileName{Epoch: parseNumber(epoch), ID: ParseID(id)}
	return n, n.String() == name
}

// ParseID returns the zero id for text that is none.
func ParseID(text string) (i ID) {
	if b, err := hex.DecodeString(text); err == nil && len(b) == len(i) {
		i = ID(b)
	}
	return i
}
