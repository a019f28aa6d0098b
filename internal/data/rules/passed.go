package rules

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A Passed is a commit on main that the rules should have held.
type Passed struct {
	Commit *history.Commit
	Breach
}

// PassedIn looks for such commits among those with which main moved from one head to the next. One move may stand for
// many syncs, as after a restore. So it names only a commit that is a breach by itself under all the rules that the move
// has known, in a move with no hold or decision. The move must be such a breach without the rows that curators changed in it.
// A commit answers only for the rows that the move changed, and that it was the last to write. Writing back what
// a row had earlier in the move is no writing, and a row that the move added counts as added.
func PassedIn(ctx context.Context, g *history.Graph, before, after *history.Commit, commits []*history.Commit) (passed []Passed, err error) {
	inForce, err := At(ctx, g, before, before)
	if !inForce.Guarded() || err != nil {
		return nil, err
	}
	if slices.ContainsFunc(commits, func(c *history.Commit) bool { return c.Holding() != nil || c.TurnsDown() || !c.Resolutions.IsZero() }) {
		return nil, nil
	}
	inForce.NamesProved = true // so that no lander's word counts
	suspects, err := inForce.unvouched(ctx, g, commits, nameCheck{})
	suspects = slices.DeleteFunc(suspects, func(c *history.Commit) bool { return len(c.Parents) != 1 })
	if err == nil {
		suspects, err = inForce.withoutRegionsCurators(ctx, g, commits, suspects)
	}
	if len(suspects) == 0 || err != nil {
		return nil, err
	}
	delta, err := g.Delta(ctx, before, after)
	if err != nil {
		return nil, err
	}
	fenced, err := inForce.passedFence(ctx, g, step{before, after, delta, commits, suspects})
	if err != nil {
		return nil, err
	}
	passed, err = inForce.passedTables(ctx, g, delta, commits, suspects)
	return append(passed, fenced...), err
}

// passedTables is PassedIn for the rules that go by whole tables.
func (r Rules) passedTables(ctx context.Context, g *history.Graph, move table.Delta, commits, suspects []*history.Commit) ([]Passed, error) {
	breaches, err := breachesIn(ctx, move, r)
	if len(breaches) == 0 || err != nil {
		return nil, err
	}
	versions, err := versionsAt(ctx, g, commits)
	if err != nil {
		return nil, err
	}
	if suspects, err = suspectUnderAll(ctx, g, versions, commits, suspects); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(commits), func(c *history.Commit) bool { return slices.Contains(suspects, c) })
	if breaches, err = r.breachesWithout(ctx, g, move, others); err != nil {
		return nil, err
	}
	writers, err := writersOf(ctx, g, move, commits)
	if err != nil {
		return nil, err
	}
	return writers.whoMade(ctx, g, move, breaches, suspects, versions)
}

// breachesWithout is breachesIn, without the rows that some commits changed, and the tables and views that they defined.
func (r Rules) breachesWithout(ctx context.Context, g *history.Graph, move table.Delta, commits []*history.Commit) ([]Breach, error) {
	accounted, err := writtenBy(ctx, g, commits)
	if err != nil {
		return nil, err
	}
	edited, err := keysEditedBy(ctx, g, commits, anyTable)
	if err != nil {
		return nil, err
	}
	breaches, err := r.Breaches(ctx, edited.rowsOf(nil, move))
	return slices.DeleteFunc(breaches, accounted.haveDefined), err
}

// lastWriters has, by table and by the digest of a key, the last commit that changed a row.
type lastWriters map[table.ID]map[uint64]*history.Commit

// rowsOf returns a delta with only the rows whose last writer is c, or that have none if that is nil.
func (w lastWriters) rowsOf(c *history.Commit, delta table.Delta) table.Delta {
	delta.Tables = slices.Clone(delta.Tables)
	for i, t := range delta.Tables {
		writers := w[t.Layout().ID]
		delta.Tables[i].Rows = func(yield func(tree.Change, error) bool) {
			for change, err := range t.Rows {
				if (err != nil || writers[history.CellsDigest(change.Key)] == c) && !yield(change, err) {
					return
				}
			}
		}
	}
	return delta
}

// writersOf is keysEditedBy for the rows that a move leaves changed.
func writersOf(ctx context.Context, g *history.Graph, move table.Delta, commits []*history.Commit) (lastWriters, error) {
	edited, err := keysEditedBy(ctx, g, commits, anyTable)
	if err != nil {
		return nil, err
	}
	writers := lastWriters{}
	for _, t := range move.Tables {
		id := t.Layout().ID
		if !table.SameSchema(t.From, t.To) { // its rows may have other keys by now
			writers[id] = edited[id]
			continue
		}
		writers[id] = map[uint64]*history.Commit{}
		for change, err := range t.Rows {
			if err != nil {
				return nil, err
			}
			key := history.CellsDigest(change.Key)
			writers[id][key] = edited[id][key]
		}
	}
	return writers, nil
}

