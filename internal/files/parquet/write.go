// Package parquet reads and writes Parquet files.
package parquet

import (
	"io"
	"math"
	"slices"
	"time"

	pq "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/snappy"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

const (
	secondsInDay = 24 * 60 * 60
	int32Digits  = 9
)

// ordered is a group that keeps its fields in the table's order, where pq.Group sorts them.
type ordered struct {
	pq.Group
	fields []pq.Field
}

func (g ordered) Fields() []pq.Field { return g.fields }

// Write writes a whole table, with its label in the file's metadata. Timestamps are in microseconds, which R and
// pandas read; a column that has a finer one is written as text.
func Write(w io.Writer, t grid.Table) error {
	const groupRows = 1 << 20
	types, err := storedTypes(t)
	if err != nil {
		return err
	}
	root := ordered{Group: pq.Group{}}
	for i, name := range t.Names {
		root.Group[name] = pq.Optional(nodeOf(types[i]))
		root.fields = append(root.fields, pq.Group{name: root.Group[name]}.Fields()[0])
	}
	out := pq.NewWriter(w, pq.NewSchema(t.Name, root), pq.Compression(&snappy.Codec{}), pq.DataPageVersion(1),
		pq.MaxRowsPerRowGroup(groupRows), pq.KeyValueMetadata(grid.LabelName, t.Label()))
	b := &batch{out: out, types: types}
	if err := t.Rows(b.add); err != nil {
		return err
	}
	if err := b.flush(); err != nil {
		return err
	}
	return out.Close()
}

type rowGroupWriter interface {
	pq.RowWriter
	Flush() error
}

// A batch collects rows, since the writer takes many at once faster than one by one.
type batch struct {
	out    rowGroupWriter
	types  []value.Type
	rows   []pq.Row
	values []pq.Value
	texts  []byte
	// size is roughly that of the row group so far.
	size int
}

func (b *batch) add(row []value.Value) error {
	const mostRows, mostBytes = 64, 1 << 20
	for i, v := range row {
		b.size += 8 + len(v.Bytes())
		if v.IsNull() {
			b.values = append(b.values, pq.NullValue().Level(0, 0, i))
			continue
		}
		cell := valueOf(b.types[i], v)
		if cell.Kind() == pq.ByteArray { // whose bytes last only until the next row
			b.texts = append(b.texts, v.Bytes()...)
			cell = pq.ByteArrayValue(b.texts[len(b.texts)-len(v.Bytes()):])
		}
		b.values = append(b.values, cell.Level(0, 1, i))
	}
	if b.rows = append(b.rows, b.values[len(b.values)-len(row):]); len(b.rows) < mostRows && len(b.texts) < mostBytes {
		return nil
	}
	return b.flush()
}

func (b *batch) flush() error {
	const groupBytes = 64 << 20
	_, err := b.out.WriteRows(b.rows)
	b.rows = b.rows[:0]
	b.values = b.values[:0]
	b.texts = b.texts[:0]
	if err != nil || b.size < groupBytes {
		return err
	}
	b.size = 0
	return b.out.Flush()
}

func storedTypes(t grid.Table) ([]value.Type, error) {
	const microseconds = len("2006-01-02 15:04:05.000000")
	types := slices.Clone(t.Types)
	if !slices.Contains(types, value.Type{Kind: value.KindTimestamp}) {
		return types, nil
	}
	return types, t.Rows(func(row []value.Value) error {
		for i, v := range row {
			if types[i].Kind == value.KindTimestamp && len(v.Bytes()) > microseconds {
				types[i].Kind = value.KindText
			}
		}
		return nil
	})
}

func nodeOf(t value.Type) pq.Node {
	switch t.Kind {
	case value.KindInteger, value.KindCounter:
		return pq.Int(64)
	case value.KindReal:
		return pq.Leaf(pq.DoubleType)
	case value.KindDecimal:
		if t.Size <= int32Digits {
			return pq.Decimal(t.Scale, t.Size, pq.Int32Type)
		}
		return pq.Decimal(t.Scale, t.Size, pq.Int64Type)
	case value.KindBlob:
		return pq.Leaf(pq.ByteArrayType)
	case value.KindBoolean:
		return pq.Leaf(pq.BooleanType)
	case value.KindDate:
		return pq.Date()
	case value.KindTimestamp:
		return pq.Timestamp(pq.Microsecond)
	default:
		return pq.String()
	}
}

func valueOf(t value.Type, v value.Value) pq.Value {
	switch t.Kind {
	case value.KindInteger, value.KindCounter:
		return pq.Int64Value(v.Int())
	case value.KindReal:
		return pq.DoubleValue(v.Real())
	case value.KindDecimal:
		scaled := math.Round(v.Real() * math.Pow10(t.Scale))
		if t.Size <= int32Digits {
			return pq.Int32Value(int32(scaled))
		}
		return pq.Int64Value(int64(scaled))
	case value.KindBoolean:
		return pq.BooleanValue(v.Int() != 0)
	case value.KindDate:
		day, _ := time.Parse(time.DateOnly, string(v.Bytes())) // a table holds no other spelling
		return pq.Int32Value(int32(day.Unix() / secondsInDay))
	case value.KindTimestamp:
		instant, _ := time.Parse(time.DateTime, string(v.Bytes()))
		return pq.Int64Value(instant.UnixMicro())
	default:
		return pq.ByteArrayValue(v.Bytes())
	}
}
