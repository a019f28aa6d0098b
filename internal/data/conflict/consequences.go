package conflict

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A decision can reach rows that its conflict row doesn't name, and a conflict row names one author for each side. So the
// commit that ends a merge also notes its consequences: for everyone who wrote a row since the bases, what became of it.
// They are found by comparing the tables as the merge opened with those that are committed, whatever changed them.

// Notes returns what the commit of these tables, which ends the merge, keeps as its Resolutions: see record.Resolutions
// and Decisions.
func (o *Open) Notes(ctx context.Context, final table.Snapshot) (chunk.Hash, error) {
	notes := o.log.Clone()
	if o.Reaching && len(o.Parents) > 1 {
		f := &consequenceFinder{Open: o, notes: notes, final: final, decided: map[string]bool{}, kept: map[string][][]byte{}, tables: map[*table.Layout]*tableOutcome{}}
		f.inDoubt = map[string]bool{}
		f.oursKept = map[string]bool{}
		f.untangled = map[rowName][]rowops.Row{}
		f.committed = o.viewOf(final)
		if err := f.find(ctx); err != nil {
			return chunk.Hash{}, err
		}
	}
	flushed, err := notes.Flush(ctx)
	return flushed.Root(), err
}

type consequenceFinder struct {
	*Open
	notes *tree.Editor
	final table.Snapshot
	// committed is the merge with those tables as its working set.
	committed *Open
	// decided holds the places of the rows that had a conflict, and decidedKeys their keys.
	decided     map[string]bool
	decidedKeys [][]byte
	// inDoubt holds those of the rows that had one over more than a cell. Only there can an answer have overruled a deletion.
	inDoubt map[string]bool
	// oursKept says, by the place of each conflict, whether all that ours had is in the result.
	oursKept map[string]bool
	// kept has all the keys of each row that a decision kept under one of several, by the place of each.
	kept map[string][][]byte
	// untangled has the rows that are committed under the keys of a settled tangle.
	untangled map[rowName][]rowops.Row
	// tables are by their layouts as the merge opened.
	tables map[*table.Layout]*tableOutcome
}

// A tableOutcome is a table as the merge opened, and as it is committed.
type tableOutcome struct {
	table.Table
	final rowFinder
	// went and came lead from the old key of each row that has moved to its new one, and back.
	went, came map[string][]byte
	// changed holds the keys of the rows that differ. It is nil if any may.
	changed map[string]bool
}

