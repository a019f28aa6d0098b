package conflict

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A row that is kept against a deletion is the merge of the keeper's row with the one that was deleted. Its conflict row
// shows that. A cell that both changed keeps the keeper's value there, and gets a conflict row of its own once the row is back.

// A keptRow is such a merge.
type keptRow struct {
	rowops.Row
	table  *table.Layout
	values []value.Value
	// clashes has the cells that both changed, by their columns. They have no key yet.
	clashes map[int]*record.Conflict
	// merged has, by column, the deletions whose cells are in each side of it.
	merged map[int][3][]ending
	// unshown are the cells that clash with both sides of such a clash.
	unshown []unshownCell
	// otherKey is one that the deleter gave the row, and that a rule or another row keeps it from getting.
	otherKey []byte
}

// withDeletedWork merges the keeper's row with what some deletions removed. With mayMove, that includes a corrected key,
// and any other value by which children refer to it.
func (r *rescue) withDeletedWork(ctx context.Context, l *table.Layout, row rowops.Row, endings []ending, mayMove bool) (keptRow, error) {
	values, err := rowops.Decode(l, row.Key, row.Data)
	kept := keptRow{Row: row, table: l, values: slices.Clone(values), clashes: map[int]*record.Conflict{}, merged: map[int][3][]ending{}}
	if err == nil {
		err = r.fillUnheardColumns(ctx, &kept, endings)
	}
	if err == nil {
		endings, err = r.withEchoes(ctx, l, row, endings)
	}
	for n := 0; n < len(endings) && err == nil; n++ {
		err = r.mergeEnding(ctx, &kept, endings[:n+1])
	}
	if err != nil || len(endings) == 0 {
		return kept, err
	}
	if !mayMove {
		r.leaveTargets(&kept, values)
	}
	kept.Data = l.Recode(kept.Data, kept.values)
	if !mayMove || l.Keyless() {
		return kept, nil
	}
	key, err := l.AppendKey(nil, kept.values)
	if err != nil || bytes.Equal(key, row.Key) {
		return kept, err
	}
	other, err := r.rowAt(l, key)
	if other.Data == nil || other.Is(row.ID()) {
		kept.Row = kept.Under(key)
	} else if r.refusal != nil { // otherwise a conflict row has shown the key
		kept.otherKey = key
	}
	return kept, err
}

// fillUnheardColumns gives theirs' row the cells that it last shared with a deletion, in the columns that theirs has dropped since.
// An earlier answer has kept those against their drop, and theirs has written nothing there.
func (r *rescue) fillUnheardColumns(ctx context.Context, kept *keptRow, endings []ending) error {
	if r.deleter != Ours || len(endings) == 0 {
		return nil
	}
	l := kept.table
	keeper, err := r.reader(ctx, r.Sources[r.past.source].Theirs)
	if err != nil {
		return err
	}
	lacking := slices.DeleteFunc(rowops.CellColumns(l), func(i int) bool {
		return keeper.column(l, i) != nil || endings[0].before.column(l, i) == nil || r.refers(l, i)
	})
	if len(lacking) == 0 {
		return nil
	}
	met, err := r.meet(ctx, l, kept.Row, endings[0])
	if err != nil {
		return err
	}
	shared, err := r.rowThen(ctx, met.base, l, kept.Row)
	for n := 0; n < len(lacking) && shared.Data != nil && err == nil; n++ {
		if i := lacking[n]; met.base.column(l, i) != nil {
			kept.values[i], err = met.base.cell(l, shared.Key, i)
		}
	}
	return err
}

// leaveTargets gives a kept row the keeper's values again in the columns that children refer to.
func (r *rescue) leaveTargets(kept *keptRow, keepers []value.Value) {
	for _, link := range r.editor.Catalog().Links() {
		if link.Broken != nil || link.Target.ID != kept.table.ID {
			continue
		}
		for _, i := range link.TargetColumns {
			kept.values[i] = keepers[i]
			delete(kept.clashes, i)
		}
	}
}

