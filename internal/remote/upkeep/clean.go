// Package upkeep looks after a host: it cleans up, joins small files, writes snapshots, verifies, repairs and recovers.
// docs/inside/protocol.md has the rules that make each of those safe beside any other command.
package upkeep

import (
	"context"
	"maps"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/transfer"
)

// Age can't tell an abandoned upload from a paused one, so no clock decides what is deleted. Cleanup swaps in a
// higher floor, and deletes only files below it which that manifest doesn't name. Every time here only chooses how
// far the floor rises, and so how often a slow writer has to upload again.
const (
	// DefaultGrace is how old a file must be before cleanup takes it for abandoned.
	DefaultGrace = time.Hour
	// fenceDelay is the time between starting an epoch and raising the floor to it, when uploads are going on. Without
	// it, cleanup in a loop with no grace would void every upload before its swap. In a storm, uploads wait longer and
	// swaps are scarce.
	fenceDelay      = 5 * time.Second
	stormFenceDelay = 20 * time.Second
)

// CleanOptions tune Clean.
type CleanOptions struct {
	// Grace spares files that are younger. Any value is safe.
	Grace time.Duration
	// DryRun only reports.
	DryRun bool
	// Snapshot writes a snapshot for new clones even if one on a field link would gain nothing.
	Snapshot bool
}

// A Tally counts files.
type Tally struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
}

func (t *Tally) add(size int64) {
	t.Files++
	t.Bytes += size
}

// Cleaned is what Clean did, or would do.
type Cleaned struct {
	// Removed are the files that were deleted, but for tickets, and Written those that were added.
	Removed Tally `json:"removed"`
	Written Tally `json:"written"`
	// Joined counts the small packs that were copied into joined files.
	Joined int `json:"joined"`
	// Snapshot is set if a snapshot for new clones was written.
	Snapshot bool `json:"snapshot"`
	// Tickets counts the expired files that were deleted from the inbox.
	Tickets int `json:"tickets"`
	// Spared are the files that nothing names, but that a later cleanup must take.
	Spared Tally `json:"spared"`
}

// A cleaner is one call of Clean.
type cleaner struct {
	client *remote.Client
	Cleaned
	o CleanOptions
	// listed are the host's packs and index files at the time listedAt, by its own clock.
	listed   map[format.FileName]transfer.File
	listedAt time.Time
	// read are the files that were named before the listing. If they no longer are, no writer is waiting to name them.
	read map[format.FileName]bool
	// asked are the packs of live tickets, which are not abandoned however old they are.
	asked map[format.FileName]bool
	// expired are the inbox's notices that no lander heeds any more.
	expired []string
}

// Clean removes from the host what abandoned pushes left and expired tickets, joins small files, and may write a snapshot.
// It is safe beside any other call, itself included, and may be cut short anywhere.
func Clean(ctx context.Context, client *remote.Client, o CleanOptions) (Cleaned, error) {
	c := &cleaner{client: client, o: o}
	v, err := readDatabase(ctx, client)
	if err != nil {
		return Cleaned{}, err
	}
	var change *rewrite
	v, err = client.RetryAfterCleanup(ctx, v, func(v *remote.View) (err error) {
		change, err = c.survey(ctx, v)
		return err
	})
	if err == nil {
		err = c.removeUnnamed(ctx, v, change)
	}
	if err == nil {
		c.Tickets = len(c.expired)
		err = c.remove(ctx, c.expired)
	}
	if err == nil {
		err = c.tendJoined(ctx)
	}
	return c.Cleaned, err
}

func (c *cleaner) removeUnnamed(ctx context.Context, v *remote.View, change *rewrite) error {
	if c.o.DryRun {
		c.foresee(v, change)
		return nil
	}
	if err := c.fence(ctx, v, change); err != nil {
		return err
	}
	return c.sweep(ctx)
}

// readDatabase is ReadManifest for a host that must hold a database.
func readDatabase(ctx context.Context, client *remote.Client) (*remote.View, error) {
	v, err := client.ReadManifest(ctx)
	if err == nil && v.Generation == 0 {
		return nil, remote.ErrEmpty
	}
	return v, err
}

