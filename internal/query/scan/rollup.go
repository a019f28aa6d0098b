package scan

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A Rollup is a Summary of a whole table that is joined to its parents, and those to theirs. One of its rows stands for
// all that agree in the columns which the query reads, in any of those tables.
type Rollup struct {
	Joined
	Partials []Partial
}

// A Joined is one table of a Rollup.
type Joined struct {
	Table *table.Layout
	// Columns are those that the query reads.
	Columns []int
	Parents []*Joined
	// By are its child's columns that have its key, in the key's order and with its types.
	By []int
	// Optional says that a child without it stays, as in a left join.
	Optional bool
}

// All yields a table, and then each of its parents with theirs. A Rollup has their columns in that order.
func (j *Joined) All(yield func(*Joined) bool) { j.each(yield) }

func (j *Joined) each(yield func(*Joined) bool) bool {
	ok := yield(j)
	for _, parent := range j.Parents {
		ok = ok && parent.each(yield)
	}
	return ok
}

// RollupColumn returns the name of a Rollup's column number n.
func RollupColumn(n int) string { return fmt.Sprint("trail:column ", n) }

// RegisterRollup shows a Rollup to conn.
func (r *Registry) RegisterRollup(conn *sqlite3.Conn, name string, rollup *Rollup) error {
	var columns []table.Column
	for j := range rollup.All {
		for _, i := range j.Columns {
			c := j.Table.Columns[i]
			columns = append(columns, table.Column{Name: RollupColumn(len(columns)), Type: c.Type, Collate: c.Collate})
		}
	}
	read := len(columns)
	for n := range rollup.Partials {
		columns = append(columns, table.Column{Name: PartialColumn(n)})
	}
	rows := func(context.Context, []value.Value) iter.Seq2[Row, error] { return r.rollUp(rollup, read) }
	return r.RegisterSource(conn, name, Source{Columns: columns, Rows: rows})
}

// rollUp yields a Rollup's rows, which have so many columns before their partials.
func (r *Registry) rollUp(rollup *Rollup, columns int) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		r.Stats.RolledUp++
		root, err := r.prepare(&rollup.Joined, 0)
		if err != nil {
			yield(Row{}, err)
			return
		}
		z := newSummarizer(root.rows, rollup.Partials, false, func() identify { return root.newJoiner().appendCells })
		defer z.stop()
		var row Row
		var scratch []byte
		for {
			done, err := z.next()
			if done && err == nil {
				return
			}
			if err == nil {
				scratch = scratch[:0]
				row.Values, _ = value.DecodeCells(row.Values[:0], z.identity(), columns, &scratch)
				for k := range rollup.Partials {
					row.Values = append(row.Values, z.partial(k))
				}
			}
			if !yield(row, err) || err != nil {
				return
			}
		}
	}
}

// ErrImpatient is the error of a statement that has visited more entries than SetPatience allows.
var ErrImpatient = errors.New("the plan has visited too many rows")

// SetPatience lets the statement visit so many more entries one by one, or any number if that is 0. It forgets ErrImpatient.
func (r *Registry) SetPatience(entries int64) {
	r.patience = entries
	if errors.Is(r.err, ErrImpatient) {
		r.err = nil
	}
}

func (r *Registry) visit() error {
	r.Stats.Visited++
	if r.patience == 1 {
		return ErrImpatient
	}
	r.patience = max(r.patience-1, 0)
	return nil
}
