package lineage

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/history/historytest"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// cellsOf returns a row of a version's own snapshot, by column.
func cellsOf(v historytest.Version, key []byte) map[table.ID]string {
	t := v.Data.At(0)
	cells, ok, err := t.Rows.Get(key)
	if !must.Get(ok, err) {
		return nil
	}
	row := t.NewRow()
	byColumn := map[table.ID]string{}
	must.Do(row.Reset(key, cells))
	for i, c := range t.Columns {
		byColumn[c.ID] = row.Column(i).String()
	}
	return byColumn
}

// modelWriter blames a cell by looking at the snapshots alone.
func modelWriter(all map[chunk.Hash]historytest.Version, memo map[*history.Commit]*history.Commit, v historytest.Version, key []byte, column table.ID) *history.Commit {
	if writer, ok := memo[v.Commit]; ok {
		return writer
	}
	var writers []*history.Commit
	for _, h := range v.Commit.Parents {
		if was, ok := cellsOf(all[h], key)[column]; ok && was == cellsOf(v, key)[column] {
			writers = append(writers, modelWriter(all, memo, all[h], key, column))
		}
	}
	memo[v.Commit] = v.Commit
	for i, writer := range writers {
		if i == 0 || history.NewestFirst(writer, memo[v.Commit]) < 0 && !all[v.Commit.Parents[0]].Ancestors[writer.Hash] {
			memo[v.Commit] = writer
		}
	}
	return memo[v.Commit]
}

func TestBlameAgreesWithSnapshotsAndBuildsNone(t *testing.T) {
	for seed := range uint64(40) {
		chunks, copied := &chunk.Memory{}, &chunk.Memory{}
		all := historytest.Random(t, rand.New(rand.NewPCG(seed, 2)), history.New(table.NewEnv(chunks, t.TempDir, nil)))
		byHash := map[chunk.Hash]historytest.Version{}
		for _, v := range all {
			byHash[v.Commit.Hash] = v
			historytest.CopyReachable(chunks, copied, v.Commit.Hash)
		}
		g := history.New(table.NewEnv(copied, t.TempDir, nil))
		for i, head := range all[len(all)-4:] {
			if i > 0 {
				must.Do(g.Index(t.Context(), head.Commit))
			}
			lineage := must.Get(Of(g, must.Get(g.Load(head.Commit.Hash)), "t"))
			for k := range int64(12) {
				key := value.AppendKey(nil, value.Int(k))
				writers := must.Get(lineage.Blame(t.Context(), []value.Value{value.Int(k)}))
				if exists := cellsOf(head, key) != nil; exists != (writers != nil) {
					t.Fatalf("seed %d, row %d: exists is %v, but the writers are %v", seed, k, exists, writers)
				}
				for i, got := range writers {
					if want := modelWriter(byHash, map[*history.Commit]*history.Commit{}, head, key, lineage.Layout.Columns[i].ID); got.Hash != want.Hash {
						t.Fatalf("seed %d, row %d, column %d: blamed commit %d, want %d", seed, k, i, got.Time.Unix(), want.Time.Unix())
					}
				}
			}
		}
		if slices.ContainsFunc(all, func(v historytest.Version) bool { return g.Built(v.Commit) }) {
			t.Fatalf("seed %d: a snapshot was built", seed)
		}
	}
}