// survey lists the host's files, and prepares a rewrite if a snapshot is due.
func (c *cleaner) survey(ctx context.Context, v *remote.View) (*rewrite, error) {
	head, room, err := c.roomForSnapshot(v.Manifest) // first, so that its memory is free again for the log
	if err != nil {
		return nil, err
	}
	log, err := readWholeLog(ctx, c.client, v.Manifest)
	if err != nil {
		return nil, err
	}
	listing, err := c.client.Bucket.List(ctx, format.FilesFolder)
	if err != nil {
		return nil, err
	}
	c.noteTickets(listing)
	c.listed = map[format.FileName]transfer.File{}
	c.listedAt = listing.Now
	c.read = log.names
	for _, f := range transfer.Gather(listing.Files) {
		if name, ok := format.ParseFileName(f.Name); ok {
			c.listed[name] = f
		}
	}
	for _, f := range log.latecomersAmong(listing.Files) {
		name, _ := format.ParseFileName(f.Name)
		delete(c.listed, name)
	}
	if err := c.listShipments(ctx, log); err != nil {
		return nil, err
	}
	w := newRewrite(v.Manifest)
	err = c.addSnapshot(ctx, v.Manifest, head, room, w)
	if err != nil || w.snapshot == nil {
		return nil, err
	}
	return w, nil
}

// older reports whether a listed file is at least this old.
func (c *cleaner) older(name format.FileName, age time.Duration) bool {
	return age <= 0 || c.listedAt.Sub(c.listed[name].Modified) >= age
}

// floorFor returns the lowest floor that frees all that can be freed without voiding an upload younger than grace,
// given what the next manifest names. blocked reports that such an upload shares m's epoch with an abandoned file:
// only a new epoch will ever set those two kinds apart.
func (c *cleaner) floorFor(m *format.Manifest, names map[format.FileName]bool, grace time.Duration) (floor uint64, blocked bool) {
	var abandoned []uint64
	limit := m.Epoch + 1
	for name := range c.listed {
		switch {
		case names[name] || name.Epoch < m.Floor:
		case c.read[name] || c.older(name, grace) && !c.asked[name]:
			abandoned = append(abandoned, name.Epoch)
		default:
			limit = min(limit, name.Epoch)
		}
	}
	floor = m.Floor
	for _, epoch := range abandoned {
		if epoch < limit {
			floor = max(floor, epoch+1)
		} else if epoch == m.Epoch && limit == m.Epoch {
			blocked = true
		}
	}
	return floor, blocked
}

// fence swaps in the rewrite, if there is one, and the floor that the grace allows. With nothing to gain it makes no swap.
func (c *cleaner) fence(ctx context.Context, v *remote.View, change *rewrite) error {
	if floor, blocked := c.floorFor(v.Manifest, c.read, c.o.Grace); change == nil && floor == v.Floor && !blocked {
		return nil
	}
	wait := fenceDelay
	if v.HasLander() {
		wait = stormFenceDelay
	}
	more, err := c.raise(ctx, change, max(c.o.Grace, wait))
	if !more || err != nil {
		return err
	}
	if err := async.Sleep(ctx, wait); err != nil {
		return err
	}
	listing, err := c.client.Bucket.List(ctx, format.FilesFolder)
	if err != nil {
		return err
	}
	c.noteTickets(listing)
	_, err = c.raise(ctx, nil, c.o.Grace)
	return err
}

// A raising is the plan for one swap of a cleanup.
type raising struct {
	// next is nil if there is nothing to gain.
	next *format.Manifest
	// rewritten is set if it carries the rewrite, and flushed counts the index files that it adds beside that.
	rewritten bool
	flushed   Tally
	// more is set if the grace would free more.
	more bool
}

// raise makes one swap that spares uploads younger than spare, and reports whether the grace would free more.
func (c *cleaner) raise(ctx context.Context, change *rewrite, spare time.Duration) (more bool, err error) {
	var plan raising
	moved, err := c.client.Amend(ctx, func(v *remote.View, _ history.Refs) (*format.Manifest, error) {
		// Whatever is planned on an older view than the last that is read loses its swap, and is planned anew.
		_, err := c.client.RetryAfterCleanup(ctx, v, func(v *remote.View) (err error) {
			plan, err = c.planRaise(ctx, v, change, spare)
			return err
		})
		return plan.next, err
	})
	if moved && plan.rewritten {
		c.count(change)
	}
	if moved {
		c.Written = Tally{c.Written.Files + plan.flushed.Files, c.Written.Bytes + plan.flushed.Bytes}
	}
	return plan.more, err
}

