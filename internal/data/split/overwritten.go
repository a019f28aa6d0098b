package split

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// An edit writes over waiting work if it sets a cell in which it had somebody else's waiting write. Adding to a count
// leaves that write in it, and so does an edit of another cell, or of a new row under the key that it freed.

// overwritesHold reports whether some edits, which are among some commits, write over the rows that a review holds.
func (s *Splitter) overwritesHold(ctx context.Context, reader writeReader, edits, commits []*history.Commit, review *history.Commit) (bool, error) {
	work, err := s.Graph.WorkBehind(review)
	if err != nil {
		return false, err
	}
	var unheard []*history.Commit
	for _, c := range outside(work, edits) {
		if has, err := s.showsRowsOf(c, review); err != nil {
			return false, err
		} else if has {
			unheard = append(unheard, c)
		}
	}
	held, err := dispute.HoldingsOf(s.Graph, review)
	if len(unheard) == 0 || err != nil {
		return false, err
	}
	catalog, err := s.Graph.Catalog(review)
	if err != nil {
		return false, err
	}
	all := history.Union(work, commits)
	held.Follow(all)
	reader.ties = moves.TiesOf(s.Graph, all)
	reader.rowsOf = func(t table.TableDelta) tree.Changes {
		at := slices.IndexFunc(catalog.Tables, func(l *table.Layout) bool { return l.ID == t.Layout().ID })
		if at < 0 {
			return rowops.ListChanges()
		}
		return held.RowsIn(ctx, table.TableDelta{From: t.Layout(), To: catalog.Tables[at], Rows: t.Rows}) // under its name then
	}
	waiting, err := held.Change(ctx)
	if err != nil {
		return false, err
	}
	if reader.definitions, err = changedDefinitions(s.Graph.Env, waiting); err != nil {
		return false, err
	}
	over, err := reader.writtenOver(ctx, work, unheard)
	return over != nil, err
}

// overwrittenWhole returns, for each sync that waits whole, a commit of its author's that some edits write over. It
// returns the branch's head instead if that is in the backlog.
func (s *Splitter) overwrittenWhole(ctx context.Context, reader writeReader, edits, commits []*history.Commit) (waiting []chunk.Hash, err error) {
	candidates, err := s.waitingWhole(commits)
	if len(candidates) == 0 || err != nil {
		return nil, err
	}
	reader.ties = moves.TiesOf(s.Graph, commits)
	reader.rowsOf = func(t table.TableDelta) tree.Changes { return t.Rows }
	for _, head := range s.whole {
		onBranch, err := among(s.Graph.Ancestry(head), candidates)
		if err != nil {
			return nil, err
		}
		work, err := s.waitingWork(head, onBranch)
		if err != nil {
			return nil, err
		}
		over, err := reader.writtenOver(ctx, work, outside(onBranch, edits))
		switch {
		case err != nil:
			return nil, err
		case over == nil:
		case len(outside(commits, []*history.Commit{head})) == 0:
			waiting = append(waiting, head.Hash)
		default:
			waiting = append(waiting, over.Hash)
		}
	}
	return waiting, nil
}

// waitingWork returns those of a waiting sync's commits, given oldest first, that only its author may write over.
func (s *Splitter) waitingWork(head *history.Commit, commits []*history.Commit) ([]*history.Commit, error) {
	work := slices.DeleteFunc(slices.Clone(commits), func(c *history.Commit) bool { return !sameAuthor(c, head) || !isByHand(c) })
	if len(work) == 0 {
		return nil, nil
	}
	later, err := s.Graph.Ancestry(work[0]).Missing(head)
	if err != nil {
		return nil, err
	}
	onSide := rules.SharedByAuthor(slices.Concat(work[:1], later))
	return slices.DeleteFunc(work, func(c *history.Commit) bool { return onSide[c.Hash] }), nil
}

// writtenOver returns a commit of some waiting work, given oldest first, that any of some edits writes over, or nil.
func (r writeReader) writtenOver(ctx context.Context, work, edits []*history.Commit) (*history.Commit, error) {
	order := newDescent(r.graph)
	sets, err := r.setsOver(ctx, order, work, edits)
	if err != nil {
		return nil, err
	}
	r = r.narrowedTo(sets)
	later := map[cell][]*write{}
	for i := len(work) - 1; i >= 0 && len(sets) > 0; i-- {
		c := work[i]
		writes, err := r.writesOf(ctx, c)
		if err != nil {
			return nil, err
		}
		for at, w := range writes {
			erases := func(other *write) bool { return order.erases(other, c) }
			byAnother := func(other *write) bool {
				inLaterRow := other.entry != nil && erases(other.entry)
				return !sameAuthor(other.commit, c) && erases(other) && !inLaterRow
			}
			over := slices.Concat(sets[at], sets[at.wholeColumn()])
			if len(w.keeps) == 0 && slices.ContainsFunc(over, byAnother) && !slices.ContainsFunc(later[at], erases) {
				return c, order.err
			}
			if len(over) > 0 && !w.adds {
				later[at] = append(later[at], w)
			}
		}
	}
	return nil, order.err
}

// setsOver returns, by cell, what some edits set, if some of the work is by others than their authors. They are given oldest first.
func (r writeReader) setsOver(ctx context.Context, order *descent, work, edits []*history.Commit) (map[cell][]*write, error) {
	sets := map[cell][]*write{}
	entries := map[cell]*write{}
	for _, c := range edits {
		if !slices.ContainsFunc(work, func(own *history.Commit) bool { return !sameAuthor(own, c) }) {
			continue
		}
		writes, err := r.writesOf(ctx, c)
		if err != nil {
			return nil, err
		}
		for at, w := range writes {
			if entry := entries[w.row]; entry != nil && w.had && order.erases(w, entry.commit) {
				w.entry = entry
			}
			if w.sets(at) {
				sets[at] = append(sets[at], w)
			}
		}
		for at, w := range writes {
			if at == at.wholeRow() && w.has {
				entries[w.row] = w
			}
		}
	}
	return sets, nil
}

// A descent says which commits have which, and keeps the first error.
type descent struct {
	graph *history.Graph
	of    map[chunk.Hash]*history.Ancestry
	err   error
}

func newDescent(g *history.Graph) *descent {
	return &descent{graph: g, of: map[chunk.Hash]*history.Ancestry{}}
}

// erases reports whether a write takes the place of what an earlier commit wrote in that cell.
func (d *descent) erases(w *write, earlier *history.Commit) bool {
	has := func(parent *history.Commit) bool {
		if d.of[parent.Hash] == nil {
			d.of[parent.Hash] = d.graph.Ancestry(parent)
		}
		found, err := d.of[parent.Hash].Contains(earlier)
		d.err = cmp.Or(d.err, err)
		return found
	}
	return slices.ContainsFunc(w.replaces, has) && !slices.ContainsFunc(w.keeps, has)
}

func sameAuthor(a, b *history.Commit) bool {
	return members.Address(a.Author) == members.Address(b.Author)
}

// outside returns those of some commits that a list lacks.
func outside(list, commits []*history.Commit) []*history.Commit {
	listed := hashesOf(list)
	return slices.DeleteFunc(slices.Clone(commits), func(c *history.Commit) bool { return listed[c.Hash] })
}

func hashesOf(commits []*history.Commit) map[chunk.Hash]bool {
	hashes := map[chunk.Hash]bool{}
	for _, c := range commits {
		hashes[c.Hash] = true
	}
	return hashes
}