// keysEditedBy returns the rows that those of some commits which are no merges have changed in the wanted tables.
// They are given oldest first. A row that is written back has the writer that it had then.
func keysEditedBy(ctx context.Context, g *history.Graph, commits []*history.Commit, wanted func(table.ID) bool) (lastWriters, error) {
	edited := lastWriters{}
	earlier := map[rowState]*history.Commit{}
	for _, c := range commits {
		if len(c.Parents) > 1 {
			continue
		}
		own, err := g.OwnDelta(ctx, c)
		for i := 0; i < len(own.Tables) && err == nil; i++ {
			if wanted(own.Tables[i].Layout().ID) {
				err = edited.enter(c, own.Tables[i], earlier)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return edited, nil
}

func anyTable(table.ID) bool { return true }

// A rowState is one version of a row, by digests.
type rowState struct {
	table      table.ID
	key, cells uint64
	exists     bool
}

// enter takes in a commit's changes to a table. earlier has the writer of each version that has been replaced.
func (w lastWriters) enter(c *history.Commit, t table.TableDelta, earlier map[rowState]*history.Commit) error {
	id := t.Layout().ID
	if w[id] == nil {
		w[id] = map[uint64]*history.Commit{}
	}
	for change, err := range t.Rows {
		if err != nil {
			return err
		}
		key := history.CellsDigest(change.Key)
		earlier[rowState{id, key, history.CellsDigest(change.Old), change.Old != nil}] = w[id][key]
		writer, isBack := earlier[rowState{id, key, history.CellsDigest(change.New), change.New != nil}]
		if !isBack {
			writer = c
		}
		w[id][key] = writer
	}
	return nil
}

// whoMade returns the suspects that are by themselves one of some breaches, under each version and their own rules.
func (w lastWriters) whoMade(ctx context.Context, g *history.Graph, move table.Delta, breaches []Breach, suspects []*history.Commit, versions []Rules) (passed []Passed, err error) {
	for _, c := range suspects {
		parent, err := g.Load(c.Parents[0])
		if err != nil {
			return nil, err
		}
		had, err := At(ctx, g, parent, parent)
		if err != nil {
			return nil, err
		}
		delta, err := g.Delta(ctx, parent, c)
		if err != nil {
			return nil, err
		}
		own, err := breachesIn(ctx, w.rowsOf(c, delta), append([]Rules{had}, versions...)...)
		if err != nil {
			return nil, err
		}
		if len(own) == 0 {
			continue
		}
		net, err := breachesIn(ctx, w.rowsOf(c, move), versions...)
		if err != nil {
			return nil, err
		}
		if at := slices.IndexFunc(own, func(b Breach) bool { return slices.ContainsFunc(breaches, b.Is) && slices.ContainsFunc(net, b.Is) }); at >= 0 {
			passed = append(passed, Passed{Commit: c, Breach: own[at]})
		}
	}
	return passed, nil
}

// suspectUnderAll returns those of the suspects among some commits that no version of the rules has a curator answer for.
func suspectUnderAll(ctx context.Context, g *history.Graph, versions []Rules, commits, suspects []*history.Commit) ([]*history.Commit, error) {
	for _, version := range versions {
		version.NamesProved = true
		theirs, err := version.unvouched(ctx, g, commits, nameCheck{})
		if err != nil {
			return nil, err
		}
		suspects = slices.DeleteFunc(suspects, func(c *history.Commit) bool { return !slices.Contains(theirs, c) })
	}
	return suspects, nil
}

// breachesIn returns what each of some rules would hold of some changes. It leaves out the
// rules and the members themselves, which every laptop checks.
func breachesIn(ctx context.Context, delta table.Delta, under ...Rules) (common []Breach, err error) {
	delta.Tables = slices.DeleteFunc(slices.Clone(delta.Tables), func(t table.TableDelta) bool { return t.Layout().IsReserved() })
	for i, inForce := range under {
		breaches, err := inForce.Breaches(ctx, delta)
		if err != nil {
			return nil, err
		}
		if common = slices.DeleteFunc(breaches, func(b Breach) bool { return i > 0 && !slices.ContainsFunc(common, b.Is) }); len(common) == 0 {
			break
		}
	}
	return common, nil
}
