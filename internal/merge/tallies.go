package merge

import (
	"context"
	"errors"

	"tabletrail/internal/chunk"
	"tabletrail/internal/history"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// A COUNTER on which the nearest ancestors clash has no base to count from. Each side settled that clash in some
// merge, and may have gone on counting. History tells what it counted since, and so what it settled on. If the
// sides settled alike, that is the base.

// A tally is what each side's ordinary commits added to the columns of one row. It is NULL where they did anything else.
type tally [3][]value.Value

// settledCount returns what both sides settled a disputed counter at, or NULL if they differ or nobody can tell.
func (r *rowMerger) settledCount(ctx context.Context, key []byte, i int, ours, theirs value.Value) (value.Value, error) {
	if r.brought == nil || r.plan.unfold || r.plan.rekeyed {
		return value.Value{}, nil
	}
	if r.tallies == nil {
		if err := r.readTallies(ctx); err != nil {
			return value.Value{}, err
		}
	}
	t := r.tallies[string(key)]
	if t == nil {
		return value.Value{}, nil
	}
	settled, ok := addCounts(t[Ours][i], ours, value.Int(0))
	if other, sure := addCounts(t[Theirs][i], theirs, value.Int(0)); !ok || !sure || !settled.Equal(other) {
		return value.Value{}, nil
	}
	return settled, nil
}

// readTallies finds the tally of each row that is disputed in the base.
func (r *rowMerger) readTallies(ctx context.Context) error {
	r.tallies = map[string]*tally{}
	for c, err := range r.changes {
		if err != nil {
			return err
		}
		if hasDisputed(c.Old) {
			t := new(tally)
			for range r.rows.Columns {
				t[Ours], t[Theirs] = append(t[Ours], value.Int(0)), append(t[Theirs], value.Int(0))
			}
			r.tallies[string(c.Key)] = t
		}
	}
	ours, err := r.ourCommits()
	home := newMover(r.merged.Catalog())
	for side, commits := range [3][]*history.Commit{Ours: ours, Theirs: r.brought} {
		for n := 0; n < len(commits) && err == nil; n++ {
			err = r.countCommit(ctx, home, commits[n], Side(side))
		}
	}
	if errors.Is(err, table.ErrRekey) { // some commit's rows can't be followed
		clear(r.tallies)
		return nil
	}
	return err
}

// ourCommits returns the commits of ours and of the earlier sources that the bases lack.
func (s *step) ourCommits() (commits []*history.Commit, err error) {
	heads, seen := []*history.Commit{s.ours.Commit}, map[chunk.Hash]bool{}
	for _, src := range s.sources {
		heads = append(heads, src.theirs.Commit)
	}
	known := s.graph.Ancestry(s.bases...)
	for _, head := range heads {
		missing, err := known.Missing(head)
		if err != nil {
			return nil, err
		}
		for _, c := range missing {
			if !seen[c.Hash] {
				commits, seen[c.Hash] = append(commits, c), true
			}
		}
	}
	return commits, nil
}

func (r *rowMerger) countCommit(ctx context.Context, home *mover, c *history.Commit, side Side) error {
	if len(c.Parents) > 1 {
		return nil
	}
	delta, err := ownChanges(ctx, r.graph, c)
	if err != nil {
		return err
	}
	for _, t := range delta.Tables {
		to := home.converter(t.Layout())
		if to != nil && to.To != r.rows.Layout {
			continue
		}
		if to == nil || t.From == nil || t.To == nil || t.From.ID != t.To.ID {
			return table.ErrRekey // it may be this table, in an earlier form
		}
		if err := r.countChanges(to, t, side); err != nil {
			return err
		}
	}
	return nil
}

func (r *rowMerger) countChanges(to *table.Converter, t table.TableDelta, side Side) error {
	reader := newChangeReader(to.To)
	for change, err := range moveChanges(to, t.Rows) {
		was, now, err := reader.read(change, err)
		if err != nil {
			return err
		}
		found := r.tallies[string(change.Key)]
		for i := 0; found != nil && i < len(found[side]); i++ {
			sum := &found[side][i]
			if was == nil || now == nil || to.Sources[i] < 0 {
				*sum = value.Value{}
			} else if wrote(was, now, i) {
				*sum, _ = addCounts(was.Column(i), now.Column(i), *sum)
			}
		}
	}
	return nil
}

// ownChanges returns what a commit with at most one parent changed.
func ownChanges(ctx context.Context, g *history.Graph, c *history.Commit) (_ table.Delta, err error) {
	var parent *history.Commit
	if len(c.Parents) == 1 {
		if parent, err = g.Load(c.Parents[0]); err != nil {
			return table.Delta{}, err
		}
	}
	return g.Delta(ctx, parent, c)
}
