package preagg

import (
	"errors"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/value"
)

// distinctFunction counts the distinct cells in a scan.Cells partial.
const distinctFunction = sumPrefix + "distinct"

// mostDistinct bounds the bytes that one group's cells take. Beyond it the query is left to SQLite, which sorts on disk.
const mostDistinct = 256 << 20

var errTooManyDistinct = errors.New("too many distinct values to hold")

type distinctCounter struct {
	seen  map[string]struct{}
	bytes int
}

func (d *distinctCounter) Step(ctx sqlite3.Context, args ...sqlite3.Value) {
	const entry = 40
	if d.seen == nil {
		d.seen = map[string]struct{}{}
	}
	for cells := args[0].RawBlob(); len(cells) > 0; {
		size := value.CellSize(cells)
		if size == 0 || d.bytes > mostDistinct {
			ctx.ResultError(errTooManyDistinct)
			return
		}
		if _, ok := d.seen[string(cells[:size])]; !ok {
			d.seen[string(cells[:size])] = struct{}{}
			d.bytes += entry + size
		}
		cells = cells[size:]
	}
}

func (d *distinctCounter) Value(ctx sqlite3.Context) { ctx.ResultInt(len(d.seen)) }
