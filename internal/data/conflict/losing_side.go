package conflict

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Nothing of the losing side goes unshown. Comparing the tables before and after an answer (affected_rows.go) misses work
// that the tables never had, values that go with a column, and children whose parent has become another.

// An Overruled is a row whose work an answer overrules, though no conflict row is about it.
type Overruled struct {
	RowName
	// How is the rest of a sentence that starts with the row.
	How string `json:"how"`
}

// takeOverruled returns the rows that answers have overruled since the last call.
func (o *Open) takeOverruled() []Overruled {
	overruled := o.overruled
	o.overruled = nil
	return overruled
}

// noteOverruled enters what an answer is about to do to each side that it doesn't take.
func (o *Open) noteOverruled(ctx context.Context, c *record.Conflict, a Answer) error {
	err := errors.Join(o.noteGuarded(ctx, c, a), o.noteUnshownCells(ctx, c, a))
	for side := Ours; side <= Theirs && err == nil; side++ {
		chosen, isSide := a.side()
		switch {
		case a.takes(side):
		case c.Kind == record.Cell:
			err = o.noteLostCell(ctx, c, a, side)
		case !isSide:
		case c.Kind == record.Tangle:
			err = o.noteUnshownMembers(c, side)
		case c.Aspects&record.OfWhole != 0 && c.Column < 0:
			err = o.noteFamilyWork(ctx, c, side)
		case keeperOfColumn(c) == side && c.Sides[chosen].Data == nil:
			err = o.noteColumnWork(ctx, c)
		}
	}
	return err
}

// noteLostCell is noteOverruled for one side of a cell.
func (o *Open) noteLostCell(ctx context.Context, c *record.Conflict, a Answer, side Side) error {
	if _, isSide := a.side(); c.Sides[Base].Data == nil && (isSide || a.Take == "") {
		return o.noteAdopted(ctx, c, side, a.cell(c))
	}
	if !a.Following {
		return nil
	}
	return o.overrule(c.Table, c.Key, "loses its %s of %s", c.Table.Columns[c.Column].Name, record.Brief(cellsOf(c)[side]))
}

func (o *Open) overrule(l *table.Layout, key []byte, format string, args ...any) error {
	text, _, err := rowops.KeyAsJSON(l, key)
	o.overruled = append(o.overruled, Overruled{RowName{l.Name, text}, fmt.Sprintf(format, args...)})
	return err
}

// versionOf returns one side of a conflict's own source.
func (o *Open) versionOf(c *record.Conflict, side Side) storedVersion {
	src := o.Sources[c.Source]
	return [...]storedVersion{Base: src.Base, Ours: cmp.Or(src.Before, o.Ours), Theirs: src.Theirs}[side]
}