func (c *cleaner) planRaise(ctx context.Context, v *remote.View, change *rewrite, spare time.Duration) (plan raising, err error) {
	next, err := c.client.Successor(ctx, v, &format.Record{})
	if err != nil {
		return plan, err
	}
	_, err = spansAfter(ctx, c.client, next.Index, v.FirstInTail()-1, func(s format.Span) bool {
		plan.flushed.add(s.Size)
		return true
	})
	if err != nil {
		return plan, err
	}
	plan.rewritten, err = splice(ctx, c.client, next, change)
	if err != nil {
		return plan, err
	}
	log, err := readWholeLog(ctx, c.client, next)
	if err != nil {
		return plan, err
	}
	floor, _ := c.floorFor(next, log.names, spare)
	wanted, blocked := c.floorFor(next, log.names, c.o.Grace)
	plan.more = wanted > floor || blocked && c.o.Grace < spare
	if blocked || wanted > next.Epoch {
		next.Epoch++
	} else if floor == next.Floor && !plan.rewritten {
		return plan, nil
	}
	raiseFloor(next, floor)
	plan.next = next
	return plan, nil
}

func (c *cleaner) count(w *rewrite) {
	c.Written = w.written
	c.Snapshot = w.snapshot != nil
}

// sweep deletes the listed files that are below the floor of the newest manifest, and that it doesn't name.
func (c *cleaner) sweep(ctx context.Context) error {
	var log *wholeLog
	v, err := c.client.RetryAfterCleanup(ctx, c.client.Current(), func(v *remote.View) (err error) {
		log, err = readWholeLog(ctx, c.client, v.Manifest)
		return err
	})
	if err != nil {
		return err
	}
	for name := range c.listed {
		if log.unlisted[name.Epoch] {
			log.names[name] = true
		}
	}
	doomed := c.doomed(log.names, fenceOf(v.Manifest))
	if err := c.markVoided(ctx, doomed, v.Identity); err != nil {
		return err
	}
	if err := c.removePieces(ctx, doomed); err != nil {
		return err
	}
	return c.remove(ctx, doomed)
}

// doomed counts the listed files that are not named, and returns those below the floor.
func (c *cleaner) doomed(names map[format.FileName]bool, floor uint64) (doomed []string) {
	for name, f := range c.listed {
		switch {
		case isNamed(names, name):
		case isFenced(name, floor):
			c.Removed.add(f.Size)
			doomed = append(doomed, f.Names...)
		default:
			c.Spared.add(f.Size)
		}
	}
	slices.Sort(doomed)
	return doomed
}

// raiseFloor puts up the fence: once m is on the host, no swap begins to name a file below floor.
func raiseFloor(m *format.Manifest, floor uint64) { m.Floor = floor }

// fenceOf returns the epoch below which the files that m doesn't name may be deleted. m must have been on the host.
func fenceOf(m *format.Manifest) uint64 { return m.Floor }

// isNamed reports whether the manifest needs a file.
func isNamed(names map[format.FileName]bool, name format.FileName) bool { return names[name] }

// isFenced reports whether no later swap can begin to name a file.
func isFenced(name format.FileName, floor uint64) bool { return name.Epoch < floor }

// foresee counts what a cleanup would do if nobody else wrote meanwhile.
func (c *cleaner) foresee(v *remote.View, change *rewrite) {
	names := maps.Clone(c.read)
	if change != nil {
		c.count(change)
		maps.DeleteFunc(names, func(name format.FileName, _ bool) bool { return change.retired[name] })
	}
	floor, _ := c.floorFor(v.Manifest, names, c.o.Grace)
	c.doomed(names, floor)
}

func (c *cleaner) noteTickets(listing bucket.Listing) {
	c.asked = map[format.FileName]bool{}
	c.expired = nil
	for _, f := range listing.Files {
		if !format.IsLive(f, listing) {
			if format.IsNotice(f.Name) {
				c.expired = append(c.expired, f.Name)
			}
		} else if t, ok := format.ListedTicket(f); ok {
			c.asked[t.Entry.File.FileName] = true
		}
	}
}
