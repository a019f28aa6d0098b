package merge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A new row whose writer had not heard of a column gets one of its defaults. If nothing says which, the row is a tangle. Its
// writer's side has the first default, and the side that added the column has the present one.

// clashDoubtedDefaults makes those tangles, for the columns that one side has added.
func (r *rowMerger) clashDoubtedDefaults(ctx context.Context, adder Side) error {
	base := r.plan.Sides[Base]
	if base == nil || r.joining {
		return nil
	}
	columns, err := r.definitions().DoubtedDefaults(ctx, r.plan.Table, cmp.Or(r.rekeyed[base.ID], base), adder)
	if len(columns) == 0 || err != nil {
		return err
	}
	others, errOthers := r.definitions().MergedRows(ctx, r.plan.Table, adder)
	changes, err := r.mergedChanges(ctx, r.plan, adder.Other())
	if err := errors.Join(errOthers, err); err != nil {
		return err
	}
	keys, err := r.keysOfRowsBeyond(ctx, others)
	if err != nil {
		return err
	}
	for c, err := range table.DiffByID(changes) {
		if err != nil {
			return err
		}
		if c.Old != nil {
			continue
		}
		if key, found := keys[c.ID()]; found { // it may have followed a parent
			c.NewKey = key
		}
		_, isTaken, errTaken := others.Get(c.NewKey)
		isNew, err := r.bore(adder.Other(), c.ID().Birth)
		if err = errors.Join(errTaken, err); isNew && err == nil {
			err = r.clashDefaults(cloneRow(c.NewKey, c.New), columns, adder, isTaken)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keysOfRowsBeyond returns the keys of the merged rows that are not among some others.
func (r *rowMerger) keysOfRowsBeyond(ctx context.Context, others tree.Tree) (map[table.RowID][]byte, error) {
	merged, err := r.rows.Tree(ctx)
	if err != nil {
		return nil, err
	}
	keys := map[table.RowID][]byte{}
	for c, err := range table.DiffByID(tree.Diff(others, merged)) {
		if err != nil {
			return nil, err
		}
		if c.Old == nil {
			keys[c.ID()] = bytes.Clone(c.NewKey)
		}
	}
	return keys, nil
}

// clashDefaults makes the tangle of one row, which was merged with the present defaults of some columns. isTaken says
// that the adder has a row under its key.
func (r *rowMerger) clashDefaults(row rowops.Row, columns []int, adder Side, isTaken bool) error {
	l := r.plan.Layout
	for _, err := range r.found.All(record.RowPlace(l.Name, row.Key)) {
		return err // it waits already
	}
	var err error
	if row.Data, err = r.rows.Get(row.Key); err != nil {
		return err
	}
	if isTaken || row.Data == nil { // it has met one of the adder's rows, here or under its parent's new key
		if slices.ContainsFunc(columns, l.InKey) {
			return r.giveUpOn(r.plan) // that may be another row
		}
		return nil
	}
	row.Data = slices.Clone(row.Data)
	first, err := withFirstDefaults(l, row, columns)
	if err != nil {
		return err
	}
	member := record.Member{Table: l}
	member.Sides[adder] = row
	member.Sides[adder.Other()] = first
	c, err := record.ForTangle(l, row.Key, []record.Member{member})
	if err != nil {
		return err
	}
	c.Subject = record.EitherDefault
	if err := r.clash(c); adder == Ours || err != nil {
		return err
	}
	return errors.Join(r.rewrite(row.Key, nil), r.rewrite(first.Key, first.Data)) // the tables hold ours meanwhile
}

func withFirstDefaults(l *table.Layout, row rowops.Row, columns []int) (rowops.Row, error) {
	values, err := rowops.Decode(l, row.Key, row.Data)
	if err != nil {
		return row, err
	}
	for _, i := range columns {
		values[i] = l.Columns[i].Backfilled()
	}
	first := rowops.Row{Key: row.Key, Data: l.Recode(row.Data, values)}
	if slices.ContainsFunc(columns, l.InKey) {
		first.Key, err = l.AppendKey(nil, values)
		first.Data = table.WithID(first.Key, first.Data, table.IDOf(row.Key, row.Data))
	}
	return first, err
}

// cameAfterDefault reports whether a side gave a column its present default before it had the rows of a birth.
func (s *step) cameAfterDefault(side Side, l *table.Layout, column *table.Column, birth table.Birth) (bool, error) {
	commits, err := s.commitsOf(side, history.Reshaping())
	if err == nil {
		commits, err = s.graph.WorkIn(commits)
	}
	if len(s.bases) == 0 || birth == 0 || err != nil {
		return false, err
	}
	bearing, err := s.commitsOf(side, history.Bearing(birth))
	if err != nil {
		return false, err
	}
	isAsNow := func(c table.Column) bool { return c.ID == column.ID && bytes.Equal(c.Fill, column.Fill) }
	for _, c := range commits {
		catalog, err := s.graph.Catalog(c)
		if err != nil {
			return false, err
		}
		if then := history.RefTo(l).In(catalog); then == nil || !slices.ContainsFunc(then.Columns, isAsNow) {
			continue
		}
		unheard, err := s.graph.Ancestry(c).MissingOf(history.Bearing(birth), slices.Concat(s.bases, bearing)...)
		if err != nil {
			return false, err
		}
		if bore, err := s.graph.Bore(unheard, birth); bore || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// deletedAmong returns those of some rows that a side's commits have deleted, unless a revert or a restore put them back
// at once. A row that was away while others were written may have missed a correction.
func (s *step) deletedAmong(ctx context.Context, side Side, l *table.Layout, rows map[table.RowID]bool) (map[table.RowID]bool, error) {
	commits, err := s.workOn(side, l)
	if err != nil {
		return nil, err
	}
	deleted := map[table.RowID]bool{}
	for n, c := range commits {
		if len(c.Parents) != 1 || !c.MayDelete() {
			continue
		}
		gone := map[table.RowID]bool{}
		err := s.eachChange(ctx, c, l, func(change table.RowChange) {
			if change.New == nil && rows[change.ID()] {
				gone[change.ID()] = true
			}
		})
		goesBack := false
		if len(gone) > 0 && err == nil {
			goesBack, err = s.goesBackAtOnce(c, commits[:n], commits[n+1:])
		}
		if goesBack && err == nil {
			err = s.eachChange(ctx, commits[n+1], l, func(change table.RowChange) { delete(gone, change.ID()) })
		}
		if err != nil {
			return nil, err
		}
		maps.Copy(deleted, gone)
	}
	return deleted, nil
}

// workOn returns the commits of a side in which somebody may have written to a table, each after its parents.
func (s *step) workOn(side Side, l *table.Layout) (work []*history.Commit, _ error) {
	commits, err := s.commitsOf(side, history.Editing(history.RefTo(l)))
	if err == nil {
		commits, err = s.graph.WorkIn(commits)
	}
	if err != nil {
		return nil, err
	}
	for _, c := range commits {
		edits, err := s.graph.MayEdit(c, history.RefTo(l))
		if err != nil {
			return nil, err
		}
		if edits && (len(c.Parents) == 1 || c.MayBeEditedMerge()) {
			work = append(work, c)
		}
	}
	return work, nil
}

// goesBackAtOnce reports whether the first commit after c is a revert or a restore, and none was made beside those two.
func (s *step) goesBackAtOnce(c *history.Commit, before, after []*history.Commit) (bool, error) {
	if len(after) == 0 || len(after[0].Parents) != 1 || !after[0].Fields.WentBack() {
		return false, nil
	}
	known := s.graph.Ancestry(c)
	for _, earlier := range before {
		if isKnown, err := known.Contains(earlier); !isKnown || err != nil {
			return false, err
		}
	}
	for _, later := range after[1:] {
		if knows, err := s.graph.IsAncestor(after[0], later); !knows || err != nil {
			return false, err
		}
	}
	return true, nil
}