func TestVersionsHoldEveryEditWithOrWithoutAKey(t *testing.T) {
	for seed := range uint64(40) {
		g := history.New(table.NewEnv(&chunk.Memory{}, t.TempDir, nil))
		all := historytest.Random(t, rand.New(rand.NewPCG(seed, 3)), g)
		head := all[len(all)-1]
		if seed%4 > 0 {
			must.Do(g.Index(t.Context(), head.Commit))
		}
		lineage := must.Get(Of(g, head.Commit, "t"))
		list := func(k int64, key ...value.Value) (lines []string, commits []chunk.Hash) {
			for v, err := range lineage.Versions(t.Context(), key) {
				if must.Get(v, err).Row()[0].Int() == k {
					lines = append(lines, fmt.Sprint(v.Commit.Time.Unix(), v.Old, v.New))
					commits = append(commits, v.Commit.Hash)
				}
			}
			return lines, commits
		}
		for k := range int64(12) {
			scanned, commits := list(k)
			if found, _ := list(k, value.Int(k)); !slices.Equal(found, scanned) {
				t.Fatalf("seed %d, row %d: by key %q, by scan %q", seed, k, found, scanned)
			}
			requireEveryValue(t, lineage, head, k)
			for _, v := range all {
				if !head.Ancestors[v.Commit.Hash] || len(v.Commit.Parents) != 1 {
					continue
				}
				parent := all[slices.IndexFunc(all, func(p historytest.Version) bool { return p.Commit.Hash == v.Commit.Parents[0] })]
				key := value.AppendKey(nil, value.Int(k))
				was, now := cellsOf(parent, key), cellsOf(v, key)
				edited := slices.ContainsFunc(lineage.Layout.Columns, func(c table.Column) bool { return was[c.ID] != now[c.ID] })
				for _, d := range must.Get(table.Diff(t.Context(), parent.Data, v.Data)).Tables {
					for c, err := range d.Rows {
						edited = edited || slices.Equal(must.Get(c, err).Key, key)
					}
				}
				if edited != slices.Contains(commits, v.Commit.Hash) {
					t.Fatalf("seed %d, row %d: commit %d edited it is %v, but the versions are %q", seed, k, v.Commit.Time.Unix(), edited, scanned)
				}
			}
		}
	}
}

// requireEveryValue demands that each of a row's values in head is in one of its versions.
func requireEveryValue(t *testing.T, lineage *Lineage, head historytest.Version, k int64) {
	t.Helper()
	missing := cellsOf(head, value.AppendKey(nil, value.Int(k)))
	for v, err := range lineage.Versions(t.Context(), []value.Value{value.Int(k)}) {
		for i, cell := range must.Get(v, err).New {
			if id := lineage.Layout.Columns[i].ID; missing[id] == cell.String() {
				delete(missing, id)
			}
		}
	}
	if len(missing) > 0 {
		t.Fatalf("no version of row %d has %v", k, missing)
	}
}

// A table goes whole into the commit that loads it, and into one that changes most of its rows.
func TestVersionsUnderAKeyPrefixOfTablesThatAreHeldWhole(t *testing.T) {
	const rows = history.Bulk + 10
	g := history.New(table.NewEnv(&chunk.Memory{}, t.TempDir, nil))
	number := value.Type{Kind: value.KindInteger}
	columns := []table.Column{{Name: "site", Type: number}, {Name: "k", Type: number}, {Name: "n", Type: number}}
	layout := must.Get(table.Compile(table.Schema{Name: "t", Key: []string{"site", "k"}, Columns: columns}))
	keyOf := func(site, k int64) []byte {
		return value.AppendKey(value.AppendKey(nil, value.Int(site)), value.Int(k))
	}
	// commit gives site 1 these values by k, and every row of site 2 the value rest.
	commit := func(first map[int64]int64, rest int64, parents ...*history.Commit) *history.Commit {
		editor := g.Env.Trees.Open(chunk.Hash{}).Edit()
		for k, n := range first {
			must.Do(editor.Put(keyOf(1, k), value.AppendCell(nil, value.Int(n))))
		}
		for k := range int64(rows) {
			must.Do(editor.Put(keyOf(2, k), value.AppendCell(nil, value.Int(rest))))
		}
		data := must.Get(g.Env.Empty().With(table.Table{Layout: layout, Rows: must.Get(editor.Flush(t.Context()))}))
		c := must.Get(g.Write(t.Context(), history.Draft{Data: data, Parents: parents}))
		if !c.ChangeAt(0).Whole {
			t.Fatal("the commit holds edits")
		}
		return c
	}
	load := commit(map[int64]int64{1: 10, 2: 20, 3: 30}, 0)
	lineage := must.Get(Of(g, commit(map[int64]int64{2: 21, 3: 30, 4: 40}, 1, load), "t"))
	want := func(versions iter.Seq2[Version, error], want ...string) {
		t.Helper()
		var got []string
		for v, err := range versions {
			got = append(got, fmt.Sprint(must.Get(v, err).Old, v.New))
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	want(lineage.Versions(t.Context(), []value.Value{value.Int(1)}),
		"[] [1 1 10]", "[] [1 2 20]", "[] [1 3 30]", "[1 2 20] [1 2 21]", "[] [1 4 40]", "[1 1 10] []")
	want(lineage.HiddenVersions(t.Context(), keyOf(1, 1)), "[] [1 1 10]", "[1 1 10] []")
	want(lineage.HiddenVersions(t.Context(), keyOf(1, 3)), "[] [1 3 30]")
}
