package history_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/history/historytest"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

var (
	integer = value.Type{Kind: value.KindInteger}
	words   = value.Type{Kind: value.KindText}
)

// reshaped returns some tables with one of them made, dropped or declared anew.
func reshaped(t *testing.T, r *rand.Rand, data table.Snapshot, name string, n int) table.Snapshot {
	tables := data.Tables()
	at := data.Catalog.Position(name)
	if at < 0 {
		schema := table.Schema{Name: name, Key: []string{"k"}, Columns: []table.Column{{Name: "k", Type: integer}, {Name: "a", Type: integer}}}
		return must.Get(data.With(table.Table{Layout: must.Get(table.Compile(schema)), Rows: data.Env.Trees.Open(chunk.Hash{})}))
	}
	schema := tables[at].Clone()
	last := len(schema.Columns) - 1
	switch choice := r.IntN(6); {
	case choice == 0:
		return must.Get(data.Env.Assemble(slices.Delete(tables, at, at+1), nil))
	case choice == 1 && last > 1:
		schema.Columns = slices.Delete(schema.Columns, 1, 2)
	case choice == 2 && schema.Columns[last].Fill == nil:
		schema.Columns[last].Type = words
	case choice == 3:
		schema.Columns = append(schema.Columns, table.Column{Name: fmt.Sprint("c", n), Type: integer, Fill: value.AppendCell(nil, value.Int(7))})
	default:
		schema.Columns = append(schema.Columns, table.Column{Name: fmt.Sprint("c", n), Type: integer})
	}
	next := must.Get(table.Compile(schema))
	return must.Get(data.With(table.Table{Layout: next, Rows: must.Get(data.Env.Carry(t.Context(), tables[at], next))}))
}

func withRandomRow(t *testing.T, r *rand.Rand, data table.Snapshot, name string) table.Snapshot {
	e := data.Edit()
	rows := must.Get(e.Table(name))
	row := make([]value.Value, len(rows.Columns))
	for i, column := range rows.Columns {
		if i == 0 || r.IntN(2) == 0 {
			row[i] = must.Get(column.Type.Coerce(value.Int(r.Int64N(8))))
		}
	}
	must.Do(rows.Set(must.Get(rows.AppendKey(nil, row)), rows.AppendCells([]byte{}, row)))
	return must.Get(e.Snapshot(t.Context()))
}

// reshapingLine writes a line of commits that edit three tables, and now and then reshape one.
func reshapingLine(t *testing.T, r *rand.Rand, g *history.Graph) []*history.Commit {
	data := g.Env.Empty()
	var line []*history.Commit
	for n := range 120 {
		name := []string{"x", "y", "z"}[r.IntN(3)]
		if data.Catalog.Table(name) == nil || r.IntN(8) == 0 {
			data = reshaped(t, r, data, name, n)
		}
		if data.Catalog.Table(name) != nil {
			data = withRandomRow(t, r, data, name)
		}
		line = append(line, must.Get(g.Write(t.Context(), history.Draft{Parents: line[max(0, n-1):], Data: data})))
	}
	return line
}

func TestTablesAreBuiltBackwardsAcrossChangesOfSchema(t *testing.T) {
	for seed := range uint64(long.Size(6, 30)) {
		r := rand.New(rand.NewPCG(seed, 5))
		written := &chunk.Memory{}
		g := history.New(table.NewEnv(written, t.TempDir, nil))
		line := reshapingLine(t, r, g)
		head := line[len(line)-1]
		for back := 1; back < 50; back += 6 {
			copied := &chunk.Memory{}
			historytest.CopyReachable(written, copied, head.Hash)
			historytest.CopyReachable(written, copied, head.Snapshot)
			fresh := history.New(table.NewEnv(copied, t.TempDir, nil))
			fresh.Anchor(head.Hash)
			if seed%2 == 0 {
				must.Do(fresh.Index(t.Context(), head))
			}
			old := line[len(line)-1-back]
			for i := len(line) - back; i < min(len(line), len(line)-back+6); i++ {
				want := must.Get(table.Diff(t.Context(), must.Get(g.Snapshot(t.Context(), line[i-1])), must.Get(g.Snapshot(t.Context(), line[i]))))
				if got := must.Get(g.Delta(t.Context(), line[i-1], line[i])); listChanges(got) != listChanges(want) || len(got.Tables) != len(want.Tables) {
					t.Fatalf("seed %d: commit %d changed\n%swant\n%s", seed, i, listChanges(got), listChanges(want))
				}
			}
			if got, err := fresh.Snapshot(t.Context(), old); err != nil || got.Hash() != old.Snapshot {
				t.Fatalf("seed %d, %d back: the tables differ: %v", seed, back, err)
			}
		}
	}
}
