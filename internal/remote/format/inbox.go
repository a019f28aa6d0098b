package format

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/storage/wire"
)

const (
	// fullFolder is how many tickets are taken from one folder before the inbox moves on.
	fullFolder = 16

	// LeastPoll is the shortest time between two reads of the manifest or of the inbox.
	LeastPoll = 40 * time.Millisecond
	// PoorLink is the round trip from which a laptop leaves landing to others.
	PoorLink = 600 * time.Millisecond
	// LanderLife is the age, by the host's clock, at which a lander's last swap shows that it has gone.
	LanderLife = 6 * time.Second
	// LongestGuestLife is the most that a guest on a slow link gets in its place.
	LongestGuestLife = 30 * time.Second

	// TicketLife is the age, by that clock, from which landers pass a ticket over. That is never proof that it can't land.
	TicketLife = 10 * time.Second
	// RenewEvery is how often a laptop that still waits posts another.
	RenewEvery = 3 * time.Second
)

// An Inbox says where laptops post their tickets and offers. Those stay where they are, so the inbox keeps moving to a
// new folder, and a listing has only what is new. Like the lander, it is a hint.
type Inbox struct {
	Folder uint64
	// Taken counts the tickets that swaps have taken since it moved there.
	Taken uint64
	// OffersFrom is the generation after the last whose lander wanted no successor. Earlier offers are void.
	OffersFrom uint64
}

// after returns the inbox as a record leaves it.
func (in Inbox) after(rec *Record) Inbox {
	in.Taken += uint64(len(rec.Entries) + len(rec.Shipments))
	if in.Taken >= fullFolder {
		in.Folder++
		in.Taken = 0
	}
	return in
}

func (in Inbox) encode() (w wire.Writer) {
	if in != (Inbox{}) {
		w.Uint(in.Folder)
		w.Uint(in.Taken)
		w.Uint(in.OffersFrom)
	}
	return w
}

func readInbox(r *wire.Reader) Inbox {
	return Inbox{Folder: r.Uint(), Taken: r.Uint(), OffersFrom: r.Uint()}
}

// InboxPrefix starts the name of every file in one of the inbox's folders.
func InboxPrefix(folder uint64) string { return fmt.Sprintf("%s%d/", FilesFolder, folder) }

// splitPosted returns the folder and the parts of the name of a file in the inbox. What can't be read is left zero, so
// the caller must check that it gets the same name back.
func splitPosted(name string) (folder uint64, parts []string) {
	dir, base, _ := strings.Cut(strings.TrimPrefix(name, FilesFolder), "/")
	return parseNumber(dir), strings.Split(base, "-")
}

// parseNumber returns 0 for text that is none.
func parseNumber(text string) uint64 {
	n, _ := strconv.ParseUint(text, 10, 64)
	return n
}

// An Offer is an empty file by which a laptop that has caught up asks to be the lander.
type Offer struct {
	// Generation is the last that the laptop had seen.
	Generation uint64
	Laptop     ID
	// Guest is set if it asks only for the time to make one swap. Laptop is then its request.
	Guest bool
	// Extra is the guest's Lander.Extra.
	Extra time.Duration
}

// ExtraFor returns Lander.Extra for a guest that needs so much time.
func ExtraFor(need time.Duration) time.Duration {
	return max(min(need, LongestGuestLife)-LanderLife, 0).Truncate(time.Second)
}

// readExtra is ExtraFor for stored seconds.
func readExtra(seconds byte) time.Duration {
	return ExtraFor(LanderLife + time.Duration(seconds)*time.Second)
}

// Name returns the offer's name in a folder of the inbox.
func (o Offer) Name(folder uint64) string {
	kind := "offer"
	if o.Guest {
		kind = "guest"
	}
	name := fmt.Sprintf("%s%s-%d-%s", InboxPrefix(folder), kind, o.Generation, o.Laptop)
	if o.Guest && o.Extra > 0 {
		name += fmt.Sprintf("-%d", o.Extra/time.Second)
	}
	return name
}

// ParseOffer reads a file's name, and reports whether it is an offer's.
func ParseOffer(name string) (o Offer, ok bool) {
	folder, parts := splitPosted(name)
	if len(parts) < 3 {
		return o, false
	}
	o = Offer{Generation: parseNumber(parts[1]), Laptop: ParseID(parts[2]), Guest: parts[0] == "guest"}
	if len(parts) > 3 {
		o.Extra = readExtra(byte(parseNumber(parts[3])))
	}
	return o, o.Name(folder) == name
}

// IsNotice reports whether a file only asks something of the lander. No record names one, so anyone may delete it.
func IsNotice(name string) bool {
	_, isTicket := parseEmptyTicket(name)
	_, isOffer := ParseOffer(name)
	_, isShipment := ParseShipmentTicket(name)
	return isTicket || isOffer || isShipment
}

// IsLive reports whether a file of the inbox was posted lately, by the host's clock.
func IsLive(f bucket.File, listing bucket.Listing) bool {
	return listing.Now.Sub(f.Modified) <= TicketLife
}
