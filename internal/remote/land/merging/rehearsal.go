package merging

import (
	"context"
	"slices"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A merge can kill its process, as by running out of memory, and the dead leave no word of it. So an entry that was
// already in the queue when a sync began, and is still there, is first merged in a process of its own. If that one dies,
// the entry goes to review unmerged.

// A Rehearsal is some merges whose result nobody needs. It refers to commits that the laptop has saved.
type Rehearsal struct {
	AtHome bool
	Refs   history.Refs
	// Work has each entry's tip, and its shared branch.
	Work []format.Move
}

// An Understudy has Perform called in another process, and reports whether that died of it.
type Understudy func(context.Context, Rehearsal) (died bool)

// Perform makes the merges, and saves nothing. Their errors are left to the real merge, which will meet them too.
func (r Rehearsal) Perform(ctx context.Context, g *history.Graph) {
	lanes := map[string]*lane{}
	for _, work := range r.Work {
		_ = async.Guard(func() error { return r.admit(ctx, g, lanes, work) })
	}
	for _, l := range lanes {
		if l.merged > 0 {
			_ = async.Guard(func() error {
				_, err := l.commit(ctx, repo.Authorship{}, "")
				return err
			})
		}
	}
}

func (r Rehearsal) admit(ctx context.Context, g *history.Graph, lanes map[string]*lane, work format.Move) error {
	l := lanes[work.Ref]
	tip, err := g.Load(work.Head)
	if l == nil && err == nil {
		l, err = newLane(g, r.AtHome, r.Refs, work.Ref)
	}
	if err != nil {
		return err
	}
	lanes[work.Ref] = l
	gained, err := l.held.Missing(tip)
	if len(gained) > 0 && err == nil {
		_, err = l.admit(ctx, gained)
	}
	return err
}

// killers returns the tips whose merge kills the understudy, each on top of the work before it that doesn't. The first
// few are known to have lived. There are none if it dies even with only those to do.
func (r Rehearsal) killers(ctx context.Context, understudy Understudy, known int) (tips []chunk.Hash) {
	dies := func(work []format.Move) bool {
		return understudy(ctx, Rehearsal{AtHome: r.AtHome, Refs: r.Refs, Work: work}) && ctx.Err() == nil
	}
	lived := slices.Clone(r.Work[:known])
	if !dies(r.Work) || dies(lived) {
		return nil
	}
	for _, work := range r.Work[known:] {
		if more := append(slices.Clip(lived), work); dies(more) {
			tips = append(tips, work.Head)
		} else {
			lived = more
		}
	}
	return tips
}

// rehearsals is what a merger knows of the entries that may have killed another.
type rehearsals struct {
	// running rehearses the requests in pending. Those in done have been, and killers are the tips that failed.
	running       *async.Task[[]chunk.Hash]
	pending, done []format.ID
	killers       []chunk.Hash
	// awaited is the work that has yet to be rehearsed.
	awaited []format.Move
}

// awaits reports whether some commits have work that has yet to be rehearsed, as when its owner sends it again.
func (r *rehearsals) awaits(commits []*history.Commit) bool {
	return slices.ContainsFunc(r.awaited, func(work format.Move) bool { return remote.Among(commits, work.Head) })
}

// rehearsed returns the entries that need no rehearsal or have had one, and starts one for the others.
func (m *Merger) rehearsed(ctx context.Context, refs history.Refs, entries []format.Entry) (ready []format.Entry, err error) {
	r := &m.rehearsals
	if r.running != nil && !r.running.Running() {
		killers, _ := async.Take(&r.running) // it never fails
		r.killers = append(r.killers, killers...)
		r.done = append(r.done, r.pending...)
		r.pending = nil
	}
	r.awaited = nil
	var lived []format.Move
	var requests []format.ID
	for _, e := range entries {
		work, doubted := m.doubtedWork(e)
		if doubted && !slices.Contains(r.done, e.Request) {
			r.awaited = append(r.awaited, work)
			requests = append(requests, e.Request)
			continue
		}
		ready = append(ready, e)
		if doubted && !slices.Contains(r.killers, work.Head) {
			lived = append(lived, work)
		}
	}
	if len(requests) == 0 || r.running != nil {
		return ready, nil
	}
	if err := m.Client.MakeDurable(); err != nil {
		return nil, err
	}
	r.pending = requests
	next := Rehearsal{AtHome: m.Client.AtHome(), Refs: refs, Work: slices.Concat(lived, r.awaited)}
	rehearse := func() ([]chunk.Hash, error) { return next.killers(ctx, m.Understudy, len(lived)), nil }
	r.running = async.StartThen(rehearse, func() { async.Signal(m.Wake) })
	return ready, nil
}

// doubtedWork returns the work of an entry that may have killed a lander. One that won't be merged can't have.
func (m *Merger) doubtedWork(e format.Entry) (_ format.Move, doubted bool) {
	if m.Understudy == nil || e.Generation > m.DoubtedUpTo {
		return format.Move{}, false
	}
	work, queued, err := m.Client.OpenEntry(e)
	if remote.IsFork(work.Branch) {
		work.Branch = repo.MainBranch
	}
	if !queued || err != nil || remote.IsReview(work.Branch) {
		return format.Move{}, false
	}
	return format.Move{Ref: work.Branch, Head: work.Tip.Hash}, true
}
