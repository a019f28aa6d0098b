package merge

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A decision gives a count its value, and doesn't say which acts are in it. If an act was both done and undone, the sum
// of acts may therefore say one thing and the count hold another. Doing or undoing that act once more must then clash.

// markOverruledActs is for Apply, which passes over the acts that ours has done already. It marks as unknown the counts
// that those changed in the base, where ours has settled a clash too or may have copied somebody's decision.
func (f *actFinder) markOverruledActs(ctx context.Context, base Version, shared history.Acts) (Version, error) {
	decided, err := f.decisionsIn(f.commits[Ours], nil)
	if err != nil {
		return Version{}, err
	}
	copies, err := f.copiesUnknown(Ours, shared)
	if err != nil || len(decided.merges) == 0 && !copies {
		return base, err
	}
	passedOver, err := f.base.ChangesTo(ctx, f.graph, base)
	if err != nil {
		return Version{}, err
	}
	var copied table.Delta
	if copies {
		if copied, err = f.changesFrom(ctx, base, Ours); err != nil {
			return Version{}, err
		}
	}
	return f.markUnknown(ctx, base, func(u *unknownMarker) error {
		if err := u.countsInBoth(passedOver, copied); err != nil {
			return err
		}
		return u.countsDecided(passedOver, decided)
	})
}

// markContestedCounts marks as unknown the counts of the commits that both sides have undone or done again, where either
// has settled a clash too.
func (f *actFinder) markContestedCounts(ctx context.Context, base Version) (Version, error) {
	decided, err := f.decisionsIn(slices.Concat(f.commits[Ours], f.commits[Theirs]), nil)
	if err != nil || len(decided.merges) == 0 {
		return base, err
	}
	contested, err := f.contested()
	if err != nil || len(contested) == 0 {
		return base, err
	}
	return f.markCountsOf(ctx, base, contested, decided)
}

// contested returns the known, ordinary commits that reverts or restores on both sides name.
func (f *actFinder) contested() (contested []*history.Commit, err error) {
	ours, err := f.named(Ours)
	if err != nil {
		return nil, err
	}
	theirs, err := f.named(Theirs)
	if err != nil {
		return nil, err
	}
	for h := range theirs {
		if !ours[h] || h.IsZero() {
			continue
		}
		c, err := f.known.Find(h)
		if err != nil {
			return nil, err
		}
		if c != nil && len(c.Parents) == 1 {
			contested = append(contested, c)
		}
	}
	return contested, nil
}

// named returns the commits whose acts a side's reverts and restores record, whatever those add up to.
func (f *actFinder) named(side Side) (map[chunk.Hash]bool, error) {
	named := map[chunk.Hash]bool{}
	if len(f.commits[side]) == 0 { // what Apply is given has only a sum
		for act := range f.done[side] {
			named[act.Commit] = true
		}
	}
	for _, c := range f.commits[side] {
		if len(c.Parents) != 1 {
			continue
		}
		acts, err := c.Acts()
		if err != nil {
			return nil, err
		}
		for act := range acts {
			named[act.Commit] = true
		}
	}
	return named, nil
}

// MarkOverruledImports returns the base for a file's edits, unknown in each count that they change and that may or may
// not hold them already: a revert or a restore has moved an import of that count, and a decision was about it. The
// commits are those made since the file began, and pending are the facts of the working set.
func MarkOverruledImports(ctx context.Context, g *history.Graph, base table.Snapshot, commits []*history.Commit, pending history.Fields, edits ...table.Delta) (table.Snapshot, error) {
	files, commits, err := movedImports(g, commits, pending)
	if len(files) == 0 || err != nil {
		return base, err
	}
	m := &Merger{graph: g}
	decided, err := m.decisionsIn(commits, nil)
	if err != nil || len(decided.merges) == 0 {
		return base, err
	}
	marked, err := m.markUnknown(ctx, Version{Data: &base}, func(u *unknownMarker) error {
		imported, err := u.decidedCountsIn(files, decided)
		if err != nil {
			return err
		}
		cells, err := u.decidedCountsIn(edits, decided)
		if err != nil {
			return err
		}
		maps.DeleteFunc(cells, func(cell cellPlace, _ bool) bool { return !imported[cell] })
		return u.markCells(cells)
	})
	if err != nil {
		return base, err
	}
	return *marked.Data, nil
}

// movedImports returns the edits of the files that reverts and restores have done or undone. It also returns the commits
// together with those that they copied, as far as the store has them.
func movedImports(g *history.Graph, commits []*history.Commit, pending history.Fields) (files []table.Delta, all []*history.Commit, err error) {
	all = slices.Clone(commits)
	seen := map[history.Act]bool{}
	for _, c := range commits {
		seen[history.Act{Commit: c.Hash}] = true
	}
	read := func(facts history.Fields) error {
		if len(facts.Tagged(history.TagCommitActs)) == 0 { // at most an import
			return nil
		}
		acts, err := facts.Acts()
		for act, d := range acts {
			act.Table = history.TableRef{}
			switch {
			case seen[act]:
			case d.File != nil:
				files = append(files, editsOf(g.Env, d.File))
			default:
				if c, err := g.Load(act.Commit); err == nil {
					all = append(all, c)
				} else if !errors.Is(err, chunk.ErrMissing) {
					return err
				}
			}
			seen[act] = true
		}
		return err
	}
	err = read(pending)
	for i := 0; i < len(all) && err == nil; i++ {
		if len(all[i].Parents) == 1 {
			err = read(all[i].Fields)
		}
	}
	return files, all, err
}

func (u *unknownMarker) decidedCountsIn(deltas []table.Delta, decided *decisions) (map[cellPlace]bool, error) {
	all := map[cellPlace]bool{}
	for _, delta := range deltas {
		cells, err := u.decidedCounts(delta, decided)
		if err != nil {
			return nil, err
		}
		maps.Copy(all, cells)
	}
	return all, nil
}
