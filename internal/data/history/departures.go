package history

import (
	"math"

	"tabletrail/internal/storage/wire"
)

// TagDeparted is that of the field by which the exchange tells a region of work in rows that have left it.
const TagDeparted Tag = 164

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