// mergeEnding merges in the row that the last of some deletions removed.
func (r *rescue) mergeEnding(ctx context.Context, kept *keptRow, endings []ending) error {
	last := endings[len(endings)-1]
	l, before := kept.table, last.before
	met, err := r.meet(ctx, l, kept.Row, endings...)
	if err != nil {
		return err
	}
	var rows [3]rowops.Row
	var errBase error
	rows[r.deleter.Other()] = rowops.Row{Key: kept.Key, Data: l.Recode(kept.Data, kept.values)}
	rows[Base], errBase = r.rowInPresentTerms(ctx, met.base, l, kept.Row)
	rows[r.deleter], err = r.rowSpelledLike(ctx, before, l, kept.Row, rows[Base])
	if err := errors.Join(errBase, err); err != nil || rows[r.deleter].Data == nil || rows[r.deleter].Equal(rows[Base]) {
		return err
	}
	if removed := rows[r.deleter].ID(); rows[Base].Data != nil && rows[Base].ID() == kept.ID() && kept.ID().IsPartOf(removed) {
		kept.Data = table.WithID(kept.Key, kept.Data, rowops.JoinIDs(kept.ID(), removed)) // it has become one with a twin
	}
	cell := counts.Cell{Table: l, Moved: !bytes.Equal(rows[Ours].Key, rows[Theirs].Key)}
	if rows[Base].Data == nil {
		other, err := r.rowThen(ctx, r.sides[r.deleter.Other()], l, kept.Row)
		if isOnlyVersion := other.Data == nil && table.SameCells(rows[Ours].Data, rows[Theirs].Data); isOnlyVersion || err != nil {
			return err
		}
		rows[Base] = rowops.Row{Key: kept.Key, Data: table.WithID(kept.Key, rowops.UnknownRow(l), kept.ID())}
	}
	for side, row := range rows {
		cell.Rows[side] = l.NewRow()
		if err := cell.Rows[side].Reset(row.Key, row.Data); err != nil {
			return err
		}
	}
	return r.mergeCells(ctx, kept, last, met, cell)
}

