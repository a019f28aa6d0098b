package remote

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The inbox holds empty files whose names say everything. Nothing in it is ever needed to read the database, so
// anyone may delete any of it at any time.
const (
	inboxFolder = "inbox/"
	offerPrefix = inboxFolder + "offer-"

	// Landers pass over what has not been renewed for ticketLife, by the host's clock. That is never proof that a
	// ticket can't land.
	ticketLife = 10 * time.Second
	renewEvery = 3 * time.Second
	// A ticket is void once the log has grown by more than ticketHorizon records, so no lander reads further back
	// for verdicts.
	ticketHorizon = 1000
	// maxTicket is the largest pack that others land, and maxTicketContents what it may unpack to.
	maxTicket         = 512 << 10
	maxTicketContents = packTarget
)

// A ticket asks whoever is the lander to land a pack. The pack's last chunk is a history.Refs with one entry: the
// shared branch, and the commit to land on it.
type ticket struct {
	// searched is a generation up to which the log has no verdict on the request.
	searched uint64
	request  id
	pack     fileName
}

func (t ticket) String() string {
	return fmt.Sprintf("%s%d-%s-%d-%s", inboxFolder, t.searched, t.request, t.pack.epoch, t.pack.id)
}

// compare gives the order in which tickets are landed.
func (t ticket) compare(u ticket) int {
	return cmp.Or(cmp.Compare(t.searched, u.searched), slices.Compare(t.request[:], u.request[:]), cmp.Compare(t.pack.epoch, u.pack.epoch),
		slices.Compare(t.pack.id[:], u.pack.id[:]))
}

func parseTicket(name string) (t ticket, ok bool) {
	parts := strings.SplitN(strings.TrimPrefix(name, inboxFolder), "-", 3)
	if len(parts) < 3 {
		return t, false
	}
	t.searched, _ = strconv.ParseUint(parts[0], 10, 64)
	t.request = parseID(parts[1])
	t.pack, _ = parseFileName(filesFolder + parts[2])
	return t, t.String() == name
}

func parseFileName(name string) (n fileName, ok bool) {
	epoch, rest, _ := strings.Cut(strings.TrimPrefix(name, filesFolder), "-")
	n.epoch, _ = strconv.ParseUint(epoch, 10, 64)
	n.id = parseID(rest)
	return n, n.String() == name
}

// parseID returns the zero id for text that is none.
func parseID(text string) (i id) {
	if b, err := hex.DecodeString(text); err == nil && len(b) == len(i) {
		i = id(b)
	}
	return i
}

// offerName is the file by which a laptop that is caught up asks to be the lander.
func offerName(laptop id) string { return offerPrefix + laptop.String() }
