package scan

import (
	"bytes"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// heldBytes bounds the memory for one parent's rows. A larger parent is looked up in its tree.
const heldBytes = 200 << 20

// A prepared is a Joined table that any goroutine can look rows up in. What it gives for a row is the cells that the
// query reads, in that row and in its parents.
type prepared struct {
	*Joined
	rows    *rankRange
	parents []*prepared
	// held has the cells by each row's key, after one byte. A row that an inner join drops has "". It is nil if the tree is used.
	held map[string]string
	// padding stands for a row that is not there, unless its child goes then.
	padding    []byte
	isRequired bool
}

// prepare is for a table that so many children will look up in no order. That is 0 if they come in its own.
func (r *Registry) prepare(j *Joined, lookups int64) (*prepared, error) {
	t := &stored{Layout: j.Table, registry: r}
	rows, err := t.written(0)
	if err != nil {
		return nil, err
	}
	count, err := rows.Base.Count()
	if err != nil {
		return nil, err
	}
	p := &prepared{Joined: j, isRequired: !j.Optional, padding: bytes.Repeat([]byte(value.NullCell), len(j.Columns))}
	p.rows = &rankRange{table: t, whole: &entryRange{path: t.Paths[0]}, entries: rows, rows: rows.Base, to: count}
	for _, joined := range j.Parents {
		inOrder := len(joined.By) <= len(t.KeyColumns) && slices.Equal(joined.By, t.KeyColumns[:len(joined.By)])
		children := count
		if inOrder {
			children = 0
		}
		parent, err := r.prepare(joined, children)
		if err != nil {
			return nil, err
		}
		p.parents = append(p.parents, parent)
		p.padding = append(p.padding, parent.padding...)
		p.isRequired = p.isRequired || parent.isRequired
	}
	if lookups >= count && count*heldEntry < heldBytes {
		err = p.hold()
	}
	return p, err
}

// heldEntry is about what a map takes for one row, apart from its bytes.
const heldEntry = 50

// A heldPiece has some rows' keys and cells by turns, each up to its end.
type heldPiece struct {
	text strings.Builder
	ends []int
}

// hold reads all rows on all cores, unless they prove too large.
func (p *prepared) hold() error {
	s := *p.rows
	pieces := startPipeline(s.table.registry.ctx, s.divide(pieceSize), func(n int, yield func(*heldPiece) error) error {
		piece, j := &heldPiece{}, p.newJoiner()
		var cells []byte
		err := s.read(n, func(row *reader) (err error) {
			var ok bool
			if cells, ok, err = j.appendCells(append(cells[:0], 1), row.Row); !ok {
				cells = cells[:0]
			}
			for _, part := range [][]byte{row.Key(), cells} {
				piece.text.Write(part)
				piece.ends = append(piece.ends, piece.text.Len())
			}
			if err == nil && piece.text.Len() > batchBytes {
				err, piece = yield(piece), &heldPiece{}
			}
			return err
		})
		if err != nil {
			return err
		}
		return yield(piece)
	})
	defer pieces.stop()
	held := make(map[string]string, s.to)
	for size := int(s.to) * heldEntry; size < heldBytes; {
		piece, ok, err := pieces.next()
		if !ok {
			p.held = held
			return err
		}
		text, from := piece.text.String(), 0
		for ends := range slices.Chunk(piece.ends, 2) {
			held[text[from:ends[0]]], from = text[ends[0]:ends[1]], ends[1]
		}
		size += len(text)
	}
	return nil
}

// A joiner is one goroutine's use of a prepared table.
type joiner struct {
	*prepared
	lookups []*joiner

	cursor *tree.Cursor
	row    *table.Row
	// by is the raw columns of the last child, for which cells and isKept hold. next and key are scratch.
	by, next, key, cells []byte
	isKept               bool
}

func (p *prepared) newJoiner() *joiner {
	j := &joiner{prepared: p}
	for _, parent := range p.parents {
		j.lookups = append(j.lookups, parent.newJoiner())
	}
	return j
}

// appendCells appends the cells for one of its rows, and reports whether the joins keep that.
func (j *joiner) appendCells(dst []byte, row *table.Row) (_ []byte, isKept bool, _ error) {
	for _, i := range j.Columns {
		dst = value.AppendCell(dst, row.Column(i))
	}
	for _, parent := range j.lookups {
		if err := parent.findFor(row); err != nil || !parent.isKept {
			return dst, false, err
		}
		dst = append(dst, parent.cells...)
	}
	return dst, true, nil
}

// findFor turns to a child's parent.
func (j *joiner) findFor(child *table.Row) error {
	j.next = j.next[:0]
	for _, i := range j.By {
		j.next = append(j.next, child.Raw(i)...)
	}
	if bytes.Equal(j.next, j.by) {
		return nil
	}
	j.by, j.next = j.next, j.by
	j.cells, j.isKept = append(j.cells[:0], j.padding...), !j.isRequired
	j.key = j.key[:0]
	for _, i := range j.By {
		v := child.Column(i)
		if v.IsNull() {
			return nil
		}
		j.key = value.AppendKey(j.key, v)
	}
	if j.held == nil {
		return j.findInTree()
	}
	if cells, ok := j.held[string(j.key)]; ok {
		j.cells, j.isKept = append(j.cells[:0], cells[min(1, len(cells)):]...), cells != ""
	}
	return nil
}

func (j *joiner) findInTree() error {
	if j.cursor == nil {
		j.cursor, j.row = finder(j.rows.rows), j.Table.NewRow()
	}
	if !j.cursor.Find(j.key) {
		return j.cursor.Err()
	}
	err := j.row.Reset(j.key, j.cursor.Value())
	if err == nil {
		j.cells, j.isKept, err = j.appendCells(j.cells[:0], j.row)
	}
	return err
}
