package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// A DamagedEntry is saved work that waits in the queue, and that the host can't give.
type DamagedEntry struct {
	format.Entry
	Err error
}

func (d DamagedEntry) Error() string {
	return fmt.Sprintf("record %d: a sync that waits to be merged can't be read: %v. The next sync sets it aside, and a laptop that has it then sends it again. If none does, a recovery goes on without it", d.Generation, d.Err)
}

func (d DamagedEntry) Unwrap() error { return d.Err }

// queueOf returns the queue as a whole log leaves it.
func queueOf(records []*format.Record) (queue format.Queue) {
	for _, rec := range records {
		queue = queue.After(rec)
	}
	return queue
}

// checkRequests checks that no request is queued or decided twice, nor queued once it is decided.
func (a *audit) checkRequests(rec *format.Record) {
	twice := func(request format.ID, what string) {
		a.Damage = append(a.Damage, fmt.Errorf("record %d: %w: request %s was %s before", rec.Generation, chunk.ErrCorrupt, request, what))
	}
	for _, v := range rec.Verdicts {
		if a.decided[v.Request] {
			twice(v.Request, "decided")
		}
		a.decided[v.Request] = true
	}
	for _, e := range rec.Entries {
		if a.queued[e.Request] || a.decided[e.Request] {
			twice(e.Request, "saved")
		}
		a.queued[e.Request] = true
	}
}

// checkQueue reads the entries that wait or are unread, once all of the log has been, and notes their commits for the replay.
func (a *audit) checkQueue(ctx context.Context, client *remote.Client, log *wholeLog) error {
	a.waiting = nil
	a.damagedEntries = nil
	for _, e := range slices.Concat(log.queue, log.Unread) {
		work, err := a.readEntry(ctx, client, log.Manifest, e)
		if err == nil && !a.client.Repo.Store.Has(work.asked.Head) {
			err = fmt.Errorf("%w: %s lacks some of commit %s, or what that builds on", chunk.ErrMissing, e.File.FileName, work.asked.Head.Short())
		}
		switch {
		case err == nil:
			a.waiting = append(a.waiting, work.asked.Head)
		case chunk.IsDamage(err):
			a.damagedEntries = append(a.damagedEntries, DamagedEntry{Entry: e, Err: err})
		default:
			return err
		}
	}
	return nil
}

// giveUpUnread ends a recovery of an otherwise sound host. It drops the unread entries that it can't read either, and
// returns them. Cleanup keeps their files, and their owners still send them again.
func (a *audit) giveUpUnread(ctx context.Context, client *remote.Client, m *format.Manifest) (damage []error, err error) {
	var requests []format.ID
	for _, e := range m.Unread {
		work, err := a.readEntry(ctx, client, m, e)
		sound := false
		if err == nil {
			sound, err = a.standsOnRefs(work)
		}
		if err != nil && !chunk.IsDamage(err) {
			return nil, err
		}
		if !sound {
			requests = append(requests, e.Request)
			damage = append(damage, fmt.Errorf("record %d: a saved sync can't be read, and only a laptop that has it can bring it back: %w", e.Generation, cmp.Or(err, chunk.ErrMissing)))
		}
	}
	if len(requests) == 0 {
		return nil, nil
	}
	return damage, a.client.DropUnread(ctx, requests...)
}

// entryContents are what an entry asks for, and the chunks with references in its packs.
type entryContents struct {
	asked  format.Move
	linked [][]byte
}

// readEntry stores as much of an entry of m's as is whole. The error is remote.ErrOutdated if it has been merged and
// cleaned away since.
func (a *audit) readEntry(ctx context.Context, client *remote.Client, m *format.Manifest, e format.Entry) (work entryContents, err error) {
	work.linked, err = a.downloadEntry(ctx, e)
	if errors.Is(err, bucket.ErrNotFound) {
		err = unlessMerged(ctx, client, m, e, err)
	}
	if err != nil {
		return work, err
	}
	if err := a.client.PutAll(work.linked); err != nil {
		return work, err
	}
	var ok bool
	work.asked, ok = askedBy(work.linked)
	if !ok {
		return work, fmt.Errorf("%w: %s names no branch", chunk.ErrCorrupt, e.File.FileName)
	}
	return work, nil
}

func (a *audit) downloadEntry(ctx context.Context, e format.Entry) (linked [][]byte, err error) {
	files, err := a.client.PacksOf(ctx, e)
	if err != nil {
		return nil, err
	}
	for _, f := range files {
		data, err := a.client.Download(ctx, f)
		if err != nil {
			return nil, err
		}
		more, err := a.client.PutLeaves(data, "pack "+f.String())
		if err != nil {
			return nil, err
		}
		linked = append(linked, more...)
	}
	return linked, nil
}

// askedBy returns the branch and the commit that an entry's last chunk names, whether or not that commit is whole.
func askedBy(linked [][]byte) (asked format.Move, ok bool) {
	if len(linked) == 0 {
		return asked, false
	}
	loose := &chunk.Memory{}
	last, _ := loose.Put(linked[len(linked)-1]) // memory takes any chunk that a pack gave
	refs, err := history.LoadRefs(loose, last)
	asked, _, ok = remote.ReadAsks(refs)
	return asked, ok && err == nil
}

// wreckEntries adds to the wrecks those of a record's unmerged entries that may build on what is stranded. A merger
// can only set those aside, and their owners may never sync again. It also adds those that were given up as unreadable, and
// can now be read.
func (a *audit) wreckEntries(ctx context.Context, client *remote.Client, log *wholeLog, rec *format.Record) error {
	if !a.rescues {
		return nil
	}
	for _, e := range rec.Entries {
		givenUp := !log.queue.Has(e.Request) && !log.Unread.Has(e.Request)
		if !log.unmerged.Has(e.Request) || len(a.wrecks) == 0 && !givenUp {
			continue
		}
		work, err := a.readEntry(ctx, client, log.Manifest, e)
		if chunk.IsDamage(err) {
			continue
		}
		if err != nil {
			return err
		}
		sound, err := a.standsOnRefs(work)
		if err != nil {
			return err
		}
		if !sound || givenUp || a.firstSpoilt > 0 && log.queue.Has(e.Request) {
			packs, err := a.client.PacksOf(ctx, e)
			if err != nil {
				return err
			}
			claim := &format.Record{Generation: rec.Generation, Packs: packs, Stranded: []format.Move{work.asked, unjudgedMark}}
			a.wrecks = append(a.wrecks, wreck{claim, work.linked})
		}
	}
	return nil
}

// standsOnRefs reports whether an entry is whole, and holds every commit of its own that the host's refs don't reach.
func (a *audit) standsOnRefs(work entryContents) (bool, error) {
	if !a.client.Repo.Store.Has(work.asked.Head) {
		return false, nil
	}
	tip, err := a.client.Repo.Graph.Load(work.asked.Head)
	if err != nil {
		return false, err
	}
	onHost, err := a.client.OnHost(a.refs)
	if err != nil {
		return false, err
	}
	commits, err := onHost.Missing(tip)
	packed := map[chunk.Hash]bool{}
	for _, data := range work.linked {
		packed[chunk.Sum(data)] = true
	}
	return !slices.ContainsFunc(commits, func(c *history.Commit) bool { return !packed[c.Hash] }), err
}
