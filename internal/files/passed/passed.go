// Package passed finds the rows of a file that seem to have taken the keys of others.
//
// A file without labels records no moves, and labels may have been left out of a sort.
// Where two rows have swapped their keys, or rows were numbered again, it shows only that each
// key has other cells. Taken as edits, those would leave children, and other people's edits, with the wrong row. The sign
// of it is a value that only one row had, and that has gone from that row to just one other. All of a row's cells
// together count as such a value too, as where each site has a row for each day.
package passed

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// wholeRow stands for all of a row's columns outside its key.
const wholeRow = -1

// MostCompared bounds the changed rows that are looked into. Among that many, a table that was numbered again shows it.
const MostCompared = 100_000

// A passing looks for keys that have gone from one row to another.
type passing struct {
	layout     *table.Layout
	base, rows tree.Tree
	seed       maphash.Seed
	// referred says that other rows refer to the table's, and targets are the columns by which they do.
	referred bool
	targets  []int
	// lost holds each value that a row has lost, by its hash, and gained each that a row has got.
	lost   map[uint64]string
	gained []gain
}

// A gain is a value that is new in a row.
type gain struct {
	hash   uint64
	key    string
	column int
	// from is the key of the row that has lost it.
	from string
}

// Keys returns, in any order, the moves that seem to lead from one version of a table's rows to another.
func Keys(ctx context.Context, catalog *table.Catalog, l *table.Layout, base, rows tree.Tree) ([]table.KeyChange, error) {
	p := &passing{layout: l, base: base, rows: rows, seed: maphash.MakeSeed(), lost: map[uint64]string{}}
	for _, link := range catalog.Links() {
		if link.Target != nil && link.Target.ID == l.ID {
			p.referred = true
			p.targets = append(p.targets, link.TargetColumns...)
		}
	}
	if err := p.readChanges(ctx); err != nil {
		return nil, err
	}
	return p.moves(ctx)
}

func (p *passing) readChanges(ctx context.Context) error {
	was, is := p.layout.NewRow(), p.layout.NewRow()
	compared := 0
	for change, err := range tree.Diff(p.base, p.rows) {
		if err == nil && change.Old != nil {
			err = was.Reset(change.Key, change.Old)
		}
		if err == nil && change.New != nil {
			err = is.Reset(change.Key, change.New)
		}
		if err != nil || compared == MostCompared {
			return err
		}
		compared++
		p.readChange(change, was, is)
	}
	return ctx.Err()
}

func (p *passing) readChange(change tree.Change, was, is *table.Row) {
	key := string(change.Key)
	if change.Old != nil {
		p.lost[p.hash(was, wholeRow)] = key
	}
	if change.Old != nil && change.New != nil {
		p.gained = append(p.gained, gain{hash: p.hash(is, wholeRow), key: key, column: wholeRow})
	}
	for i := range p.layout.Columns {
		if p.layout.InKey(i) || change.Old != nil && change.New != nil && bytes.Equal(was.Raw(i), is.Raw(i)) {
			continue
		}
		if change.Old != nil && string(was.Raw(i)) != value.NullCell {
			p.lost[p.hash(was, i)] = key
		}
		if change.New != nil && string(is.Raw(i)) != value.NullCell {
			p.gained = append(p.gained, gain{hash: p.hash(is, i), key: key, column: i})
		}
	}
}

func (p *passing) hash(row *table.Row, column int) uint64 {
	if column != wholeRow {
		return maphash.Bytes(p.seed, row.Raw(column)) + uint64(column)
	}
	var sum uint64
	for i := range p.layout.Columns {
		if !p.layout.InKey(i) {
			sum = sum*1_000_003 + p.hash(row, i)
		}
	}
	return sum + 1
}

func (p *passing) moves(ctx context.Context) (moves []table.KeyChange, err error) {
	const mostSuspects = 10_000
	suspects := map[uint64]gain{}
	times := map[uint64]int{}
	p.gained = slices.DeleteFunc(p.gained, func(g gain) bool { return p.lost[g.hash] == "" })
	for _, g := range p.gained {
		times[g.hash]++
	}
	for _, g := range p.gained {
		g.from = p.lost[g.hash]
		if times[g.hash] > 1 || len(suspects) == mostSuspects {
			continue
		}
		isSuspect, err := p.isSuspect(g)
		if err != nil {
			return nil, err
		}
		if isSuspect {
			suspects[g.hash] = g
		}
	}
	if err := p.dropCommonValues(ctx, suspects); err != nil {
		return nil, err
	}
	for _, g := range suspects {
		moves = append(moves, table.KeyChange{From: []byte(g.from), To: []byte(g.key)})
	}
	return moves, nil
}

// isSuspect reports whether a row that has gained a value is now more like the row that lost it than like its old self.
// One number is no sign in a table that nothing refers to, since counts and readings often take each other's values.
func (p *passing) isSuspect(g gain) (bool, error) {
	is, isErr := origin.Row(p.layout, p.rows, []byte(g.key))
	was, wasErr := origin.Row(p.layout, p.base, []byte(g.key))
	other, otherErr := origin.Row(p.layout, p.base, []byte(g.from))
	_, otherStays, staysErr := p.rows.Get([]byte(g.from))
	if err := errors.Join(isErr, wasErr, otherErr, staysErr); err != nil || was == nil && !otherStays { // which is a corrected key
		return false, err
	}
	if slices.Contains(p.targets, g.column) {
		return true, nil
	}
	taken, kept, edited := p.countCells(is, was, other)
	isText := g.column != wholeRow && p.layout.Columns[g.column].Type.Kind == value.KindText
	return taken > kept && taken >= edited && (isText || taken > 1 || p.referred), nil
}

// countCells counts the cells of a row that only another row had, those that only it had, and the rest. was is nil if it is new.
func (p *passing) countCells(is, was, other []value.Value) (taken, kept, edited int) {
	for i := range is {
		isKept := was == nil && is[i].IsNull() || was != nil && is[i].Equal(was[i])
		switch isTaken := is[i].Equal(other[i]); {
		case p.layout.InKey(i), isKept && isTaken:
		case isTaken:
			taken++
		case isKept:
			kept++
		default:
			edited++
		}
	}
	return taken, kept, edited
}

// dropCommonValues leaves the suspects whose values only one row of the base has.
func (p *passing) dropCommonValues(ctx context.Context, suspects map[uint64]gain) error {
	var columns []int
	for _, g := range suspects {
		if !slices.Contains(columns, g.column) {
			columns = append(columns, g.column)
		}
	}
	row := p.layout.NewRow()
	cursor := p.base.Cursor()
	for ok := len(suspects) > 0 && cursor.Seek(nil); ok && len(suspects) > 0 && ctx.Err() == nil; ok = cursor.Next() {
		if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
			return err
		}
		for _, i := range columns {
			if g, found := suspects[p.hash(row, i)]; found && g.from != string(cursor.Key()) {
				delete(suspects, g.hash)
			}
		}
	}
	return errors.Join(cursor.Err(), ctx.Err())
}
