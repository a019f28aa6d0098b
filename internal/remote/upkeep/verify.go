package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Verified is what Verify found.
type Verified struct {
	// Records counts the log's records, Files the files that they name, and Commits those that were rebuilt.
	// Earlier are those among the commits that an earlier call on this laptop had rebuilt already.
	Records, Files, Commits, Earlier int
	// Damage names what is wrong, and Repaired what was wrong and has been put right.
	Damage, Repaired []error
	// Gaps are the private cells whose values the host lacks. Each is damage too, unless it has been erased.
	Gaps []repo.Gap
}

// An audit is one reading of all that a manifest names, into an empty database.
type audit struct {
	// client reads into that database.
	client *remote.Client
	Verified
	// donor, if set, is the laptop that makes up for damaged records, and mended holds the commits that each needs.
	donor  *remote.Client
	mended map[uint64][]*history.Commit

	// done is the last record that has been checked, and refs are the host's as of then.
	done            uint64
	refs            history.Refs
	decided, queued map[format.ID]bool
	// waiting are the commits in the queue whose chunks are all there, and damagedEntries the rest of the queue.
	waiting        []chunk.Hash
	damagedEntries []error
	// broken counts the records whose commits can't be had.
	broken int

	// firstSpoilt is the first record with a fault that could not be mended, and spoilt has the packs that can't be read.
	firstSpoilt uint64
	spoilt      map[format.Digest]bool
	// linked holds the chunks with references from the packs of the record in hand. wrecks has those of every record
	// that is stranded, or would have to be.
	linked [][]byte
	wrecks []wreck
	// rescues is set if the wrecks are to include entries.
	rescues bool
	// deletedAt has the last record that deleted each ref.
	deletedAt map[string]uint64
	// dropped are the damaged joined files that a repair has deleted.
	dropped []error
}

// newAudit returns an audit that reads the host into an empty database.
func newAudit(client *remote.Client, scratch *repo.Scratch) *audit {
	return &audit{
		client:    client.Stranger(scratch.Repo),
		refs:      history.Refs{},
		decided:   map[format.ID]bool{},
		queued:    map[format.ID]bool{},
		mended:    map[uint64][]*history.Commit{},
		spoilt:    map[format.Digest]bool{},
		deletedAt: map[string]uint64{},
	}
}

// Verify rebuilds every commit from the host's files alone, and checks each against its hash. With repair, this
// laptop uploads again what is damaged, as far as it has it.
//
// It reads every file each time. A commit that once gave its hash always will, so each is rebuilt only once.
func Verify(ctx context.Context, client *remote.Client, repair bool) (Verified, error) {
	client.Options.OnlyChecks = !repair
	v, err := readDatabase(ctx, client)
	if err != nil {
		return Verified{}, err
	}
	scratch, err := client.Repo.Scratch()
	if err != nil {
		return Verified{}, err
	}
	defer scratch.Close()
	a := newAudit(client, scratch)
	if repair {
		a.donor = client
	}
	if err := a.checkNotOverlaid(ctx, client); err != nil {
		return Verified{}, err
	}
	_, err = client.RetryAfterCleanup(ctx, v, func(v *remote.View) error {
		log, err := readWholeLog(ctx, client, v.Manifest)
		if err != nil {
			return err
		}
		a.Records = int(v.Generation)
		a.Files = len(log.names)
		if err := a.readAll(ctx, client, log); err != nil {
			return err
		}
		if err := a.checkQueue(ctx, client, log); err != nil {
			return err
		}
		if err := a.checkSnapshot(ctx, client, v.Manifest); err != nil {
			return err
		}
		return a.checkJoined(ctx, client, log.records())
	})
	if chunk.IsDamage(err) {
		a.Damage = append(a.Damage, fmt.Errorf("the log can't be read: %w", err), remedy.RecoverLog.About(client.Name, errors.New(""),
			"a recovery starts a new log, and each laptop's next sync then puts back what it has"))
		return a.Verified, nil
	}
	if err == nil {
		err = a.replay(ctx, client, scratch)
	}
	if err == nil && len(a.Repaired) > 0 {
		err = replacePacks(ctx, client, a.mended)
	}
	a.Repaired = append(a.Repaired, a.dropped...)
	return a.Verified, err
}

// readAll checks the records that have not been yet. The error wraps bucket.ErrNotFound if cleanup has moved their packs.
func (a *audit) readAll(ctx context.Context, client *remote.Client, log *wholeLog) error {
	records := log.records()[a.done:]
	next, stop := a.client.DownloadAll(ctx, format.PacksOf(records))
	defer stop()
	for _, rec := range records {
		if err := a.wreckEntries(ctx, client, log, rec); err != nil {
			return err
		}
		var faults []error
		a.linked = nil
		for _, f := range rec.Packs {
			err := unlessMoved(ctx, client, log.Manifest, f, a.readPack(next))
			if chunk.IsDamage(err) {
				faults = append(faults, fmt.Errorf("record %d: %w", rec.Generation, err))
				a.spoilt[f.Sum] = true
			} else if err != nil {
				return err
			}
		}
		if err := a.enterChecked(rec, faults); err != nil {
			return err
		}
		if a.firstSpoilt > 0 || isStranded(rec) {
			a.wrecks = append(a.wrecks, wreck{rec, a.linked})
		}
		a.done = rec.Generation
	}
	return a.retrySpoilt(ctx)
}

