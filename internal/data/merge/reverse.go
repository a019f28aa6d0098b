package merge

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// reversalWeight is the least number of changed rows for which it can pay to merge in the other direction.
const reversalWeight = 5000

// errIrreversible means that a merge's conflicts may not be those of the other direction.
var errIrreversible = errors.New("the merge must be made in its own direction")

// runReversed merges ours into theirs instead, if theirs changed far more, so that the cost follows the smaller
// side. Both directions give the same tables, but for the side that they hold where rows clash. It reports whether
// it did the job.
func (m *Merger) runReversed(ctx context.Context, src source, trying bool) (clashes int, done bool, err error) {
	own, pays, err := m.worthReversing(src)
	if !pays {
		return 0, false, err
	}
	m.log.Add(slices.Concat(own, src.brought))
	reversed, clashes, err := m.mergeIntoTheirs(ctx, src, own, trying)
	if err != nil || trying && clashes > 0 {
		return clashes, true, err
	}
	conflicts, err := reversed.swapSides(ctx)
	if errors.Is(err, errIrreversible) {
		return 0, false, nil
	}
	if err == nil {
		m.reversed = true
		m.editor = reversed.editor
		m.conflicts = conflicts
		m.sources = append(m.sources, src)
	}
	return clashes, true, err
}

// A reversal is what merges in the other direction have worked out for one base and ours. A split makes several.
type reversal struct {
	base, ours chunk.Hash
	// changes lead from the one to the other, once they are needed.
	changes *table.Delta
	// clean is the last such merge in which nothing clashed, or nil.
	clean *Merger
}

// isBetween reports whether the reversal, which may be nil, is that of two versions.
func (r *reversal) isBetween(base, ours Version) bool {
	return r != nil && isCommitted(base) && isCommitted(ours) && r.base == base.Commit.Hash && r.ours == ours.Commit.Hash
}

func isCommitted(v Version) bool { return v.Commit != nil && v.Data == nil && len(v.Unknown) == 0 }

// mergeIntoTheirs returns a merger that has started from a source, and has been given our own commits.
func (m *Merger) mergeIntoTheirs(ctx context.Context, src source, own []*history.Commit, trying bool) (_ *Merger, clashes int, err error) {
	known := &reversal{}
	if isCommitted(src.base) && isCommitted(m.ours) && len(src.twins) == 0 {
		if !m.lastReversal.isBetween(src.base, m.ours) {
			m.lastReversal = &reversal{base: src.base.Commit.Hash, ours: m.ours.Commit.Hash}
		}
		known = m.lastReversal
	}
	if known.clean != nil && known.clean.ours.Commit.Hash == src.theirs.Commit.Hash {
		again := *known.clean
		again.editor = again.editor.Clone()
		return &again, 0, nil
	}
	reversed, err := Start(ctx, m.graph, src.theirs.Commit)
	if err != nil {
		return nil, 0, err
	}
	reversed.log = m.log
	reversed.reversal = known
	ours := source{base: src.base, theirs: m.ours, bases: src.bases, brought: own, twins: src.twins}
	if clashes, err = reversed.runStep(ctx, ours, trying); clashes == 0 && err == nil {
		known.clean = new(*reversed)
		known.clean.editor = reversed.editor.Clone()
	}
	return reversed, clashes, err
}

// theirChanges returns what theirs changed since the base.
func (s *step) theirChanges(ctx context.Context) (table.Delta, error) {
	if !s.reversal.isBetween(s.base, s.theirs) {
		delta, err := s.base.ChangesTo(ctx, s.graph, s.theirs)
		if len(s.brought) > 1 && history.Weigh(s.brought) <= history.Bulk { // each pass would join their edits again
			delta = history.Keep(delta)
		}
		return delta, err
	}
	if s.reversal.changes == nil {
		delta, err := s.base.ChangesTo(ctx, s.graph, s.theirs)
		if err != nil {
			return delta, err
		}
		s.reversal.changes = new(history.Keep(delta))
	}
	delta := *s.reversal.changes
	delta.Tables = slices.Clone(delta.Tables)
	return delta, nil
}

// worthReversing reports whether to merge in the other direction, and then returns the commits that only ours has.
func (m *Merger) worthReversing(src source) (own []*history.Commit, pays bool, err error) {
	weight := history.Weigh(src.brought)
	if len(m.sources) > 0 || weight < reversalWeight {
		return nil, false, nil
	}
	if work, err := m.graph.WorkIn(src.brought); err != nil || slices.ContainsFunc(work, (*history.Commit).IsLifted) {
		return nil, false, err // that direction would take their tables to keep every constraint
	}
	return m.graph.Ancestry(src.theirs.Commit).MissingUpTo(weight/2, m.ours.Commit)
}

// swapSides puts their side of each conflict in the tables, and returns the conflicts with their sides swapped.
// It gives up where constraints or definitions are involved.
func (m *Merger) swapSides(ctx context.Context) (*record.Ledger, error) {
	turned := record.NewLedger(m.graph.Env)
	for c, err := range m.conflicts.All(nil) {
		if err != nil {
			return nil, err
		}
		if c.Kind != record.Cell && c.Kind != record.Delete || len(m.sources[0].rekeyed) > 0 || m.sources[0].doubtsParents {
			return nil, errIrreversible
		}
		c.Sides[Ours], c.Sides[Theirs] = c.Sides[Theirs], c.Sides[Ours]
		if err := errors.Join(m.putOurs(ctx, c), turned.Add(c)); err != nil {
			return nil, err
		}
	}
	return turned, nil
}

// putOurs puts our side of a conflict in place of theirs.
func (m *Merger) putOurs(ctx context.Context, c *record.Conflict) error {
	rows, err := m.editor.Table(c.Table.Name)
	if err != nil {
		return err
	}
	writes := []rowops.Row{{Key: c.Sides[Theirs].Key}, c.Sides[Ours]}
	if c.Kind == record.Cell {
		cells, err := rows.Get(c.Key)
		if err == nil {
			cells, err = rowops.WithCell(c.Table, rowops.Row{Key: c.Key, Data: cells}, c.Column, rowops.DecodeCell(c.Sides[Ours].Data))
		}
		if err != nil {
			return err
		}
		writes = []rowops.Row{{Key: c.Key, Data: cells}}
	}
	for _, w := range writes {
		if w.Key != nil {
			if err := m.writeValid(ctx, rows, w); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeValid puts a row, or returns errIrreversible if it breaks a type or a constraint.
func (m *Merger) writeValid(ctx context.Context, rows *table.Rows, w rowops.Row) error {
	values, err := rowops.Decode(rows.Layout, w.Key, w.Data)
	if err != nil {
		return err
	}
	for i, v := range values {
		if _, err := rows.Columns[i].Type.Coerce(v); err != nil || rowops.LosesMeaning(v, rows.Columns[i].Type) {
			return errIrreversible
		}
	}
	old, err := rows.Get(w.Key)
	if err == nil {
		err = rows.Set(w.Key, w.Data)
	}
	if err != nil {
		return err
	}
	return rowops.CheckChanges(ctx, m.editor, rows.Name, rowops.ListChanges(tree.Change{Key: w.Key, Old: old, New: w.Data}),
		func(*table.Violation) error { return errIrreversible })
}
