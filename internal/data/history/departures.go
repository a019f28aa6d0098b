package history

import (
	"math"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// The tags of the fields by which the exchange tells a region of rows that have left it.
const (
	TagDeparted Tag = 164 // somebody's work is in such rows
	TagLeft     Tag = 166 // of the rows that it deletes from a table, these have only left
)

// LeftRows are those that have left a region between some commits. They are read when the first is asked about.
type LeftRows struct {
	graph        *Graph
	since, heads []*Commit
	lists        map[table.ID][]chunk.Hash
}

// LeftRows returns those that have left in the commits which some heads have, and some earlier ones lack. Any may be nil.
func (g *Graph) LeftRows(since []*Commit, heads ...*Commit) *LeftRows {
	known := func(commits []*Commit) []*Commit {
		return slices.DeleteFunc(slices.Clone(commits), func(c *Commit) bool { return c == nil })
	}
	return &LeftRows{graph: g, since: known(since), heads: known(heads)}
}

// Any reports whether there are any. A nil LeftRows has none.
func (r *LeftRows) Any() (bool, error) {
	if r == nil || r.lists != nil {
		return r != nil && len(r.lists) > 0, nil
	}
	images, err := r.graph.Ancestry(r.since...).MissingOf(Tagged(TagLeft), r.heads...)
	if err != nil {
		return false, err
	}
	r.lists = map[table.ID][]chunk.Hash{}
	for _, c := range images {
		for _, f := range c.Fields.Tagged(TagLeft) {
			r.lists[f.Table] = append(r.lists[f.Table], f.Trees...)
		}
	}
	return len(r.lists) > 0, nil
}

// Has reports whether the row under a key is among them.
func (r *LeftRows) Has(l *table.Layout, key []byte) (bool, error) {
	if some, err := r.Any(); !some {
		return false, err
	}
	for _, root := range r.lists[l.ID] {
		if _, found, err := r.graph.Env.Trees.Open(root).Get(key); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// A Departure says what has become of one person's changes to rows of a table, which their region no longer has.
type Departure struct {
	Author, Table string
	// Waits says that the changes wait for a curator of the whole survey. Otherwise they have followed the rows.
	Waits bool
	// Rows counts those, and First describes the key of one, unless the table has none.
	Rows  int
	First string
}

// Field returns the departure as a commit records it.
func (d Departure) Field() Field {
	var w wire.Writer
	w.Text(d.Author)
	w.Text(d.Table)
	w.Bool(d.Waits)
	w.Count(d.Rows)
	w.Text(d.First)
	return Field{Tag: TagDeparted, Bytes: w}
}

// Departures returns those that the fields record.
func (fields Fields) Departures() (all []Departure, err error) {
	for _, f := range fields.Tagged(TagDeparted) {
		r := wire.NewReader(f.Bytes)
		all = append(all, Departure{Author: r.Text(), Table: r.Text(), Waits: r.Bool(), Rows: r.Below(math.MaxInt32), First: r.Text()})
		if err := r.End("the record of rows that have left a region"); err != nil {
			return nil, err
		}
	}
	return all, nil
}
