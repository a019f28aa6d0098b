package remote

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/bucket"
	"tabletrail/internal/history"
	"tabletrail/internal/progress"
)

// Age can't tell an abandoned upload from a paused one, so no clock decides what is deleted. Cleanup swaps in a
// higher floor, and deletes only files below it which that manifest doesn't name. Every time here only chooses how
// far the floor rises, and so how often a slow writer has to upload again.
const (
	// DefaultGrace is how old a file must be before cleanup takes it for abandoned.
	DefaultGrace = time.Hour
	// courtesy is the time between starting an epoch and raising the floor to it, when uploads are going on. Without
	// it, cleanup in a loop with no grace would void every upload before its swap. In a storm, uploads wait longer and
	// swaps are scarce.
	courtesy      = 5 * time.Second
	stormCourtesy = 20 * time.Second
	// deletes is how many files are deleted at once.
	deletes = 16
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

func (t *Tally) add(size int64) { t.Files, t.Bytes = t.Files+1, t.Bytes+size }

// Cleaned is what Clean did, or would do.
type Cleaned struct {
	// Removed are the packs and index files that were deleted, and Written those that took the place of some.
	Removed Tally `json:"removed"`
	Written Tally `json:"written"`
	// Joined counts the small packs and index files that were joined into larger ones.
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
	*Host
	Cleaned
	o CleanOptions
	// listed are the host's packs and index files at the time listedAt, by its own clock.
	listed   map[fileName]bucket.File
	listedAt time.Time
	// read are the files that were named before the listing. If they no longer are, no writer is waiting to name them.
	read map[fileName]bool
	// asked are the packs of live tickets, which are not abandoned however old they are.
	asked map[fileName]bool
	// expired are the inbox's other files.
	expired []string
}

// Clean removes from the host what abandoned pushes left and expired tickets, joins small files, and may write a snapshot.
// It is safe beside any other call, itself included, and may be cut short anywhere.
func (h *Host) Clean(ctx context.Context, o CleanOptions) (Cleaned, error) {
	c := &cleaner{Host: h, o: o}
	v, err := h.lookAtDatabase(ctx)
	if err != nil {
		return Cleaned{}, err
	}
	var change *rewrite
	v, err = h.again(ctx, v, func(v *view) (err error) {
		change, err = c.survey(ctx, v)
		return err
	})
	if err == nil && o.DryRun {
		c.foresee(v, change)
	} else if err == nil {
		if err = c.fence(ctx, v, change); err == nil {
			err = c.sweep(ctx)
		}
	}
	if err == nil {
		if c.Tickets = len(c.expired); !o.DryRun {
			err = c.deleteAll(ctx, c.expired)
		}
	}
	return c.Cleaned, err
}

// lookAtDatabase is look for a host that must hold a database.
func (h *Host) lookAtDatabase(ctx context.Context) (*view, error) {
	v, err := h.look(ctx)
	if err == nil && v.generation == 0 {
		return nil, ErrEmpty
	}
	return v, err
}

// survey lists the host's files, and prepares a rewrite if there is anything to join or a snapshot is due.
func (c *cleaner) survey(ctx context.Context, v *view) (*rewrite, error) {
	log, err := c.readWholeLog(ctx, v.manifest)
	if err != nil {
		return nil, err
	}
	listing, err := c.bucket.List(ctx, filesFolder)
	if err == nil {
		err = c.listInbox(ctx)
	}
	if err != nil {
		return nil, err
	}
	c.listed, c.listedAt, c.read = map[fileName]bucket.File{}, listing.Now, log.names
	for _, f := range listing.Files {
		if name, ok := parseFileName(f.Name); ok {
			c.listed[name] = f
		}
	}
	w := newRewrite(v.manifest)
	if err = c.join(ctx, log, w); err == nil {
		err = c.addSnapshot(ctx, v.manifest, w)
	}
	if err != nil || w.joined == 0 && w.snapshot == nil {
		return nil, err
	}
	return w, nil
}

// older reports whether a listed file is at least this old.
func (c *cleaner) older(name fileName, age time.Duration) bool {
	return age <= 0 || c.listedAt.Sub(c.listed[name].Modified) >= age
}

// floorFor returns the lowest floor that frees all that can be freed without voiding an upload younger than grace,
// given what the next manifest names. blocked reports that such an upload shares m's epoch with an abandoned file:
// only a new epoch will ever set those two kinds apart.
func (c *cleaner) floorFor(m *manifest, names map[fileName]bool, grace time.Duration) (floor uint64, blocked bool) {
	var abandoned []uint64
	limit := m.epoch + 1
	for name := range c.listed {
		switch {
		case names[name] || name.epoch < m.floor:
		case c.read[name] || c.older(name, grace) && !c.asked[name]:
			abandoned = append(abandoned, name.epoch)
		default:
			limit = min(limit, name.epoch)
		}
	}
	floor = m.floor
	for _, epoch := range abandoned {
		if epoch < limit {
			floor = max(floor, epoch+1)
		} else if epoch == m.epoch && limit == m.epoch {
			blocked = true
		}
	}
	return floor, blocked
}

// fence swaps in the rewrite, if there is one, and the floor that the grace allows. With nothing to gain it makes no swap.
func (c *cleaner) fence(ctx context.Context, v *view, change *rewrite) error {
	if floor, blocked := c.floorFor(v.manifest, c.read, c.o.Grace); change == nil && floor == v.floor && !blocked {
		return nil
	}
	wait := courtesy
	if v.hasLander() {
		wait = stormCourtesy
	}
	more, err := c.raise(ctx, change, max(c.o.Grace, wait))
	if !more || err != nil {
		return err
	}
	if err = sleep(ctx, wait); err == nil {
		err = c.listInbox(ctx)
	}
	if err == nil {
		_, err = c.raise(ctx, nil, c.o.Grace)
	}
	return err
}

// raise makes one swap that spares uploads younger than spare, and reports whether the grace would free more.
func (c *cleaner) raise(ctx context.Context, change *rewrite, spare time.Duration) (more bool, err error) {
	var rewritten bool
	var folded Tally
	moved, err := c.amend(ctx, func(v *view, _ history.Refs) (next *manifest, err error) {
		var log *wholeLog
		more = false
		// Whatever is planned on an older view than again ends with loses its swap, and is planned anew.
		if _, err := c.again(ctx, v, func(v *view) (err error) {
			if next, err = c.successor(ctx, v, &record{}); err != nil {
				return err
			}
			folded = Tally{}
			if _, err = c.spansAfter(ctx, next.index, v.firstInTail()-1, func(s span) bool { folded.add(s.size); return true }); err != nil {
				return err
			}
			if rewritten, err = c.splice(ctx, next, change); err == nil {
				log, err = c.readWholeLog(ctx, next)
			}
			return err
		}); err != nil {
			return nil, err
		}
		floor, _ := c.floorFor(next, log.names, spare)
		wanted, blocked := c.floorFor(next, log.names, c.o.Grace)
		if more = wanted > floor || blocked && c.o.Grace < spare; blocked || wanted > next.epoch {
			next.epoch++
		} else if floor == next.floor && !rewritten {
			return nil, nil
		}
		next.floor = floor
		return next, nil
	})
	if moved && rewritten {
		c.count(change)
	}
	if moved {
		c.Written = Tally{c.Written.Files + folded.Files, c.Written.Bytes + folded.Bytes}
	}
	return more, err
}

func (c *cleaner) count(w *rewrite) {
	c.Joined, c.Written, c.Snapshot = w.joined, w.written, w.snapshot != nil
}

// sweep deletes the listed files that are below the floor of the newest manifest, and that it doesn't name.
func (c *cleaner) sweep(ctx context.Context) error {
	var log *wholeLog
	v, err := c.again(ctx, c.current(), func(v *view) (err error) {
		log, err = c.readWholeLog(ctx, v.manifest)
		return err
	})
	if err != nil {
		return err
	}
	return c.deleteAll(ctx, c.doomed(log.names, v.floor))
}

// doomed counts the listed files that are not named, and returns those below the floor.
func (c *cleaner) doomed(names map[fileName]bool, floor uint64) (doomed []string) {
	for name, f := range c.listed {
		switch {
		case names[name]:
		case name.epoch < floor:
			c.Removed.add(f.Size)
			doomed = append(doomed, f.Name)
		default:
			c.Spared.add(f.Size)
		}
	}
	slices.Sort(doomed)
	return doomed
}

// foresee counts what a cleanup would do if nobody else wrote meanwhile.
func (c *cleaner) foresee(v *view, change *rewrite) {
	names := maps.Clone(c.read)
	if change != nil {
		c.count(change)
		maps.DeleteFunc(names, func(name fileName, _ bool) bool { return change.retired[name] })
	}
	floor, _ := c.floorFor(v.manifest, names, c.o.Grace)
	c.doomed(names, floor)
}

func (c *cleaner) listInbox(ctx context.Context) error {
	listing, err := c.bucket.List(ctx, inboxFolder)
	c.asked, c.expired = map[fileName]bool{}, nil
	for _, f := range listing.Files {
		switch t, isTicket := parseTicket(f.Name); {
		case isTicket && live(f, listing):
			c.asked[t.pack] = true
		case (isTicket || isOffer(f.Name)) && !live(f, listing):
			c.expired = append(c.expired, f.Name)
		}
	}
	return err
}

func isOffer(name string) bool {
	return len(name) > len(offerPrefix) && name == offerName(parseID(name[len(offerPrefix):]))
}

func (h *Host) deleteAll(ctx context.Context, names []string) error {
	task := progress.Start(ctx, "removing files", progress.Chunks, int64(len(names)))
	defer task.End()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(deletes)
	for _, name := range names {
		group.Go(func() error {
			defer task.Add(1)
			return h.bucket.Delete(ctx, name)
		})
	}
	return group.Wait()
}
