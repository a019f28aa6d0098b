package policy

import (
	"time"

	"tabletrail/internal/remote/format"
)

// An Action is something to be done. Each type of this file is one. All but Swap run in the background.
type Action interface{ isAction() }

// ReadManifest reads the manifest, after a pause.
type ReadManifest struct {
	After time.Duration
}

// CatchUp fetches what the newest manifest names, until the laptop has enough. With Build it fetches all, and builds the head.
type CatchUp struct {
	Build bool
}

// LimitDownloads sets how many downloads may be on their way at once.
type LimitDownloads struct {
	Requests int
}

// PostTicket posts a ticket for this laptop's work. The first may be its pack, and then makes the work ready to be queued.
type PostTicket struct{}

// PostOffer posts this laptop's offer to lead.
type PostOffer struct{}

// CountTickets counts the tickets that wait, and come before this laptop's.
type CountTickets struct{}

// WatchInbox keeps listing the inbox.
type WatchInbox struct{}

// UnwatchInbox ends that.
type UnwatchInbox struct{}

// PrepareEntry makes this laptop's work ready to be queued, with no ticket.
type PrepareEntry struct{}

// MergeOwn catches up, and makes a batch of this laptop's work alone.
type MergeOwn struct{}

// MergeQueue keeps making batches of the queue's entries.
type MergeQueue struct{}

// StopMerging ends MergeOwn or MergeQueue, and drops the batch.
type StopMerging struct{}

// Swap puts on the host all that the last WorkSeen told of, and names the lander that follows.
type Swap struct {
	Lander          format.ID
	Merges, Leaving bool
}

// Update moves the laptop's branch to the shared head.
type Update struct{}

// Checkpoint saves on the laptop what it has fetched and built.
type Checkpoint struct{}

// WakeAt asks for a Tick. It replaces any earlier WakeAt.
type WakeAt struct {
	Time time.Time
}

// ReportSaved says that the work is safe.
type ReportSaved struct{}

// ReportLeading says that the laptop stays only for the sake of others.
type ReportLeading struct{}

func (ReadManifest) isAction()   {}
func (CatchUp) isAction()        {}
func (LimitDownloads) isAction() {}
func (PostTicket) isAction()     {}
func (PostOffer) isAction()      {}
func (CountTickets) isAction()   {}
func (WatchInbox) isAction()     {}
func (UnwatchInbox) isAction()   {}
func (PrepareEntry) isAction()   {}
func (MergeOwn) isAction()       {}
func (MergeQueue) isAction()     {}
func (StopMerging) isAction()    {}
func (Swap) isAction()           {}
func (Update) isAction()         {}
func (Checkpoint) isAction()     {}
func (WakeAt) isAction()         {}
func (ReportSaved) isAction()    {}
func (ReportLeading) isAction()  {}
