package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/transfer"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

var (
	errIncomplete = format.Damagef("%w: the host's packs don't hold all of a commit", chunk.ErrMissing)
	// errUnusable ends a catch-up that has met a joined file which it can't use. The next does without that file.
	errUnusable = errors.New("a joined file can't be used")
)

// A fetcher takes the mirror through the steps of one plan. It downloads the packs of many at once.
type fetcher struct {
	client *Client
	// brought are the packs of entries that have been read, and early those that an earlier fetch has stored.
	brought map[string]bool
	early   history.Refs
	// next waits for the next of the other packs.
	next  func() ([][]byte, error)
	saved checkpoint
	pace  *pace
	// index extends the index of history, and is set only far behind. unindexed counts the linked chunks since it last ran.
	index     func()
	unindexed int
}

// A checkpoint is when a fetch last saved what it had.
type checkpoint struct {
	at       time.Time
	standing standing
}

// A standing changes whenever there is more to save.
type standing struct {
	generation   uint64
	begun, early int
}

// takeSteps is for a plan that was begun at a time.
func (client *Client) takeSteps(ctx context.Context, steps []step, began time.Time) error {
	early, err := client.Mirror.early.save(client.Repo.Store)
	if err != nil {
		return err
	}
	f := &fetcher{client: client, brought: client.broughtPacks(), early: early}
	f.saved = checkpoint{at: began, standing: f.standing()}
	if len(steps) > 0 && steps[len(steps)-1].reaches() > client.Mirror.Fetched.Generation+farBehind && client.AtHome() {
		f.index = func() { client.Repo.IndexHistory(ctx, client.Mirror.Refs[repo.MainBranch]) }
	}
	packs := client.packsOf(steps)
	lacking := slices.DeleteFunc(slices.Concat(packs...), f.has)
	f.pace = &pace{began: time.Now(), total: totalSize(lacking)}
	next, stop := client.downloadAll(ctx, lacking, f.noteArrival)
	defer stop()
	f.next = next
	for i, s := range steps {
		entered := f.pace.entered
		if s.joined != nil {
			err = f.passJoined(*s.joined)
		} else {
			err = f.passRecord(s.rec, packs[i])
		}
		if err != nil {
			return err
		}
		client.builder.consider(f.pace, client.Mirror.Refs, f.pace.entered-entered)
	}
	client.builder.finish(client.Mirror.Refs, client.bytesToCome)
	return nil
}

// indexIfDue extends the index of history while the commits that have come are still in the graph's cache.
func (f *fetcher) indexIfDue() {
	const due = 8192
	if f.unindexed >= due && f.index != nil {
		f.index()
		f.unindexed = 0
	}
}

// packsOf returns the packs that each step needs.
func (client *Client) packsOf(steps []step) [][]source {
	packs := make([][]source, len(steps))
	for i, s := range steps {
		if s.joined != nil {
			packs[i] = []source{joinedSource(*s.joined)}
			continue
		}
		if client.Holds(s.rec) {
			continue
		}
		files := s.rec.Packs
		if s.rec.Generation == client.Mirror.Fetched.Generation+1 {
			files = files[min(client.Mirror.begun, len(files)):]
		}
		for _, f := range files {
			packs[i] = append(packs[i], sourceOf(f))
		}
	}
	return packs
}

func joinedSource(j format.Joined) source {
	return source{name: j.String(), Extent: transfer.Extent{Size: j.Size}, sum: j.Sum, joined: true}
}

// noteArrival keeps a pack that may have come before its turn, or notes a joined file that is of no use.
func (f *fetcher) noteArrival(s source, r downloaded) {
	client := f.client
	f.pace.arrived.Add(s.Size)
	if r.err == nil {
		client.Mirror.early.add(s.sum, r.linked)
	} else if s.joined && isFilesFault(r.err) {
		client.unusable.Store(s.sum, true)
	}
}

// isFilesFault reports whether a download failed because of the file, and not of the link or this laptop's disk.
func isFilesFault(err error) bool {
	return chunk.IsDamage(err) || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrDenied) || errors.Is(err, chunk.ErrNewerFormat)
}

// has reports whether a pack needs no download.
func (f *fetcher) has(s source) bool {
	return f.brought[s.sum.String()] || !f.early[s.sum.String()].IsZero()
}

