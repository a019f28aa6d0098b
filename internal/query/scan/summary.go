package scan

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A Summary is a table in which one row may stand for many that agree in all the columns that a query reads. Hidden
// columns hold partial aggregates of those rows, which the query adds up. That takes the place of SQLite's GROUP BY,
// which sorts every row on one core. Which rows are aggregated together is the same on any number of cores.
type Summary struct {
	Partials []Partial
	// Filtered gives, for each column that the query reads only to compare it with constants, in how many terms.
	// If the scan applies that many itself, rows need not agree in the column.
	Filtered map[int]int
	// Top, if it has a Count, says that no rows are aggregated. Filtered then has all of the query's conditions.
	Top Top
}

// A Partial is one aggregate of a column, over the rows that one row of a Summary stands for.
type Partial struct {
	Aggregate Aggregate
	Column    int // -1 to count rows
}

// An Aggregate is a function of many rows that can be worked out in parts.
type Aggregate uint8

// The aggregates. Min and Max need a column without a COLLATE.
const (
	Count Aggregate = iota
	// Sum needs a column of numbers. It is a number, or a sum.Sum as a blob.
	Sum
	// Whole is the sum of a column of integers, and Magnitude that of their absolute values, or the greatest integer
	// if that is less. Whole means nothing then.
	Whole
	Magnitude
	Min
	Max
	// Cells is a blob of the column's cells other than NULL, each at least once. Only a Rollup may have it.
	Cells
)

// SummaryRows is the fewest rows for which a summary differs from its table.
const SummaryRows = aheadAfter

// PartialColumn returns the name of the column for Partials[n].
func PartialColumn(n int) string { return fmt.Sprint("trail:", n) }

// RegisterSummary shows a summary of a table to conn. Its keys tell nothing, so no plan may rest on them.
func (r *Registry) RegisterSummary(conn *sqlite3.Conn, name string, l *table.Layout, s Summary) error {
	return register(conn, name, l.Columns, nil, len(s.Partials), &stored{Layout: l, registry: r, summary: &s})
}

// of returns the partial of one row.
func (p Partial) of(row *table.Row) value.Value {
	switch {
	case p.Aggregate == Magnitude:
		n := max(row.Column(p.Column).Int(), -math.MaxInt64)
		return value.Int(max(n, -n))
	case p.Aggregate != Count:
		return row.Column(p.Column)
	case p.Column >= 0 && row.Column(p.Column).IsNull():
		return value.Int(0)
	default:
		return value.Int(1)
	}
}

// agreeing returns the columns in which rows must agree to be aggregated together, and whether any two rows can.
func (c *cursor) agreeing() (columns []int, can bool) {
	if c.table.summary == nil || c.table.summary.Top.Count > 0 {
		return nil, false
	}
	for i := range c.table.Columns {
		if wanted := c.table.summary.Filtered[i]; c.plan.uses(i) && (wanted == 0 || c.applied(i) != wanted) {
			columns = append(columns, i)
		}
	}
	return columns, c.table.Keyless() || slices.ContainsFunc(c.table.KeyColumns, func(i int) bool { return !slices.Contains(columns, i) })
}

// applied returns how many of a column's terms the scan decides.
func (c *cursor) applied(column int) (n int) {
	for _, t := range c.predicates {
		if t.column == column && !t.unsure {
			n++
		}
	}
	return n
}

const (
	summaryPiece = 1 << 16  // entries that one goroutine aggregates at a time
	summaryBytes = 32 << 20 // of groups, beyond which they are handed to SQLite
)

// A summarizer is the readAhead that aggregates rows: each piece by itself, and then the pieces in order.
type summarizer struct {
	*pipeline[*groups]
	spare   sync.Pool
	ordered bool // each piece is handed over by itself, since no later one has much in common with it
	// futile is set once joining pieces has filled the memory and saved little. Then too each is handed over by itself.
	futile bool
	row    *reader

	groups  *groups
	at      int
	encoded [][]byte // for each partial
}

// An identify appends what rows must agree in to be aggregated together, and reports whether the row counts at all.
type identify func(dst []byte, row *table.Row) (_ []byte, counts bool, _ error)

func (c *cursor) summarize(s *rankRange, columns []int) *summarizer {
	byColumns := func(dst []byte, row *table.Row) ([]byte, bool, error) {
		for _, i := range columns {
			dst = append(dst, row.Raw(i)...)
		}
		return dst, true, nil
	}
	return newSummarizer(s, c.table.summary.Partials, c.plan.ordered, func() identify { return byColumns })
}

// newSummarizer calls newIdentify for each piece.
func newSummarizer(s *rankRange, partials []Partial, ordered bool, newIdentify func() identify) *summarizer {
	z := &summarizer{ordered: ordered, encoded: make([][]byte, len(partials)), row: s.table.newReader()}
	z.spare.New = func() any { return newGroups(partials, z.ordered) }
	z.groups = z.newGroups()
	z.pipeline = startPipeline(s.table.registry.ctx, s.divide(summaryPiece), func(n int, yield func(*groups) error) error {
		g, identify := z.newGroups(), newIdentify()
		var identity []byte
		err := s.read(n, func(row *reader) (err error) {
			var counts bool
			if identity, counts, err = identify(identity[:0], row.Row); !counts {
				return err
			}
			g.addRow(identity, row)
			if g.size() < summaryBytes/4 {
				return nil
			}
			full := g
			g = z.newGroups()
			return yield(full)
		})
		if err != nil {
			return err
		}
		return yield(g)
	})
	return z
}

func (s *summarizer) newGroups() *groups {
	return s.spare.Get().(*groups)
}

func (s *summarizer) next() (done bool, err error) {
	s.at++
	if s.at >= len(s.groups.rows) {
		if err := s.refill(); err != nil || len(s.groups.rows) == 0 {
			return true, err
		}
	}
	_, key, cells := s.groups.row(s.at)
	_, err = s.row.turn(key, cells, nil)
	return false, err
}

func (s *summarizer) refill() error {
	s.groups.reset()
	s.at = 0
	joining, taken := !s.ordered && !s.futile, 0
	for len(s.groups.rows) == 0 || joining && s.groups.size() < summaryBytes {
		piece, ok, err := s.pipeline.next()
		if !ok {
			return err
		}
		// Groups that join pieces grow large, and stay out of the pool, or in time all its members would be that large.
		taken += len(piece.rows)
		if !joining {
			s.groups, piece = piece, s.groups
		}
		for i := range piece.rows {
			s.groups.addGroup(piece, i)
		}
		piece.reset()
		if cap(piece.rows) <= 2*summaryPiece {
			s.spare.Put(piece)
		}
	}
	s.futile = s.futile || joining && taken < len(s.groups.rows)*3/2
	return nil
}

func (s *summarizer) column(i int) value.Value {
	k := i - len(s.row.layout.Columns) - hiddenColumns
	if k < 0 {
		return s.row.column(i)
	}
	return s.partial(k)
}

func (s *summarizer) identity() []byte {
	identity, _, _ := s.groups.row(s.at)
	return identity
}

func (s *summarizer) partial(k int) value.Value {
	switch s.groups.partials[k].Aggregate {
	case Sum:
		return s.groups.sum(s.at, k).Value(&s.encoded[k])
	case Cells:
		return value.Blob(*s.groups.list(s.at, k))
	default:
		return *s.groups.value(s.at, k)
	}
}