// readPack stores the next pack.
func (a *audit) readPack(next func() ([][]byte, error)) error {
	linked, err := next()
	if err != nil {
		return err
	}
	return a.putLinked(linked)
}

func (a *audit) putLinked(linked [][]byte) error {
	a.linked = append(a.linked, linked...)
	return a.client.PutAll(linked)
}

// enterChecked checks a record whose files have been read with these faults, and makes its moves.
func (a *audit) enterChecked(rec *format.Record, faults []error) error {
	if len(rec.Inline) > 0 {
		linked, err := a.client.PutLeaves(rec.Inline, fmt.Sprint("the pack in record ", rec.Generation))
		if chunk.IsDamage(err) {
			faults = append(faults, err)
		} else if err = cmp.Or(err, a.putLinked(linked)); err != nil {
			return err
		}
	}
	// A commit can't be had without its ancestors, so only the first such record says anything new.
	if lost := a.firstLost(rec); lost != nil && a.broken == 0 {
		faults = append(faults, fmt.Errorf("record %d: %w: the host's packs don't hold all of commit %s, on %s",
			rec.Generation, chunk.ErrMissing, lost.Head.Short(), lost.Ref))
	}
	if mended, err := a.mend(rec, faults); err != nil {
		return err
	} else if mended {
		a.Repaired = append(a.Repaired, faults...)
	} else if len(faults) > 0 {
		a.Damage = append(a.Damage, faults...)
		a.firstSpoilt = cmp.Or(a.firstSpoilt, rec.Generation)
	}
	a.checkRequests(rec)
	if !a.client.Holds(rec) {
		a.broken++
		return nil
	}
	before := history.Refs{}
	for _, m := range rec.Moves {
		if old, existed := a.refs[m.Ref]; existed {
			before[m.Ref] = old
		}
		if m.Head.IsZero() {
			a.deletedAt[m.Ref] = rec.Generation
		}
	}
	rec.Apply(a.refs)
	return a.checkMoves(rec, before)
}

func (a *audit) firstLost(rec *format.Record) *format.Move {
	for _, m := range rec.Moves {
		if !m.Head.IsZero() && !a.client.Repo.Store.Has(m.Head) {
			return &m
		}
	}
	return nil
}

// checkMoves checks that no acknowledged commit is lost: a ref moves only forward, and what a deleted one held stays reachable.
func (a *audit) checkMoves(rec *format.Record, before history.Refs) error {
	for _, m := range rec.Moves {
		old, existed := before[m.Ref]
		if !existed || a.broken > 0 {
			continue
		}
		keepers := a.refs
		if !m.Head.IsZero() && !strings.HasPrefix(m.Ref, format.HeardPrefix) { // a restored home's main may go another way
			keepers = history.Refs{m.Ref: m.Head}
		}
		if kept, err := a.client.Reaches(keepers, old); !kept {
			if err != nil && !chunk.IsDamage(err) {
				return err
			}
			a.Damage = append(a.Damage, fmt.Errorf("record %d: %w: %s leaves commit %s behind", rec.Generation,
				cmp.Or(err, chunk.ErrCorrupt), m.Ref, old.Short()))
		}
	}
	return nil
}

// replayedNote names the laptop's record of the commits that have been rebuilt.
const replayedNote = "rebuilt"

func (a *audit) replay(ctx context.Context, client *remote.Client, scratch *repo.Scratch) error {
	if a.broken > 1 {
		a.Damage = append(a.Damage, fmt.Errorf("later records whose commits can't be rebuilt either: %d", a.broken-1))
	}
	a.Damage = append(a.Damage, a.damagedEntries...)
	var done repo.Rebuilt
	if notes, err := client.Repo.Metadata(); err == nil {
		_, _ = notes.Recall(replayedNote, &done) // without it, all are rebuilt
	}
	refs := maps.Clone(a.refs)
	maps.DeleteFunc(refs, func(ref string, _ chunk.Hash) bool { return strings.HasPrefix(ref, format.UnbuiltPrefix) })
	heads := slices.AppendSeq(slices.Clone(a.waiting), maps.Values(refs))
	tips, err := scratch.Graph.LoadAll(heads)
	if err == nil {
		a.Gaps, err = scratch.Gaps(ctx, tips)
	}
	if unlessDamage(err) != nil { // the replay names that
		return err
	}
	found, err := scratch.ReplayAll(ctx, heads, done, func(done repo.Rebuilt) {
		_ = client.Repo.CacheMetadata(func(n *repo.Metadata) error { return n.Remember(replayedNote, done) }) // or they are rebuilt again
	})
	a.Commits = found.Now + found.Earlier
	a.Earlier = found.Earlier
	a.Damage = append(a.Damage, found.Damage...)
	return err
}
