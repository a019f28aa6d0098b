package merge_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A bench is a graph over a store that counts its reads, with a first commit of one table of any size.
type bench struct {
	chunk.Store
	t     testing.TB
	reads atomic.Int64
	graph *history.Graph
	base  *history.Commit
}

func (b *bench) Get(h chunk.Hash) ([]byte, error) {
	b.reads.Add(1)
	return b.Store.Get(h)
}

func (b *bench) ok(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// forget empties every cache.
func (b *bench) forget() {
	b.graph = history.New(table.NewEnv(b, b.t.TempDir, nil))
	b.reads.Store(0)
}

func keyOf(id int) []byte { return value.AppendKey(nil, value.Int(int64(id))) }

func cellsOf(a, b int) []byte {
	return value.AppendCell(value.AppendCell(nil, value.Int(int64(a))), value.Int(int64(b)))
}

func newBench(t testing.TB, rows int) *bench {
	b := &bench{Store: new(chunk.Memory), t: t}
	b.forget()
	integer := value.Type{Kind: value.KindInteger}
	l, err := table.Compile(table.Schema{Name: "t", Key: []string{"id"},
		Columns: []table.Column{{Name: "id", Type: integer}, {Name: "a", Type: integer, NotNull: true}, {Name: "b", Type: integer}}})
	b.ok(err)
	filled, err := b.graph.Env.Trees.Open(chunk.Hash{}).Apply(t.Context(), func(yield func(tree.Edit, error) bool) {
		for id := 0; id < rows && yield(tree.Edit{Key: keyOf(id), Value: cellsOf(0, 0)}, nil); {
			id++
		}
	})
	b.ok(err)
	data, err := b.graph.Env.Empty().With(table.Table{Layout: l, Rows: filled})
	b.ok(err)
	b.base, err = b.graph.Write(t.Context(), history.Draft{Data: data})
	b.ok(err)
	return b
}

// commit gives count rows, from first on, these cells.
func (b *bench) commit(first, count int, cells []byte) *history.Commit {
	data, err := b.graph.Snapshot(b.t.Context(), b.base)
	b.ok(err)
	editor := data.Edit()
	rows, err := editor.Table("t")
	b.ok(err)
	for id := range count {
		b.ok(rows.Set(keyOf(first+id), cells))
	}
	data, err = editor.Snapshot(b.t.Context())
	b.ok(err)
	c, err := b.graph.Write(b.t.Context(), history.Draft{Parents: []*history.Commit{b.base}, Data: data, Author: "ana"})
	b.ok(err)
	return c
}

// merge merges with empty caches, and returns the chunks that it read.
func (b *bench) merge(ours, theirs *history.Commit) (conflict.Result, int64) {
	b.forget()
	result, err := conflict.Merge(b.t.Context(), b.graph, nil, ours, []conflict.Source{{Name: "theirs", Commit: theirs}}, conflict.Plain)
	b.ok(err)
	return result, b.reads.Load()
}

// oneCell returns the chunks that are read to compare the trees of two commits which differ in one cell, and to
// merge two such commits.
func oneCell(t testing.TB, rows int) (diff, merged int64) {
	b := newBench(t, rows)
	ours := b.commit(rows/2, 1, cellsOf(1, 0))
	theirs := b.commit(rows/2, 1, cellsOf(0, 1))
	b.forget()
	was, err := b.graph.Snapshot(t.Context(), b.base)
	b.ok(err)
	now, err := b.graph.Snapshot(t.Context(), ours)
	b.ok(err)
	for _, err := range tree.Diff(was.At(0).Rows, now.At(0).Rows) {
		b.ok(err)
	}
	diff = b.reads.Load()
	result, merged := b.merge(ours, theirs)
	if cells, _, _ := result.Data.At(0).Rows.Get(keyOf(rows / 2)); string(cells) != string(cellsOf(1, 1)) {
		t.Fatalf("the merged row is %x", cells)
	}
	return diff, merged
}

func BenchmarkOneCell(b *testing.B) {
	for _, rows := range []int{250_000, 25_000_000} {
		b.Run(fmt.Sprint(rows), func(b *testing.B) {
			for b.Loop() {
				diff, merged := oneCell(b, rows)
				b.ReportMetric(float64(diff), "diff-chunks")
				b.ReportMetric(float64(merged), "merge-chunks")
				b.ReportMetric(0, "ns/op")
			}
		})
	}
}

func TestCostFollowsTheSmallerSide(t *testing.T) {
	if diff, merged := oneCell(t, 200_000); diff > 15 || merged > 25 {
		t.Errorf("for one cell, a diff read %d chunks and a merge %d", diff, merged)
	}
	b := newBench(t, 200_000)
	small := b.commit(5, 1, cellsOf(1, 0))
	large := b.commit(0, 90_000, cellsOf(0, 1))
	forward, forwardReads := b.merge(small, large)
	backward, backwardReads := b.merge(large, small)
	if forward.Data.Hash() != backward.Data.Hash() || forward.Parents[0].Hash != small.Hash || max(forwardReads, backwardReads) > 25 {
		t.Errorf("merging one row and 90,000 read %d chunks one way and %d the other", forwardReads, backwardReads)
	}
	if clashed, reads := b.merge(b.commit(5, 1, cellsOf(0, 2)), large); clashed.Conflicts != 1 || reads > 25 {
		t.Errorf("a clash with 90,000 rows left %d conflicts and read %d chunks", clashed.Conflicts, reads)
	}
}

// The cheap direction must give what the plain one does. Merging a trifle first makes a merge take the plain one.
func TestClashesAreAlikeInTheCheapDirection(t *testing.T) {
	l := newLab(t).exec(`CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT, CHECK (a + b < 100)); CREATE TABLE trifle (id INTEGER PRIMARY KEY);
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 6000) INSERT INTO t SELECT i, 0, -i FROM n`).commit()
	l.on("trifle").exec("INSERT INTO trifle VALUES (1)").commit()
	l.on("large").exec("UPDATE t SET id = 9001 WHERE id = 4; DELETE FROM t WHERE id = 5; UPDATE t SET a = 1 WHERE id < 9000; UPDATE t SET b = 50 WHERE id = 6").commit()
	for _, more := range []string{"", "UPDATE t SET a = 60 WHERE id = 6"} {
		l.fork("small", "main").exec("UPDATE t SET a = 2, b = 7 WHERE id IN (1, 4, 5); DELETE FROM t WHERE id = 2; UPDATE t SET id = 9002 WHERE id = 3").exec(more).commit()
		outcome := func(sources ...string) []string {
			l.fork("curator", "small").merge(sources...)
			return append(l.rows("SELECT * FROM trail_conflicts"), l.rows("SELECT * FROM t WHERE id < 9 OR id > 9000")...)
		}
		if cheap, plain := outcome("large"), outcome("trifle", "large"); !slices.Equal(cheap, plain) || !l.clashesOnTrial("small", "large") {
			t.Errorf("the cheap direction gives\n%s\nand the plain one\n%s", strings.Join(cheap, "\n"), strings.Join(plain, "\n"))
		}
	}
}

func TestLargeChangesAreCheckedAndClashToo(t *testing.T) {
	long.Only(t)
	b := newBench(t, 150_000)
	const count = 70_000 // more than a step remembers
	result, _ := b.merge(b.commit(count-2, 3, cellsOf(1, 0)), b.commit(0, count, cellsOf(2, 0)))
	if result.Conflicts != 2 {
		t.Errorf("got %d cell conflicts, want 2", result.Conflicts)
	}
	if result, _ = b.merge(b.commit(count, count, cellsOf(1, 0)), b.commit(0, count, []byte{})); result.Conflicts != count {
		t.Errorf("got %d NOT NULL conflicts, want %d", result.Conflicts, count)
	}
}

func TestMalformedRowsAreAnError(t *testing.T) {
	b := newBench(t, 10)
	ours := b.commit(1, 1, cellsOf(1, 0))
	for name, cells := range map[string][]byte{"cut short": {0x08, 1}, "too many cells": append(cellsOf(1, 1), 0x81), "wrong class": {0x21, 'x'}} {
		for _, id := range []int{2, 50} {
			m, err := merge.Start(t.Context(), b.graph, ours)
			b.ok(err)
			if _, err := m.TryAdd(t.Context(), b.commit(id, 1, cells)); !errors.Is(err, chunk.ErrCorrupt) {
				t.Errorf("%s in row %d: got %v", name, id, err)
			}
			if result, err := m.Result(t.Context()); err != nil || result.Data.Hash() != ours.Snapshot {
				t.Errorf("%s in row %d: the merger changed, or %v", name, id, err)
			}
		}
	}
}

// Old trees can cost seconds to build, so a laptop that was away during a migration must not need any.
func TestStaleBacklogBuildsNoOldTree(t *testing.T) {
	l := newLab(t).exec(twoRows).commit()
	l.on("away").exec("UPDATE t SET n = 1, tally = tally + 1 WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (3, 3, NULL, 3)").commit()
	l.on("main").exec(`ALTER TABLE t RENAME n TO m; ALTER TABLE t ALTER COLUMN m TYPE REAL; ALTER TABLE t ADD gear TEXT NOT NULL DEFAULT 'net';
		ALTER TABLE t DROP ring; ALTER TABLE t RENAME TO u; UPDATE u SET tally = tally + 1 WHERE id = 1`).commit()
	_, err := l.repo.Collect(t.Context())
	l.ok(err)
	r, err := repo.Open("/db", repo.Options{FS: l.repo.FS})
	l.ok(err)
	l = labOn(t, r)
	if l.clashesOnTrial("main", "away") || r.Graph.Built(l.head("away")) || r.Graph.Built(l.head("main~1")) {
		t.Error("the trial clashed, or built an old tree")
	}
	l.merge("away")
	l.want("SELECT * FROM u", "1,1.0,2,net / 3,3.0,3,net")
}

// An answer to a tangle takes all its rows out, and then looks each key up before it puts that row back.
func TestFindingAKeyReadsNoneOfTheDeletedRowsAfterIt(t *testing.T) {
	const count = 20_000
	b := newBench(t, count)
	b.forget()
	data, err := b.graph.Env.Load(b.base.Snapshot)
	b.ok(err)
	rows, err := data.Edit().Table("t")
	b.ok(err)
	for id := range count {
		b.ok(rows.Set(keyOf(id), nil))
	}
	b.reads.Store(0)
	for key, err := range rows.Find(t.Context(), rows.KeyColumns, []value.Value{value.Int(0)}) {
		t.Fatalf("found the deleted row %x (%v)", key, err)
	}
	if reads := b.reads.Load(); reads > 3 {
		t.Errorf("looking for one key read %d chunks", reads)
	}
}
