package merge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A row may be changed on its way to an archive, so that no commit has it as it was copied. Its copy is then among the
// archive's new rows that resemble no row of the original. Those are reason to ask, and no answer changes them.

// mostAltered is how many of them a tangle shows.
const mostAltered = 8

// findAlteredCopies fills in the copies of the deleted rows that are still sought: those that share its rarest value.
func (r *rowMerger) findAlteredCopies(
	ctx context.Context, archive *tablePlan, mover Side, work *archiving, searches []search, sought [][]pastRow, copies []rowCopies,
) error {
	isDeleted := func(versions []pastRow) bool { return len(versions) > 0 && versions[len(versions)-1].isDeleted }
	if !slices.ContainsFunc(sought, isDeleted) {
		return nil
	}
	originals, err := r.definitions().MergedRows(ctx, r.plan.Table, mover)
	if err != nil {
		return err
	}
	if !searches[0].covers(r.plan.Layout) && !originals.Root().IsZero() && work.holdsTotalsOf(r.plan.Sides[Base].ID) {
		return nil
	}
	altered, err := r.alteredRows(ctx, archive, mover, work, searches, originals)
	if err != nil {
		return err
	}
	positions := positionsIn(archive.Layout, r.plan.Layout)
	for _, i := range searches[0].columns {
		byValue, err := work.byValueIn(positions[i], altered)
		if err != nil {
			return err
		}
		for n, versions := range sought {
			text, commit, err := r.lastAmong(byValue, versions, []int{i})
			if err != nil {
				return err
			}
			if commit != nil && isDeleted(versions) {
				copies[n].narrowTo(byValue[text])
			}
		}
	}
	work.judgeAltered(copies, sought, searches[0].isExact)
	return nil
}

// byValueIn groups some of the archive's rows by one column.
func (a *archiving) byValueIn(column int, rows []rowops.Row) (map[string][]rowops.Row, error) {
	byValue := map[string][]rowops.Row{}
	for _, row := range rows {
		text, err := textOf(a.layout, row, []int{column})
		if err != nil {
			return nil, err
		}
		byValue[text] = append(byValue[text], row)
	}
	return byValue, nil
}

// judgeAltered notes which of those copies may be moves.
func (a *archiving) judgeAltered(copies []rowCopies, sought [][]pastRow, hasAllColumns bool) {
	for n, versions := range sought {
		if len(versions) > 0 {
			c := &copies[n]
			c.hasAllColumns = hasAllColumns
			c.isAtOnce = a.madeAtOnce(c.rows, versions)
			c.isMove = c.isAtOnce || hasAllColumns
		}
	}
}

// holdsTotalsOf reports whether an archive that lacks columns holds totals or the like, of a table that still has rows. It has
// then got more rows than that has lost, all from commits that read no other table and deleted nothing from that one.
func (a *archiving) holdsTotalsOf(original table.ID) bool {
	lost := 0
	deleters := map[*history.Commit]bool{}
	for _, versions := range a.changed {
		for _, version := range versions {
			if version.isDeleted {
				lost++
				deleters[version.commit] = true
			}
		}
	}
	readsAnother := func(f history.Field) bool {
		return f.Tag == history.TagReadFrom && f.Table == a.id && table.ID(f.Bytes) != original
	}
	for _, made := range a.inserted {
		if deleters[made.commit] || slices.ContainsFunc(made.commit.Fields, readsAnother) {
			return false
		}
	}
	return lost < len(a.inserted)
}

// narrowTo takes some rows for the possible copies, if they are the first or fewer.
func (c *rowCopies) narrowTo(rows []rowops.Row) {
	if c.rows == nil || len(rows) < len(c.rows) {
		c.rows = rows[:min(len(rows), mostAltered)]
	}
}

// alteredRows returns the copied rows that no search finds for any row which the mover has or had, in the order of their keys.
func (r *rowMerger) alteredRows(
	ctx context.Context, archive *tablePlan, mover Side, work *archiving, searches []search, originals tree.Tree,
) ([]rowops.Row, error) {
	left := maps.Clone(work.inserted)
	for _, s := range searches {
		copies, err := r.newRowsBy(ctx, archive, mover, s.columns)
		explain := func(original rowops.Row) {
			text, errText := textOf(r.plan.Layout, original, s.columns)
			for _, row := range copies[text] {
				delete(left, string(row.Key))
			}
			delete(copies, text)
			err = cmp.Or(err, errText)
		}
		for _, versions := range work.changed {
			for _, version := range versions {
				explain(version.Row)
			}
		}
		cursor := originals.Cursor()
		for len(left) > 0 && cursor.Next() {
			explain(rowops.Row{Key: cursor.Key(), Data: cursor.Value()})
		}
		if err := cmp.Or(err, cursor.Err()); err != nil {
			return nil, err
		}
	}
	return r.rowsUnder(ctx, archive, mover, slices.Sorted(maps.Keys(left)))
}

// rowsUnder returns those of a side's rows that have some keys.
func (s *step) rowsUnder(ctx context.Context, p *tablePlan, side Side, keys []string) (rows []rowops.Row, _ error) {
	all, err := s.definitions().MergedRows(ctx, p.Table, side)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		cells, found, err := all.Get([]byte(key))
		if err != nil {
			return nil, err
		}
		if found {
			rows = append(rows, cloneRow([]byte(key), cells))
		}
	}
	return rows, nil
}