// noteAdopted is for a row that both sides added, and that may be two. It enters the children of the side whose cell loses.
func (o *Open) noteAdopted(ctx context.Context, c *record.Conflict, side Side, chosen value.Value) error {
	own := rowops.DecodeCell(c.Sides[side].Data)
	for _, link := range o.editor.Catalog().Links() {
		if link.Broken != nil || !table.SameSchema(link.Target, c.Table) || own.IsNull() || own.Equal(chosen) {
			continue
		}
		children, err := o.childrenOn(ctx, o.versionOf(c, side), link, c.Key)
		for i := 0; i < len(children) && err == nil; i++ {
			err = o.overrule(link.Child, children[i].Key, "gets a parent in %s whose %s is %s, and not %s",
				c.Table.Name, c.Table.Columns[c.Column].Name, record.Brief(chosen), record.Brief(own))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// childrenOn returns the children that a version has under its row with a key.
func (o *Open) childrenOn(ctx context.Context, v storedVersion, link *table.Link, key []byte) ([]rowops.Row, error) {
	from, err := o.reader(ctx, v)
	if err != nil {
		return nil, err
	}
	parent, err := from.values(link.Target, key)
	if parent == nil || rowops.HasNull(rowops.Pick(parent, link.TargetColumns)) {
		return nil, err
	}
	return from.childrenOf(ctx, reference{link, rowops.Pick(parent, link.TargetColumns)})
}

// noteUnshownMembers enters the rows that a side changed, and for which a tangle's conflict row has no room.
func (o *Open) noteUnshownMembers(c *record.Conflict, side Side) error {
	_, unshown := record.SplitShown(c.Members, side)
	for _, m := range unshown {
		if !m.Changed(side) {
			continue
		}
		if err := o.noteLostRow(m.Table, m.Sides[side], side); err != nil {
			return err
		}
	}
	return nil
}

func (o *Open) noteLostRow(l *table.Layout, row rowops.Row, side Side) error {
	values, err := rowops.Decode(l, row.Key, row.Data)
	if err != nil {
		return err
	}
	for i, v := range values {
		values[i] = record.Brief(v)
	}
	return o.overrule(l, row.Key, "loses what %s wrote: %s", side, rowops.RowAsJSON(l, values))
}

// noteFamilyWork is noteTableWork for all tables that go with a conflict's own, since one answer settles them.
func (o *Open) noteFamilyWork(ctx context.Context, c *record.Conflict, side Side) error {
	if c.Family() == "" {
		return o.noteTableWork(ctx, c, side)
	}
	isKin := func(other *record.Conflict) bool { return other.Source == c.Source && other.Family() == c.Family() }
	if slices.ContainsFunc(o.waiting, func(f fit) bool { return isKin(f.conflict) }) {
		return nil
	}
	for other, err := range o.conflicts.All(nil) {
		if err == nil && isKin(other) {
			err = o.noteTableWork(ctx, other, side)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// noteTableWork enters the rows that a side wrote in a table which clashes whole. Our new rows are named as deleted.
func (o *Open) noteTableWork(ctx context.Context, c *record.Conflict, side Side) error {
	l, changes, err := o.workOf(ctx, c, side)
	if l == nil {
		return err
	}
	for change, err := range changes {
		if err == nil && change.New != nil && (side == Theirs || change.Old != nil) && (change.Old == nil || change.Moved() || !table.SameCells(change.Old, change.New)) {
			err = o.noteLostRow(l, rowops.Row{Key: change.NewKey, Data: change.New}, side)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// workOf returns what a side has done to the rows of a conflict's table, in its own layout. That is nil if it did nothing.
func (o *Open) workOf(ctx context.Context, c *record.Conflict, side Side) (*table.Layout, iter.Seq2[table.RowChange, error], error) {
	base, errBase := o.reader(ctx, o.versionOf(c, Base))
	own, err := o.reader(ctx, o.versionOf(c, side))
	if err := errors.Join(errBase, err); err != nil {
		return nil, nil, err
	}
	rows, _ := own.table(c.Table)
	delta, err := table.Diff(ctx, base.data, own.data)
	at := slices.IndexFunc(delta.Tables, func(t table.TableDelta) bool { return rows != nil && t.To != nil && t.To.Name == rows.Name })
	if at < 0 || err != nil {
		return nil, nil, err
	}
	return delta.Tables[at].To, table.DiffByID(delta.Tables[at].Rows), nil
}

// keeperOfColumn returns the side that has a column which the other has dropped, or Base for any other conflict.
func keeperOfColumn(c *record.Conflict) Side {
	if c.Aspects&record.OfExistence == 0 || c.Column < 0 {
		return Base
	}
	return keeperOf(c.Sides)
}

// A stakedValue is one that was written in a dropped column, under the key that its row has by now.
type stakedValue struct {
	key          []byte
	was, written value.Value
}

// valuesAtStake returns what the keeper of a dropped column has written in it, and the table in whose terms that is.
func (o *Open) valuesAtStake(ctx context.Context, c *record.Conflict) (l *table.Layout, staked []stakedValue, err error) {
	keeper, errKeeper := o.reader(ctx, o.versionOf(c, keeperOfColumn(c)))
	own, changes, err := o.workOf(ctx, c, keeperOfColumn(c))
	if err := errors.Join(errKeeper, err); err != nil || own == nil || o.currentTable(own) == nil {
		return nil, nil, err
	}
	l = o.currentTable(own)
	i := table.MatchColumns(own, c.Table)[c.Column]
	for change, err := range changes {
		if err != nil || i < 0 {
			return nil, nil, err
		}
		v, err := o.stakeIn(ctx, keeper, own, i, change)
		if err != nil {
			return nil, nil, err
		}
		if v.key != nil {
			staked = append(staked, v)
		}
	}
	return l, staked, nil
}

// stakeIn returns what one of the keeper's changes wrote in its column i. It has no key if that is nothing, or the row has gone.
func (o *Open) stakeIn(ctx context.Context, keeper *versionReader, own *table.Layout, i int, change table.RowChange) (v stakedValue, err error) {
	was, errWas := rowops.Decode(own, change.OldKey, change.Old)
	now, err := rowops.Decode(own, change.NewKey, change.New)
	if was != nil {
		v.was = was[i].Clone()
	}
	if err := errors.Join(errWas, err); err != nil || now == nil || now[i].Equal(v.was) {
		return v, err
	}
	v.written = now[i].Clone()
	row, err := rowops.ConvertRow(o.toCurrent.From(own), rowops.Row{Key: change.NewKey, Data: change.New})
	if errors.Is(err, table.ErrRekey) {
		return v, nil
	} else if err == nil {
		row, err = o.rowNow(ctx, keeper, o.currentTable(own), row)
	}
	if row.Data != nil {
		v.key = bytes.Clone(row.Key)
	}
	return v, err
}

// noteColumnWork enters the values that go with a column.
func (o *Open) noteColumnWork(ctx context.Context, c *record.Conflict) error {
	l, staked, err := o.valuesAtStake(ctx, c)
	for i := 0; i < len(staked) && err == nil; i++ {
		err = o.overrule(l, staked[i].key, "loses its %s of %s", c.Table.Columns[c.Column].Name, record.Brief(staked[i].written))
	}
	return err
}

// mostStaked is how many values the conflict row of a dropped column shows.
const mostStaked = 100_000

// describeStake returns what follows the definition of a dropped column in its conflict row.
func (o *Open) describeStake(ctx context.Context, c *record.Conflict) (string, error) {
	l, staked, err := o.valuesAtStake(ctx, c)
	if len(staked) == 0 {
		return "", err
	}
	var items [][]byte
	for _, v := range staked[:min(len(staked), mostStaked)] {
		key, _, err := rowops.KeyAsJSON(l, v.key)
		if err != nil {
			return "", err
		}
		was := record.Brief(rowops.NullIfUnknown(v.was))
		items = append(items, fmt.Appendf(nil, `{"key":%s,"was":%s,"now":%s}`, key, was.AppendJSON(nil), record.Brief(v.written).AppendJSON(nil)))
	}
	return fmt.Sprintf(" -- with its new values (%d): [%s]", len(staked), bytes.Join(items, []byte(","))), nil
}
