package border

import (
	"bytes"
	"context"
	"fmt"
	"maps"

	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// Compare holds some regions' tables against their parts of a snapshot, row by row in one pass, and writes nothing. It
// returns the first difference of each region that has any.
func Compare(ctx context.Context, m *Map, data table.Snapshot, parts map[string]table.Snapshot) (differences map[string]string, err error) {
	differences = map[string]string{}
	readers := map[string]*partReader{}
	for region, part := range parts {
		if part.Catalog.Hash() != data.Catalog.Hash() {
			differences[region] = "its definitions are not the whole survey's"
			continue
		}
		if part, err = rules.PutRow(ctx, part, rules.Region, ""); err != nil {
			return nil, err
		}
		readers[region] = &partReader{part: part}
	}
	router := NewRouter(m, data)
	for position, t := range data.Tables() {
		if err := router.compareTable(ctx, t, position, readers); err != nil {
			return nil, err
		}
	}
	for region, reader := range readers {
		if reader.difference != "" {
			differences[region] = reader.difference
		}
	}
	return differences, nil
}

func (r *Router) compareTable(ctx context.Context, t table.Table, position int, readers map[string]*partReader) error {
	if r.IsShared(t.Layout) {
		readers = maps.Clone(readers)
		maps.DeleteFunc(readers, func(_ string, p *partReader) bool { return p.part.At(position).Rows.Root() == t.Rows.Root() })
	}
	if len(readers) == 0 {
		return nil
	}
	for _, reader := range readers {
		reader.layout = t.Layout
		reader.rows = reader.part.At(position).Rows.Sweeper()
	}
	err := r.Each(ctx, t, func(region string, key, cells []byte) error {
		if region == Everywhere {
			for _, reader := range readers {
				reader.expect(key, cells)
			}
		} else if readers[region] != nil {
			readers[region].expect(key, cells)
		}
		return nil
	})
	for _, reader := range readers {
		reader.expect(nil, nil)
		if err == nil {
			err = reader.rows.Err()
		}
	}
	return err
}

// A partReader goes through a region's rows, until it meets a difference.
type partReader struct {
	part       table.Snapshot
	layout     *table.Layout
	rows       *tree.Cursor
	difference string
}

// expect notes a difference unless the next row is this one. A nil key stands for the table's end.
func (p *partReader) expect(key, cells []byte) {
	if p.difference != "" {
		return
	}
	describe := func(what string, key []byte) {
		p.difference = fmt.Sprintf("%s the row of %s with %s", what, p.layout.Name, p.layout.DescribeKey(key))
	}
	switch more := p.rows.Next(); {
	case !more && key == nil:
	case more && (key == nil || bytes.Compare(p.rows.Key(), key) < 0):
		describe("it should not have", p.rows.Key())
	case !more || !bytes.Equal(p.rows.Key(), key):
		describe("it lacks", key)
	case !bytes.Equal(p.rows.Value(), cells):
		describe("it has other values in", key)
	}
}

// Count returns how many rows of the regional tables each region has. Those of none are under Nowhere.
func Count(ctx context.Context, m *Map, data table.Snapshot) (map[string]int64, error) {
	counts := map[string]int64{}
	router := NewRouter(m, data)
	for _, t := range data.Tables() {
		if !m.IsRegional(t.Layout) {
			continue
		}
		err := router.Each(ctx, t, func(region string, _, _ []byte) error {
			counts[region]++
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return counts, nil
}
