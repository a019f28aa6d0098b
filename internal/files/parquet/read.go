package parquet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	pq "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/snappy"
	"github.com/parquet-go/parquet-go/format"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/grid"
)

// guard runs the library, which panics on some damaged files.
func guard(run func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil && !errors.Is(err, io.EOF) {
			err = fmt.Errorf("the Parquet file is damaged: %w", err)
		}
	}()
	return run()
}

// lenientSnappy reads no bytes as no bytes, which is how Spark writes a version 2 page that has only NULLs.
type lenientSnappy struct{ snappy.Codec }

func (c *lenientSnappy) Decode(dst, src []byte) ([]byte, error) {
	if len(src) == 0 {
		return dst[:0], nil
	}
	return c.Codec.Decode(dst, src)
}

func openFile(data *io.SectionReader) (file *pq.File, err error) {
	err = guard(func() (err error) {
		var tail [4]byte
		if _, err := data.ReadAt(tail[:], data.Size()-8); err != nil || int64(binary.LittleEndian.Uint32(tail[:])) > data.Size() {
			return errors.New("its end is missing")
		}
		file, err = pq.OpenFile(data, data.Size(), pq.SkipPageIndex(true), pq.SkipBloomFilters(true),
			pq.FileCompressionCodecs(append(boundedCodecs(), &lenientSnappy{})...))
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, element := range file.Metadata().Schema {
		if kind, ok := element.Type.Get(); ok && (kind < format.Boolean || kind > format.FixedLenByteArray) {
			return nil, fmt.Errorf("the Parquet file is damaged: column %s is of no known type", element.Name)
		}
	}
	return file, nil
}

// Open reads a file's schema.
func Open(in grid.Input) (*grid.File, error) {
	file, err := openFile(in.Data)
	if err != nil {
		return nil, err
	}
	if err := checkPages(in, file); err != nil {
		return nil, err
	}
	var count int64 // by the row groups, since some writers leave the file's own count at zero
	for _, group := range file.RowGroups() {
		count += group.NumRows()
	}
	f := &grid.File{Unit: "row"}
	var fields []*field
	for _, column := range file.Root().Columns() {
		field, err := newField(column, false)
		if err != nil {
			return nil, err
		}
		fields = append(fields, field)
		f.Names = append(f.Names, column.Name())
		f.Types = append(f.Types, field.typ)
	}
	label, _ := file.Lookup(grid.LabelName)
	f.ReadLabel(label)
	f.Scan = func(ctx context.Context, start func() grid.Visitor) error {
		task := progress.Start(ctx, "reading "+in.Table, progress.Rows, count)
		defer task.End()
		visit := start()
		cells := make([]grid.Cell, len(fields))
		values := make(record, len(file.Schema().Columns()))
		var line int64
		err := eachRow(file, func(row pq.Row) error {
			if size(row) > 2*table.MaxRowSize {
				return fmt.Errorf("row %d is larger than any table holds", line+1)
			}
			if err := guard(func() error { return readRow(cells, fields, row, values) }); err != nil {
				return err
			}
			task.Add(1)
			line++
			return errors.Join(visit(line, cells), ctx.Err())
		})
		if err == nil && line != count {
			err = fmt.Errorf("the Parquet file is damaged: it has %d rows, and says that it has %d", line, count)
		}
		return err
	}
	in.Bound(f)
	return f, nil
}

// size returns the bytes of a row's texts and blobs.
func size(row pq.Row) (n int) {
	for _, v := range row {
		if v.Kind() == pq.ByteArray {
			n += len(v.ByteArray())
		}
	}
	return n
}

func eachRow(file *pq.File, visit func(pq.Row) error) error {
	buffer := make([]pq.Row, rowsAtOnce)
	for _, group := range file.RowGroups() {
		if err := eachRowOf(group, buffer, visit); err != nil {
			return err
		}
	}
	return nil
}

func eachRowOf(group pq.RowGroup, buffer []pq.Row, visit func(pq.Row) error) error {
	var rows pq.Rows
	err := guard(func() error {
		rows = group.Rows()
		return checkDictionaries(group)
	})
	for err == nil {
		n := 0
		err = guard(func() (err error) {
			n, err = rows.ReadRows(buffer)
			return err
		})
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		for _, row := range buffer[:n] {
			if err := visit(row); err != nil {
				return err
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	_ = rows.Close() // it only returns buffers
	return nil
}

// checkDictionaries reads the first page of each column. The library verifies a dictionary's checksum only when it
// comes to it in this way, and not when it reads rows.
func checkDictionaries(group pq.RowGroup) error {
	for _, column := range group.ColumnChunks() {
		pages := column.Pages()
		page, err := pages.ReadPage()
		pq.Release(page)
		_ = pages.Close() // it only returns buffers
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}
