package files

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
)

// A tableScan reads a table's rows for an export.
type tableScan struct {
	table.Table
	ctx   context.Context
	task  *progress.Task
	count int64
	// labels is nil if the rows get none.
	labels *origin.Labeller
}

// gridOf returns a table as the formats take it. labels may be nil.
func gridOf(ctx context.Context, t table.Table, labels *origin.Labeller) (g grid.Table, err error) {
	g = grid.Of(t.Layout)
	if g.Count, err = t.Rows.Count(); err != nil {
		return g, err
	}
	if labels != nil {
		g.AddLabelColumn()
	}
	start := func() *tableScan {
		return &tableScan{Table: t, ctx: ctx, count: g.Count, labels: labels, task: progress.Start(ctx, "exporting "+t.Name, progress.Rows, g.Count)}
	}
	g.Rows = func(visit func([]value.Value) error) error {
		s := start()
		defer s.task.End()
		return s.between(ctx, nil, nil, visit)
	}
	g.Print = func(w io.Writer, appendRow func([]byte, []value.Value) []byte) error {
		s := start()
		defer s.task.End()
		return s.print(w, appendRow)
	}
	return g, nil
}

// between visits the rows from one key up to another. A nil key is no bound.
func (s *tableScan) between(ctx context.Context, from, to []byte, visit func([]value.Value) error) error {
	var values []value.Value
	var label []byte
	first, err := s.Rows.Rank(append([]byte{}, from...))
	if err != nil {
		return err
	}
	row := s.NewRow()
	cursor := s.Rows.Cursor()
	n := int64(0)
	for ok := cursor.Seek(from); ok && (to == nil || bytes.Compare(cursor.Key(), to) < 0); ok = cursor.Next() {
		if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
			return err
		}
		values = row.AppendValues(values[:0])
		if s.labels != nil {
			label = s.labels.Append(label[:0], origin.Place{Row: first + n})
			values = append(values, value.TextBytes(label))
		}
		if err := visit(values); err != nil {
			return err
		}
		n++
		if n%1024 == 0 {
			s.task.Add(1024)
			if ctx.Err() != nil {
				return ctx.Err()
			}
		}
	}
	return cursor.Err()
}

// print spells ranges of rows side by side, and writes them in order. Each range holds only a few pieces at a time,
// so memory is bounded however large the rows are.
func (s *tableScan) print(w io.Writer, appendRow func([]byte, []value.Value) []byte) error {
	const rowsInRange, pieceSize = 8192, 256 << 10
	const piecesAhead, mostRanges = 8, 16
	cuts, err := s.Rows.Split(int(s.count/rowsInRange) + 1)
	if err != nil {
		return err
	}
	cuts = append(append([][]byte{nil}, cuts...), nil)
	pieces := sync.Pool{New: func() any { return new([]byte) }}
	ranges := make(chan chan *[]byte, min(runtime.GOMAXPROCS(0), mostRanges))
	group, ctx := errgroup.WithContext(s.ctx)
	spell := func(from, to []byte, out chan<- *[]byte) error {
		defer close(out)
		piece := pieces.Get().(*[]byte)
		err := s.between(ctx, from, to, func(row []value.Value) error {
			if *piece = appendRow(*piece, row); len(*piece) >= pieceSize {
				out <- piece
				piece = pieces.Get().(*[]byte)
			}
			return nil
		})
		out <- piece
		return err
	}
	group.Go(func() error {
		defer close(ranges)
		for i := 1; i < len(cuts) && ctx.Err() == nil; i++ {
			out := make(chan *[]byte, piecesAhead)
			ranges <- out
			group.Go(func() error { return spell(cuts[i-1], cuts[i], out) })
		}
		return nil
	})
	for out := range ranges { // to the end even after a failure, so that nothing is left waiting
		for piece := range out {
			if err == nil && ctx.Err() == nil {
				if _, err = w.Write(*piece); err != nil {
					group.Go(func() error { return io.ErrShortWrite }) // stops the others
				}
			}
			*piece = (*piece)[:0]
			pieces.Put(piece)
		}
	}
	return cmp.Or(err, group.Wait(), s.ctx.Err())
}