// read stores the next pack, and returns its chunks with references.
func (f *fetcher) read(s source) (linked [][]byte, err error) {
	f.indexIfDue()
	switch {
	case f.brought[s.sum.String()]:
	case f.has(s):
		linked, err = linkedChunks{stowed: f.early[s.sum.String()]}.load(f.client.Repo.Store)
	default:
		linked, err = f.await(s)
		f.pace.entered += s.Size
	}
	if err == nil {
		err = f.client.PutAll(linked)
	}
	if err != nil {
		return nil, err
	}
	f.unindexed += len(linked)
	f.client.Mirror.early.drop(s.sum)
	f.client.pieces.kept.used(s.key())
	return linked, nil
}

// await waits for the next pack. It saves what has been fetched whenever that is due, also while one slow pack holds up the rest.
func (f *fetcher) await(s source) ([][]byte, error) {
	// While the link is ahead of the laptop, a checkpoint would stow a full window of packs that are quick to get again.
	if f.client.Mirror.early.has(s.sum) && time.Since(f.saved.at) < checkpointWhenAhead {
		return f.next()
	}
	pack := async.Start(f.next)
	for {
		wait := checkpointEvery - time.Since(f.saved.at)
		if now := f.standing(); wait <= 0 && now != f.saved.standing {
			if err := f.client.saveMirror(); err != nil {
				pack.Join()
				return nil, err
			}
			f.saved = checkpoint{at: time.Now(), standing: now}
		}
		timer := time.NewTimer(max(wait, checkpointEvery/4))
		select {
		case <-pack.Ended():
			timer.Stop()
			return pack.Wait()
		case <-timer.C:
		}
	}
}

func (f *fetcher) standing() standing {
	m := f.client.Mirror
	return standing{generation: m.Fetched.Generation, begun: m.begun, early: m.early.count()}
}

func (f *fetcher) passRecord(rec *format.Record, packs []source) error {
	for _, s := range packs {
		if _, err := f.read(s); err != nil {
			return err
		}
		f.client.Mirror.begun++
	}
	return f.client.enter(rec)
}

func (f *fetcher) passJoined(j format.Joined) error {
	linked, err := f.read(joinedSource(j))
	if err == nil {
		err = f.client.enterJoined(j, linked)
	}
	if !isFilesFault(err) {
		return err
	}
	f.client.Options.Trace("doing without %s: %v", j, err)
	f.client.unusable.Store(j.Sum, true)
	return doWithout(err)
}

// doWithout returns what a joined file's fault means for the catch-up: only that it must plan again.
func doWithout(fault error) error { return errUnusable }

// enterJoined moves the mirror past a joined file that has been read. The mirror may be anywhere in the file's run.
func (client *Client) enterJoined(j format.Joined, linked [][]byte) error {
	if len(linked) == 0 {
		return fmt.Errorf("%w: %s has no summary", chunk.ErrCorrupt, j)
	}
	summary, err := format.DecodeSummary(linked[len(linked)-1], j)
	if err != nil {
		return err
	}
	if err := client.Witness([]*format.Record{summary.Net}); err != nil {
		return err
	}
	m := client.Mirror
	queued := summary.QueuedAfter(m.Fetched.Generation)
	if err := client.enter(summary.Net); err != nil {
		return err
	}
	m.Queue = slices.Concat(m.Queue, queued)
	return nil
}

// enter moves the mirror past a record whose files have been read.
func (client *Client) enter(rec *format.Record) error {
	m := client.Mirror
	m.begun = 0
	if len(rec.Inline) > 0 && !client.Holds(rec) {
		linked, err := client.PutLeaves(rec.Inline, fmt.Sprint("the pack in record ", rec.Generation))
		if err == nil {
			err = client.PutAll(linked)
		}
		if err != nil {
			return err
		}
	}
	if err := client.requireHeads(rec); err != nil {
		return err
	}
	rec.Apply(m.Refs)
	m.Queue = m.Queue.After(rec)
	client.enterVerdicts(rec)
	m.Fetched = rec.Mark()
	m.passed = append(m.passed, rec)
	return nil
}

func (client *Client) requireHeads(rec *format.Record) error {
	if !client.Holds(rec) {
		return fmt.Errorf("%w, in record %d", errIncomplete, rec.Generation)
	}
	return nil
}
