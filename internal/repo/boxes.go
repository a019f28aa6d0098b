package repo

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// A Gap is a private cell whose box is missing, damaged or blank.
type Gap struct {
	Box chunk.Hash
	// Place says which cell it is, in words.
	Place string
}

func (g Gap) Error() string {
	return fmt.Sprintf("%v: the value of a private cell in %s", chunk.ErrMissing, g.Place)
}

// Unwrap returns chunk.ErrMissing.
func (Gap) Unwrap() error { return chunk.ErrMissing }

// Gaps returns one for each box that is named in a private column of some tables, or in the history of some heads, and whose
// contents the store lacks. It goes by the cells, and not by what their commits refer to. Those that are erased are among them.
func (r *Repo) Gaps(ctx context.Context, heads []*history.Commit, tables ...table.Snapshot) (gaps []Gap, err error) {
	seen := map[chunk.Hash]bool{}
	check := func(l *table.Layout, row *table.Row, when string) {
		for box := range row.Boxes {
			if seen[box] {
				continue
			}
			seen[box] = true
			if data, err := r.Store.Get(box); err != nil || chunk.IsBlank(data) || chunk.Sum(data) != box {
				gaps = append(gaps, Gap{box, fmt.Sprintf("%s, %s%s", l.Name, l.DescribeKey(row.Key()), when)})
			}
		}
	}
	for _, data := range tables {
		for _, t := range slices.DeleteFunc(data.Tables(), func(t table.Table) bool { return !hasPrivate(t.Layout) }) {
			if err := t.Each(ctx, func(row *table.Row) { check(t.Layout, row, "") }); err != nil {
				return nil, err
			}
		}
	}
	for c, err := range r.Graph.Log(heads...) {
		if err == nil {
			err = r.Graph.EachStoredRow(ctx, c, hasPrivate, func(l *table.Layout, row *table.Row, _ bool) { check(l, row, ", as of commit "+c.Hash.Short()) })
		}
		if err != nil {
			return nil, err
		}
	}
	return gaps, nil
}

func hasPrivate(l *table.Layout) bool { return len(l.ColumnsOf(value.KindPrivate)) > 0 }

// verifyBoxes adds to v the private values that are lost, though nobody has erased them.
func (r *Repo) verifyBoxes(ctx context.Context, v *Verified) error {
	w, err := r.View()
	if err != nil || w.Data.Catalog.Table(table.RulesTable) == nil && !w.Data.Catalog.Uses(value.KindPrivate) { // no group has readers
		return err
	}
	heads, err := w.Heads()
	if err != nil {
		return err
	}
	gaps, err := r.Gaps(ctx, heads, w.Data)
	v.Damage = append(v.Damage, r.Unerased(gaps)...)
	return err
}

// mostGaps is how many are named one by one.
const mostGaps = 20

// Unerased returns as errors those of some gaps that no erasure explains.
func (r *Repo) Unerased(gaps []Gap) (damage []error) {
	erased, _ := r.Erased() // all then count
	gaps = slices.DeleteFunc(slices.Clone(gaps), func(g Gap) bool { return erased.Final[g.Box] })
	for _, gap := range gaps[:min(len(gaps), mostGaps)] {
		damage = append(damage, gap)
	}
	if len(gaps) > mostGaps {
		damage = append(damage, fmt.Errorf("%w: the values of %d more private cells", chunk.ErrMissing, len(gaps)-mostGaps))
	}
	return damage
}