// find notes what became of each edit since the bases.
func (f *consequenceFinder) find(ctx context.Context) error {
	if err := f.reviseResults(ctx); err != nil {
		return err
	}
	commits, err := f.workSinceBases()
	if err != nil {
		return err
	}
	opened := rowops.NewConverters(f.opened.Catalog)
	for _, c := range commits {
		delta, err := f.graph.OwnDelta(ctx, c)
		if err != nil {
			return err
		}
		for _, t := range delta.Tables {
			if to := opened.From(t.To); to != nil {
				if err := f.readEdits(c, to, t.Rows); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// reviseResults gives each resolution about one cell the value that the cell has in the end.
func (f *consequenceFinder) reviseResults(ctx context.Context) error {
	log := f.notes.Cursor()
	for log.Next() {
		r, ok := record.DecodeResolution(bytes.Clone(log.Key()), bytes.Clone(log.Value()))
		if !ok || r.Get("row_key").IsNull() {
			continue
		}
		f.decided[string(r.RowPlace())] = true
		if rowops.TextOf(r.Get("kind")) != record.Cell.String() {
			f.inDoubt[string(r.RowPlace())] = true
		}
		f.noteIfKept(r)
		if err := f.noteIfUntangled(r); err != nil {
			return err
		}
		f.decidedKeys = append(f.decidedKeys, r.RowPlace()[len(record.RowPlace(rowops.TextOf(r.Get("table_name")), []byte{})):])
		result, err := f.finalCell(ctx, r)
		if err == nil && !result.Equal(r.Values[record.ResultColumn]) {
			r.Values[record.ResultColumn] = result
			r.Amended = true
			err = f.notes.Put(log.Key(), r.Encode())
		}
		if err != nil {
			return err
		}
		soFar, known := f.oursKept[string(r.Place)]
		f.oursKept[string(r.Place)] = (soFar || !known) && keepsOurs(rowops.TextOf(r.Get("take")))
	}
	return log.Err()
}

// keepsOurs reports whether an answer leaves in a count all that was added to ours.
func keepsOurs(take string) bool { return take == Ours.String() || take == TakeAdd }

// finalCell returns what the cell of a resolution is committed with, which is NULL if its row has been deleted. Where
// there is no such cell for another reason, it returns the result as it was logged.
func (f *consequenceFinder) finalCell(ctx context.Context, r record.Resolution) (value.Value, error) {
	logged := r.Values[record.ResultColumn]
	t, err := f.final.Table(rowops.TextOf(r.Get("table_name")))
	if err != nil || r.Get("column_name").IsNull() {
		return logged, nil
	}
	key := r.RowPlace()[len(record.RowPlace(t.Name, []byte{})):]
	cells, _, errCells := t.Rows.Get(key)
	row, err := rowops.Decode(t.Layout, key, cells)
	if err := errors.Join(errCells, err); err != nil {
		return logged, err
	}
	if i := t.Position(rowops.TextOf(r.Get("column_name"))); i >= 0 && row != nil {
		return row[i], nil
	}
	if row != nil || rowops.TextOf(r.Get("kind")) != record.Cell.String() {
		return logged, nil
	}
	if gone, err := f.hasDeleted(ctx, t.Layout, key); !gone {
		return logged, err
	}
	return value.Value{}, nil
}

// hasDeleted reports whether our row with a key is committed under no key at all.
func (f *consequenceFinder) hasDeleted(ctx context.Context, l *table.Layout, key []byte) (bool, error) {
	ours, err := f.reader(ctx, f.Ours)
	if err != nil || l.NewRow().Reset(key, nil) != nil { // the table may have had another key since
		return false, err
	}
	then, err := ours.row(l, key)
	if then.Data == nil || err != nil {
		return false, err
	}
	now, err := f.committed.rowNow(ctx, ours, l, then)
	return now.Data == nil && err == nil, err
}

func (f *consequenceFinder) noteIfKept(r record.Resolution) {
	if len(r.Keys) < 2 || rowops.TextOf(r.Get("kind")) != record.Delete.String() || r.Get("result").IsNull() || keptBoth(r) {
		return
	}
	for _, key := range r.Keys {
		f.kept[string(record.RowPlace(rowops.TextOf(r.Get("table_name")), key))] = r.Keys
	}
}

func (f *consequenceFinder) noteIfUntangled(r record.Resolution) error {
	at := f.final.Catalog.Position(rowops.TextOf(r.Get("table_name")))
	for i := 0; i < len(r.Keys) && at >= 0 && r.IsOverTangle(); i++ {
		t := f.final.At(at)
		cells, found, err := t.Rows.Get(r.Keys[i])
		if err != nil {
			return err
		}
		if found {
			row := rowops.Row{Key: r.Keys[i], Data: bytes.Clone(cells)}
			name := rowName{t.ID, row.ID().First}
			f.untangled[name] = append(f.untangled[name], row)
		}
	}
	return nil
}

// workSinceBases returns the ordinary commits that ours and some source don't share, oldest first. It may leave out those
// that edit no row which was decided or changed.
func (f *consequenceFinder) workSinceBases() ([]*history.Commit, error) {
	parents, err := f.graph.LoadAll(f.Parents)
	if err != nil {
		return nil, err
	}
	common, err := f.graph.Common(slices.Collect(slices.Chunk(parents, 1))...)
	if err != nil {
		return nil, err
	}
	filter, err := f.reachedRows(common, parents)
	if err != nil {
		return nil, err
	}
	work, err := common.MissingOf(filter, parents...)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(work, func(a, b *history.Commit) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), bytes.Compare(a.Hash[:], b.Hash[:]))
	})
	return slices.DeleteFunc(work, func(c *history.Commit) bool { return len(c.Parents) > 1 }), nil
}

// reachedRows returns a filter for the commits that edit a row which was decided, or has changed since the merge opened.
func (f *consequenceFinder) reachedRows(common *history.Ancestry, parents []*history.Commit) (history.Filter, error) {
	keys := slices.Clip(f.decidedKeys)
	var tables []history.TableRef
	for _, l := range f.opened.Catalog.Tables {
		t, err := f.outcome(l)
		if err != nil {
			return nil, err
		}
		if t.changed == nil {
			tables = append(tables, history.RefTo(l))
		}
		for key := range t.changed {
			keys = append(keys, []byte(key))
		}
	}
	filter, err := common.EditingRowsSince(keys, parents...)
	return filter.Or(history.Editing(tables...)), err
}

// outcome compares one table as the merge opened with that table as it is committed, once.
func (f *consequenceFinder) outcome(l *table.Layout) (*tableOutcome, error) {
	const mostListed = 1 << 20
	if t := f.tables[l]; t != nil {
		return t, nil
	}
	at := f.opened.Catalog.Position(l.Name)
	t := &tableOutcome{Table: f.opened.At(at)}
	t.final = newRowFinder(l, f.final, table.MatchTables(f.final.Catalog, f.opened.Catalog)[at])
	f.tables[l] = t
	if err := t.findMoves(); err != nil || t.final.there == nil || !t.final.there.SameRows() {
		return t, err
	}
	changed := map[string]bool{}
	for c, err := range tree.Diff(t.Rows, t.final.rows) {
		if err != nil || len(changed) == mostListed {
			return t, err
		}
		changed[string(c.Key)] = true
	}
	t.changed = changed
	return t, nil
}

func (t *tableOutcome) findMoves() error {
	if t.final.there == nil || !t.final.there.SameKeys() {
		return nil
	}
	t.went, t.came = map[string][]byte{}, map[string][]byte{}
	for c, err := range table.DiffByID(tree.Diff(t.Rows, t.final.rows)) {
		if err != nil {
			return err
		}
		if c.Moved() {
			t.went[string(c.OldKey)] = c.NewKey
			t.came[string(c.NewKey)] = c.OldKey
		}
	}
	return nil
}

// readEdits notes what became of one commit's edits to a table.
func (f *consequenceFinder) readEdits(c *history.Commit, to *table.Converter, edits tree.Changes) error {
	t, err := f.outcome(to.To)
	if err != nil {
		return err
	}
	before, err := cellsBeforeMoves(c, to, edits)
	if err != nil {
		return err
	}
	for edit, err := range rowops.ConvertChanges(to, edits) {
		if errors.Is(err, table.ErrRekey) {
			return nil // these rows were never in the merged table
		}
		if err == nil && (t.changed == nil || t.changed[string(edit.Key)] || f.decided[string(record.RowPlace(t.Name, edit.Key))]) {
			if old, moved := before[string(edit.Key)]; moved {
				edit.Old = old
			}
			err = f.readEdit(c.Author, t, edit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// cellsBeforeMoves returns, by their new keys, the old cells of the rows that a commit moved. It did not write those.
func cellsBeforeMoves(c *history.Commit, to *table.Converter, edits tree.Changes) (map[string][]byte, error) {
	before := map[string][]byte{}
	if !c.MovesRows() {
		return before, nil
	}
	for change, err := range table.DiffByID(rowops.Fitting(rowops.ConvertChanges(to, edits))) {
		if err != nil {
			return nil, err
		}
		if change.Moved() {
			before[string(change.NewKey)] = bytes.Clone(change.Old)
		}
	}
	return before, nil
}

// readEdit notes what became of one row that an author edited.
func (f *consequenceFinder) readEdit(author string, t *tableOutcome, edit tree.Change) error {
	opened, final, moved, err := f.versionsOf(t, edit)
	if err != nil {
		return err
	}
	c := &record.Conflict{Kind: record.Delete, Table: t.Layout, Key: edit.Key, Column: -1}
	place := record.RowPlace(t.Name, edit.Key)
	switch {
	case final == nil && edit.New != nil && (opened != nil || f.decided[string(place)]):
		return f.note(c, author, Deleted, value.Value{}, value.Value{})
	case final != nil && !moved && (opened == nil || f.inDoubt[string(place)] && edit.New == nil):
		return f.note(c, author, Revived, value.Value{}, value.Value{})
	}
	if err := f.notes.Delete(consequenceKey(c, author)); err != nil { // an earlier edit of theirs may have left one
		return err
	}
	opened, err = t.cellsAsOpened(edit, opened, final)
	if opened == nil || final == nil || edit.New == nil {
		return err
	}
	return f.readCells(author, t, edit, opened, final)
}

// cellsAsOpened returns opened, or for an edited row to which an answer has given its old key again, its cells under the other.
func (t *tableOutcome) cellsAsOpened(edit tree.Change, opened, final []byte) ([]byte, error) {
	from := t.came[string(edit.Key)]
	if opened != nil || from == nil || !table.SameID(edit.New, final) {
		return opened, nil
	}
	cells, _, err := t.Rows.Get(from)
	return cells, err
}

// versionsOf is that of the table, but also finds a row that an answer kept under another key, which makes no move to follow.
func (f *consequenceFinder) versionsOf(t *tableOutcome, edit tree.Change) (opened, final []byte, moved bool, err error) {
	opened, final, moved, err = t.versionsOf(edit)
	keys := f.kept[string(record.RowPlace(t.Name, edit.Key))]
	id := table.IDOf(edit.Key, edit.New)
	for _, row := range f.untangled[rowName{t.ID, id.First}] {
		if final != nil || edit.New == nil || !row.Is(id) || t.final.back == nil {
			continue
		}
		if own, misfit := rowops.ConvertRow(t.final.back, row); misfit == nil {
			keys = [][]byte{own.Key}
		}
	}
	for i := 0; i < len(keys) && final == nil && err == nil; i++ {
		if t.NewRow().Reset(keys[i], nil) == nil { // an answer may have given the table another key
			_, final, _, err = t.versionsOf(tree.Change{Key: keys[i], New: edit.New})
		}
	}
	return opened, final, moved || keys != nil, err
}

// versionsOf returns the cells of an edited row as the merge opened, and as it is committed. Nil is no row.
// moved says that it has got another key meanwhile, or else that the row which is committed under its key has.
func (t *tableOutcome) versionsOf(edit tree.Change) (opened, final []byte, moved bool, err error) {
	opened, _, err = t.Rows.Get(edit.Key)
	if err != nil {
		return nil, nil, false, err
	}
	// A new key may have columns that were cells, so the row is sought by the latest cells that are known.
	sought := rowops.Row{Key: edit.Key, Data: edit.Old}
	if opened != nil {
		sought.Data = opened
	} else if edit.New != nil {
		sought.Data = edit.New
	}
	if went := t.went[string(edit.Key)]; went != nil {
		sought = sought.Under(went)
		moved = true
	}
	moved = moved || opened == nil && t.came[string(edit.Key)] != nil
	found, err := t.final.find(sought)
	return opened, found.Data, moved, err
}

// readCells notes each value of an edit that stood when the merge opened, and doesn't in the end.
func (f *consequenceFinder) readCells(author string, t *tableOutcome, edit tree.Change, openedCells, finalCells []byte) (err error) {
	l := t.Layout
	decode := func(cells []byte) []value.Value {
		row, failure := rowops.Decode(l, edit.Key, cells)
		err = cmp.Or(err, failure)
		return row
	}
	old := decode(edit.Old)
	own := decode(edit.New)
	opened := decode(openedCells)
	final := decode(finalCells)
	if err != nil {
		return err
	}
	for _, i := range rowops.CellColumns(l) {
		written := old == nil && !own[i].IsNull() || old != nil && !old[i].Equal(own[i])
		c := &record.Conflict{Kind: record.Cell, Table: l, Key: edit.Key, Column: i}
		stood := own[i].Equal(opened[i]) || isCount(c)
		if !written || !stood || opened[i].Equal(final[i]) || isCount(c) && f.oursKept[string(c.Place())] {
			continue
		}
		if err := f.note(c, author, t.fateOfColumn(i), own[i], final[i]); err != nil {
			return err
		}
	}
	return nil
}

// fateOfColumn returns ColumnDropped if the committed table lacks a column, and otherwise nothing.
func (t *tableOutcome) fateOfColumn(i int) Fate {
	if t.final.back.Sources[i] < 0 {
		return ColumnDropped
	}
	return ""
}

func consequenceKey(c *record.Conflict, author string) []byte {
	sum := chunk.Sum([]byte(author))
	return slices.Concat([]byte{record.ConsequenceMark}, c.Place(), sum[:record.SerialSize])
}

// note stores a consequence in the shape of a resolution, with the author's as their side and the row's fate as take.
func (f *consequenceFinder) note(c *record.Conflict, author string, fate Fate, own, result value.Value) error {
	c.Authors[Theirs] = author
	row, err := f.show(c)
	if err != nil {
		return err
	}
	r := record.Resolution{Values: append(row.Values, value.Text(string(fate)), result), Keys: c.Keys()}
	r.Values[record.SourceColumn] = value.Value{}
	r.Values[record.TheirsColumn] = own
	return f.notes.Put(consequenceKey(c, author), r.Encode())
}