// mergeCells is mergeCell for each column that an ending bears on.
func (r *rescue) mergeCells(ctx context.Context, kept *keptRow, last ending, met meeting, cell counts.Cell) error {
	l, before := kept.table, last.before
	undone, errUndone := r.undoneValues(ctx, l, kept.Row)
	guarded, err := r.guardedColumns(ctx, last, l, kept.Row)
	if err := errors.Join(errUndone, err); err != nil {
		return err
	}
	for i := range l.Columns {
		if before.column(l, i) == nil || undone != nil && undone[i].Equal(cell.Rows[r.deleter].Column(i)) {
			continue
		}
		if last.orphaned && r.refers(l, i) {
			continue
		}
		cell.Column = i
		clash := kept.clashes[i]
		if clash != nil && clash.Adding != record.NoCount {
			err = r.joinClash(ctx, kept, last, cell, guarded)
		} else {
			err = r.mergeCell(ctx, kept, met, cell, guarded)
			r.noteMerged(kept, last, cell, clash)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// undoneValues returns the values from which a revert or a file has changed a row. Those are no news to the keeper. For a
// merge of commits it returns nil.
func (r *rescue) undoneValues(ctx context.Context, l *table.Layout, row rowops.Row) ([]value.Value, error) {
	if len(r.Parents) > 0 {
		return nil, nil
	}
	base, err := r.rowInPresentTerms(ctx, r.sides[Base], l, row)
	if err != nil {
		return nil, err
	}
	return rowops.Decode(l, base.Key, base.Data)
}

// rowInPresentTerms returns a version's row with the references that its parents have by now, as far as they can be told.
func (r *rescue) rowInPresentTerms(ctx context.Context, from *versionReader, l *table.Layout, sought rowops.Row) (rowops.Row, error) {
	return r.rowSpelledLike(ctx, from, l, sought, rowops.Row{})
}

// rowSpelledLike is that too. A reference which it changes is spelled as in another row, if that names the same parent.
func (r *rescue) rowSpelledLike(ctx context.Context, from *versionReader, l *table.Layout, sought, like rowops.Row) (rowops.Row, error) {
	row, err := r.rowThen(ctx, from, l, sought)
	if row.Data == nil || err != nil {
		return row, err
	}
	own, errOwn := rowops.Decode(l, sought.Key, sought.Data)
	spelled, err := rowops.Decode(l, like.Key, like.Data)
	if err := errors.Join(errOwn, err); err != nil {
		return row, err
	}
	return r.redirected(l, row, func(to reference) ([]value.Value, error) {
		now, err := r.parentNow(ctx, from, to)
		if errors.Is(err, errInTheWay) { // its values would name another parent
			return rowops.Pick(own, to.link.ChildColumns), nil
		}
		if now != nil && spelled != nil && to.link.AsParent(now) == to.link.AsParent(rowops.Pick(spelled, to.link.ChildColumns)) {
			now = rowops.Pick(spelled, to.link.ChildColumns)
		}
		return now, err
	})
}

// mergeCell decides one cell of a kept row. The key changes as one value, and so does a reference of several columns.
// The deleter's edit of a guarded column clashes.
func (r *rescue) mergeCell(ctx context.Context, kept *keptRow, met meeting, cell counts.Cell, guarded []int) error {
	l, i := cell.Table, cell.Column
	clash := &record.Conflict{Kind: record.Cell, Table: l, Column: i}
	together, subject := r.changingWith(l, i)
	clash.Subject = subject
	differ := func(a, b Side) bool {
		return slices.ContainsFunc(together, func(n int) bool { return !bytes.Equal(cell.Rows[a].Raw(n), cell.Rows[b].Raw(n)) })
	}
	for side, row := range cell.Rows {
		cell.Values[side] = row.Column(i)
		clash.Sides[side].Data = row.Raw(i)
	}
	cell.Counter = l.Columns[i].Type.Kind == value.KindCounter
	_, misfit := l.Columns[i].Type.Coerce(cell.Values[r.deleter])
	switch {
	case !differ(Base, r.deleter):
	case misfit != nil && !table.NeedsFit(cell.Values[r.deleter], l.Columns[i].Type):
		kept.clashes[i] = clash
	case seq.Overlap(guarded, together) && (cell.Counter || differ(Ours, Theirs)):
		kept.clashes[i] = clash
		if l.InKey(i) {
			kept.otherKey = bytes.Clone(cell.Rows[r.deleter].Key())
		}
	case !differ(Base, r.deleter.Other()):
		kept.values[i] = cell.Values[r.deleter]
	case l.InKey(i): // the conflict row has shown the keeper's
	case len(together) > 1 && differ(Ours, Theirs):
		kept.clashes[i] = clash
	default:
		outcome, err := met.cells.Merge(ctx, cell)
		clash.Adding = outcome.Adding
		if outcome.Clashes {
			kept.clashes[i] = clash
		} else {
			kept.values[i] = outcome.Value
		}
		return err
	}
	return nil
}

// changingWith returns the columns that change as one value with column i, and the subject of a conflict over them.
func (r *rescue) changingWith(l *table.Layout, i int) (together []int, subject string) {
	together = []int{i}
	for _, link := range r.editor.Catalog().Links() {
		if link.Child.ID == l.ID && len(link.ChildColumns) > 1 && slices.Contains(link.ChildColumns, i) {
			together = link.ChildColumns
			subject = record.ReferenceSubject(link)
		}
	}
	if l.InKey(i) {
		together = l.KeyColumns
	}
	return together, subject
}

// restoreWork gives a row of the working set what its deletions removed. It returns the row as it then is, and what that has placed.
func (r *rescue) restoreWork(ctx context.Context, p *placement, keepers rowops.Row, endings []ending) (rowops.Row, []*placement, error) {
	l := r.currentTable(p.table)
	now, errNow := r.rowAt(l, p.Now.Key)
	keepers, err := r.rowInPresentTerms(ctx, r.sides[r.keeper], l, keepers)
	if err := errors.Join(errNow, err); err != nil || !now.Is(p.Now.ID()) {
		return p.Now, nil, err
	}
	keepers = firstOf(keepers, now)
	kept, errKept := r.withDeletedWork(ctx, l, keepers.Under(now.Key), endings, p.restores == cellsAndKey)
	values, errValues := rowops.Decode(l, now.Key, now.Data)
	asKeeper, err := rowops.Decode(l, keepers.Key, keepers.Data)
	if err := errors.Join(errKept, errValues, err); err != nil {
		return now, nil, err
	}
	if asks, err := r.askAboutKey(kept, now); asks || err != nil {
		return now, nil, err
	}
	for _, i := range rowops.CellColumns(l) {
		clash := kept.clashes[i]
		switch {
		case clash == nil && (kept.values[i].Equal(asKeeper[i]) || kept.values[i].Equal(values[i])):
		case clash == nil && values[i].Equal(asKeeper[i]):
			values[i] = kept.values[i]
		default:
			if values[i], err = r.askAbout(ctx, kept, i, asKeeper[i], values[i]); err != nil {
				return now, nil, err
			}
		}
	}
	restored := rowops.Row{Key: now.Key, Data: l.Recode(now.Data, values)}.Under(kept.Key)
	restored = p.withBirthsOf(restored, kept.ID())
	if restored.Equal(now) {
		return now, nil, nil
	}
	r.rescued = true
	placed, err := r.placeAlone(ctx, []*placement{{table: l, Change: rowops.Change{Was: now, Now: restored}}}, typesFrom(nil))
	return restored, placed, err
}

// withBirthsOf returns a placed row with those of a kept one that it lacks, unless it was parted from them.
func (p *placement) withBirthsOf(row rowops.Row, kept table.RowID) rowops.Row {
	if !p.parted && row.ID().IsPartOf(kept) {
		row.Data = table.WithID(row.Key, row.Data, rowops.JoinIDs(row.ID(), kept))
	}
	return row
}

// askAbout gives cell i of a kept row a conflict row, unless it has had one, and returns what the cell holds meanwhile.
// The keeper has changed it too, or it was edited by hand in this merge.
func (r *rescue) askAbout(ctx context.Context, kept keptRow, i int, keepers, stands value.Value) (value.Value, error) {
	if asked, err := r.isAskedAbout(kept.table, kept.Key, i); asked || err != nil {
		return stands, err
	}
	c := kept.clashes[i]
	if c == nil {
		c = &record.Conflict{Kind: record.Cell, Table: kept.table, Column: i}
		c.Sides[Base].Data = rowops.EncodeCell(keepers)
		c.Sides[r.deleter].Data = rowops.EncodeCell(kept.values[i])
	}
	c.Sides[r.deleter.Other()].Data = rowops.EncodeCell(stands)
	if stands.Equal(keepers) {
		c.Sides[r.deleter.Other()].Data = rowops.EncodeCell(kept.values[i])
	}
	c.Key = kept.Key
	c.Mark = table.WithID(nil, []byte{}, kept.ID()) // another row may have had the key when the merge opened
	c.Revision = 1
	c.Authors[r.deleter.Other()] = r.answering.Authors[r.deleter.Other()]
	if removers := kept.merged[i][r.deleter]; len(removers) > 0 {
		writer, err := r.writerIn(ctx, removers[len(removers)-1].Before, kept.table, kept.Row, i)
		if err != nil {
			return stands, err
		}
		c.Authors[r.deleter] = writer
	}
	r.rescued = true
	if ours, misfit := kept.table.Columns[i].Type.Coerce(rowops.DecodeCell(c.Sides[Ours].Data)); misfit == nil {
		stands = ours
	}
	return stands, r.conflicts.Add(c)
}

// asKept returns a delete conflict or a tangle with each row that one side has deleted as keeping it would give it.
func (o *Open) asKept(ctx context.Context, c *record.Conflict) (*record.Conflict, error) {
	members := slices.Clone(c.Rows())
	changed := false
	for n, m := range members {
		for _, side := range [...]Side{Ours, Theirs} {
			row, err := o.keptSide(ctx, c, m, side)
			if err != nil {
				return c, err
			}
			changed = changed || !row.Equal(m.Sides[side])
			members[n].Sides[side] = row.Row
		}
	}
	if !changed {
		return c, nil
	}
	kept := *c
	kept.Sides = members[0].Sides
	if c.Kind == record.Tangle {
		tangle, err := record.ForTangle(c.Table, c.Key, members)
		if err != nil {
			return c, err
		}
		kept.Sides = tangle.Sides
		kept.Members = members
	}
	return &kept, nil
}

// keptSide is asKept for one side of one row.
func (o *Open) keptSide(ctx context.Context, c *record.Conflict, m record.Member, side Side) (keptRow, error) {
	row := keptRow{Row: m.Sides[side]}
	if row.Data == nil || m.Sides[Base].Data == nil || m.Sides[side.Other()].Data != nil || !o.hasLayout(m.Table) {
		return row, nil
	}
	r, err := o.newRescue(ctx, c.Source)
	if err != nil {
		return row, err
	}
	r.deleter = side.Other()
	l := o.currentTable(m.Table)
	endings, err := r.deletionsOf(ctx, l, row.Row)
	if len(endings) == 0 || err != nil {
		return row, err
	}
	return r.withDeletedWork(ctx, l, row.Row, endings, c.Kind == record.Delete)
}
