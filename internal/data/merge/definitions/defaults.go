package definitions

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// The rows from before a column have what ADD COLUMN gave them. A new row whose writer had not heard of the column gets
// that too, unless it has been withdrawn. Then it gets the present default, or none.

// A firstDefault says what has become of the default that a column was added with.
type firstDefault int

const (
	stands firstDefault = iota
	// withdrawn says that it was NULL, that the column has no default now, or that no commit since the base had it.
	withdrawn
	// doubted says that no row from before the present default has it any more. It may have been a slip, or that of a
	// season which is over. A new row is merged as if it were withdrawn, and then clashes.
	doubted
)

// judgeDefault returns what a side has made of the first default of a column of its table.
func (in Input) judgeDefault(ctx context.Context, side Side, t table.Table, i int) (firstDefault, error) {
	c := &t.Columns[i]
	if len(c.Backfill) == 0 || c.HasLateDefault() {
		return stands, nil
	}
	if c.Backfilled().IsNull() || rowops.DecodeCell(c.Fill).IsNull() {
		return withdrawn, nil
	}
	former, err := in.Former(side)
	hadIt := func(catalog *table.Catalog) bool { return hasFirstDefault(history.RefTo(t.Layout).In(catalog), c) }
	if !slices.ContainsFunc(former, hadIt) || err != nil {
		return withdrawn, err
	}
	return in.judgeByRows(ctx, side, t, i)
}

// firstWitnesses is how many rows judgeByRows asks about at first. One is enough, and few ever come back by an answer.
const firstWitnesses = 16

// judgeByRows is judgeDefault for one that was not withdrawn. A row that came late, or that was away for a time, says
// nothing. It may have that value from an answer about itself alone, or have missed a correction.
func (in Input) judgeByRows(ctx context.Context, side Side, t table.Table, i int) (firstDefault, error) {
	cursor := t.Rows.Cursor()
	for most := firstWitnesses; ; most *= 4 {
		witnesses, err := in.nextWitnesses(side, t.Layout, i, cursor, most)
		if len(witnesses) == 0 || err != nil {
			return doubted, err
		}
		deleted, err := in.DeletedAmong(ctx, side, t.Layout, witnesses)
		if len(deleted) < len(witnesses) || err != nil {
			return stands, err
		}
	}
}

// nextWitnesses returns up to most of a cursor's next rows that have a column's first default, and came before its present one.
func (in Input) nextWitnesses(side Side, l *table.Layout, i int, cursor *tree.Cursor, most int) (map[table.RowID]bool, error) {
	c := &l.Columns[i]
	witnesses := map[table.RowID]bool{}
	cameLate := map[uint32]bool{}
	for len(witnesses) < most && cursor.Next() {
		row, err := rowops.Decode(l, cursor.Key(), cursor.Value())
		if err != nil {
			return nil, err
		}
		if !row[i].Equal(c.Backfilled()) {
			continue
		}
		birth := table.BirthOf(cursor.Value())
		late, known := cameLate[birth.Stem()]
		if !known {
			if late, err = in.CameAfterDefault(side, l, c, birth); err != nil {
				return nil, err
			}
			cameLate[birth.Stem()] = late
		}
		if !late {
			witnesses[table.IDOf(cursor.Key(), cursor.Value())] = true
		}
	}
	return witnesses, cursor.Err()
}

// DoubtedDefaults returns the merged columns that a side has added to a table, and whose first defaults are doubted. base is
// the table as the base has it, before any conversion to a new key.
func (in Input) DoubtedDefaults(ctx context.Context, p *Table, base *table.Layout, adder Side) (columns []int, _ error) {
	l := p.Sides[adder]
	for i, c := range p.Columns {
		own := c.Sides[adder]
		addedByBoth := c.Sides[Base] == nil && c.Sides[adder.Other()] != nil
		if own == nil || len(own.Backfill) == 0 || addedByBoth || table.MatchColumns(base, l)[l.Position(own.Name)] >= 0 {
			continue
		}
		rows, err := in.Rows(ctx, p, adder)
		if err != nil {
			return nil, err
		}
		first, err := in.judgeDefault(ctx, adder, table.Table{Layout: l, Rows: rows}, l.Position(own.Name))
		if err != nil {
			return nil, err
		}
		if first == doubted {
			columns = append(columns, i)
		}
	}
	return columns, nil
}

func hasFirstDefault(l *table.Layout, c *table.Column) bool {
	return l != nil && slices.ContainsFunc(l.Columns, func(was table.Column) bool { return was.ID == c.ID && len(was.Backfill) == 0 })
}

// NoteNewRows tells a table's converters which rows a side has inserted, if it lacks a column whose first default was
// withdrawn. bore reports whether its work inserted the rows of a birth. A row that it has deleted counts too, if an earlier
// merge gave that one the present default.
func (in Input) NoteNewRows(ctx context.Context, p *Table, side Side, bore func(Side, table.Birth) (bool, error)) error {
	if lacksOne, err := in.findWithdrawn(ctx, p, side.Other()); !lacksOne || err != nil {
		return err
	}
	changes, err := in.Changes(ctx, p, side)
	if err != nil {
		return err
	}
	p.newRows[side] = map[table.RowID]bool{}
	cameLate := map[uint32]bool{}
	for c, err := range table.DiffByID(changes.All()) {
		if err == nil && c.Old == nil {
			p.newRows[side][c.ID()], err = bore(side, c.ID().Birth)
		}
		if err == nil && c.New == nil {
			err = in.noteDeletedRow(p, side.Other(), c.ID(), cameLate)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// noteDeletedRow gives one of the base's rows the present defaults, if it reached the adder only after those were set.
// cameLate remembers that for each stem.
func (in Input) noteDeletedRow(p *Table, adder Side, id table.RowID, cameLate map[uint32]bool) (err error) {
	late, known := cameLate[id.Birth.Stem()]
	if !known {
		late = true
		for _, c := range p.Columns {
			if late && c.isWithdrawn && c.Sides[adder] != nil {
				late, err = in.CameAfterDefault(adder, p.Sides[adder], c.Sides[adder], id.Birth)
			}
		}
		cameLate[id.Birth.Stem()] = late
	}
	if late {
		if p.newRows[Base] == nil {
			p.newRows[Base] = map[table.RowID]bool{}
		}
		p.newRows[Base][id] = true
		p.Materialize = true // the adder's changes take that default for an edit
	}
	return err
}

// findWithdrawn marks the columns that only one side has, and whose first defaults it withdrew. It reports whether there are any.
func (in Input) findWithdrawn(ctx context.Context, p *Table, adder Side) (found bool, _ error) {
	if p.Only != Base {
		return false, nil
	}
	for _, c := range p.Columns {
		own := c.Sides[adder]
		if own == nil || c.Sides[Base] != nil || c.Sides[adder.Other()] != nil || len(own.Backfill) == 0 {
			continue
		}
		rows, err := in.Rows(ctx, p, adder)
		if err == nil {
			l := p.Sides[adder]
			var first firstDefault
			first, err = in.judgeDefault(ctx, adder, table.Table{Layout: l, Rows: rows}, l.Position(own.Name))
			c.isWithdrawn = first != stands
		}
		if err != nil {
			return false, err
		}
		found = found || c.isWithdrawn
	}
	return found, nil
}
