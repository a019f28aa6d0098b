package files

import (
	"cmp"
	"errors"

	"tabletrail/internal/data/value"
)

// A rowBatch holds whole rows, end to end, and the bytes of their texts.
type rowBatch struct {
	values []value.Value
	texts  []byte
	width  int
}

func (b *rowBatch) add(row []value.Value) {
	b.width = len(row)
	for _, v := range row {
		start := len(b.texts)
		switch v.Class() {
		case value.ClassText:
			b.texts = append(b.texts, v.Bytes()...)
			v = value.TextBytes(b.texts[start:len(b.texts):len(b.texts)])
		case value.ClassBlob:
			b.texts = append(b.texts, v.Bytes()...)
			v = value.Blob(b.texts[start:len(b.texts):len(b.texts)])
		}
		b.values = append(b.values, v)
	}
}

var errUnwanted = errors.New("no more rows are wanted")

// readAhead visits some rows while another goroutine reads the next ones, since most formats are written on one core.
func readAhead(rows func(func([]value.Value) error) error, visit func([]value.Value) error) (err error) {
	const batches, mostValues, mostBytes = 4, 4096, 256 << 10
	empty, full := make(chan *rowBatch, batches), make(chan *rowBatch, batches)
	for range batches - 1 {
		empty <- new(rowBatch)
	}
	var readErr error
	go func() {
		defer close(full)
		b := new(rowBatch)
		readErr = rows(func(row []value.Value) error {
			if b.add(row); len(b.values) < mostValues && len(b.texts) < mostBytes {
				return nil
			}
			full <- b
			if b = <-empty; b == nil {
				return errUnwanted
			}
			return nil
		})
		if readErr == nil {
			full <- b
		}
	}()
	for b := range full { // to the end even after a failure, so that the reader has stopped
		if err != nil {
			continue
		}
		for at := 0; at < len(b.values) && err == nil; at += b.width {
			err = visit(b.values[at : at+b.width : at+b.width])
		}
		if err != nil {
			close(empty)
			continue
		}
		b.values = b.values[:0]
		b.texts = b.texts[:0]
		empty <- b
	}
	return cmp.Or(err, readErr)
}
