package merging

import (
	"context"
	"fmt"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// slowWeight is the number of changed rows from which a merge takes about a second.
const slowWeight = 100_000

// isSlow reports whether commits take long to merge or to split. One that empties a table weighs nothing.
func isSlow(commits []*history.Commit) bool {
	var deleted int64
	for _, c := range commits {
		deleted += c.Rows().Deleted
	}
	return history.Weigh(commits) > slowWeight || deleted > slowWeight
}

// A slowMerge merges one very large entry with the branch's head, beside the batches. The head moves on meanwhile, but
// merging the result with it costs only as much as what others have changed since.
type slowMerge struct {
	request format.ID
	// head is the one that it merges with.
	head   chunk.Hash
	task   *async.Task[item]
	cancel func()
}

// dropUnless ends the merge if its entry has left the queue.
func (s *slowMerge) dropUnless(queue format.Queue) {
	if s.task != nil && !queue.Has(s.request) {
		s.drop()
	}
}

func (s *slowMerge) drop() {
	s.cancel()
	s.task.Join()
	*s = slowMerge{}
}

// addSlowly adds an entry to the batch if its slow merge has ended, and otherwise starts that once no other runs.
func (m *Merger) addSlowly(ctx context.Context, b *Batch, it item, commits []*history.Commit) error {
	if m.slow.task == nil {
		refs := m.tracked
		ctx, cancel := context.WithCancel(ctx)
		absorb := func() (absorbed item, err error) {
			err = async.Guard(func() (err error) {
				absorbed, err = m.absorb(ctx, it, commits, refs)
				return err
			})
			return absorbed, err
		}
		m.slow = slowMerge{request: it.request, head: refs[it.Branch], cancel: cancel, task: async.StartThen(absorb, func() { async.Signal(m.Wake) })}
		return nil
	}
	if m.slow.request != it.request || m.slow.task.Running() {
		return nil
	}
	it, err := m.slow.task.Wait()
	if err != nil {
		return err
	}
	// The branch may have been deleted and made anew, and must then not get its old commits back.
	if !m.slow.head.IsZero() {
		held, err := m.Client.Reaches(history.Refs{it.Branch: b.refs[it.Branch]}, m.slow.head)
		if !held || err != nil {
			m.slow.drop()
			async.Signal(m.Wake)
			return err
		}
	}
	return b.add(ctx, it)
}

// absorb checks an entry, splits it if it must, and merges a head of its branch into what lands.
func (m *Merger) absorb(ctx context.Context, it item, commits []*history.Commit, refs history.Refs) (item, error) {
	g := m.Client.Repo.Graph
	if err := checkEntry(g, it.Work, commits); err != nil {
		return it, err
	}
	l, err := newLane(g, m.Client.AtHome(), refs, it.Branch)
	if err != nil {
		return it, err
	}
	gained, err := l.held.Missing(it.Tip)
	if len(gained) == 0 || err != nil {
		return it, err
	}
	if err := l.waiveRulesFor(ctx, it, gained); err != nil {
		return it, err
	}
	out, err := l.admit(ctx, gained, false)
	if err == nil && l.merged > 0 {
		out.Lands, err = l.commit(ctx, m.Sign(), fmt.Sprint("Merge 1 sync into ", it.Branch))
		out.Made = append(out.Made, out.Lands)
	}
	it.apart = &out
	return it, err
}
