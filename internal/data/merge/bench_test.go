package merge_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files"
	"tabletrail/internal/lab/survey"
	"tabletrail/internal/query/check"
	"tabletrail/internal/repo"
)

var (
	scale = flag.Float64("scale", 0.01, "the size of the benchmarks' survey; 1 is 25 million rows")
	keep  = flag.String("keep", "", "a folder in which to keep the benchmarks' database for the next run")
)

const laptops, clashing = 360, 60

// fleetDatabase returns the folder of a survey with a branch for each laptop's backlog. The last 60 clash with earlier ones.
func fleetDatabase(b *testing.B) string {
	dir := *keep
	if dir == "" {
		dir = b.TempDir()
	} else if _, err := os.Stat(filepath.Join(dir, repo.Folder)); err == nil {
		return dir
	}
	r, err := repo.Init(b.Context(), dir, repo.Authorship{Author: "init"}, repo.Options{Checks: check.Compile})
	if err != nil {
		b.Fatal(err)
	}
	l := labOn(b, r)
	csvs := b.TempDir()
	s, err := survey.New(survey.Spec{Scale: *scale, Seed: 1})
	l.ok(err)
	l.ok(s.Write(b.Context(), csvs))
	l.exec(s.Schema())
	for _, t := range s.Tables {
		_, err := files.ImportFile(b.Context(), r, t.Name, filepath.Join(csvs, t.Name+".csv"), files.ImportOptions{})
		l.ok(err)
	}
	l.exec("CREATE TABLE flags (id INTEGER PRIMARY KEY, raised_by INTEGER)").commit()
	backlogs, err := s.Plan(survey.Shape{Laptops: laptops, Days: 3}, 1)
	l.ok(err)
	heads := make([]*history.Commit, laptops)
	l.ok(table.Each(b.Context(), laptops, func(ctx context.Context, i int) (err error) {
		heads[i], err = commitBacklog(ctx, l.view(), backlogs[i], i)
		return err
	}))
	l.edit(func(w *repo.Work) error {
		for i, head := range heads {
			w.Branches[fmt.Sprint("laptop", i)] = head.Hash
		}
		return nil
	})
	_, err = r.Collect(b.Context()) // which drops the laptops' trees, as they would not be on the one that merges
	l.ok(err)
	return dir
}

func commitBacklog(ctx context.Context, w *repo.Work, backlog *survey.Backlog, laptop int) (head *history.Commit, err error) {
	head = w.Head
	editor := w.Data.Edit()
	flags := &survey.Table{Name: "flags"}
	flagged := survey.Change{Op: survey.Insert, Table: flags, Row: survey.Row{fmt.Sprint(laptop % (laptops - clashing)), fmt.Sprint(laptop)}}
	for _, changes := range backlog.Commits {
		for _, c := range append(slices.Clip(changes), flagged) {
			if err := applyChange(editor, c); err != nil {
				return nil, err
			}
		}
		data, err := editor.Snapshot(ctx)
		if err == nil {
			head, err = w.Repo.Graph.Write(ctx, history.Draft{Parents: []*history.Commit{head}, Data: data, Author: backlog.Name})
		}
		if err != nil {
			return nil, err
		}
	}
	return head, nil
}

func applyChange(editor *table.Editor, c survey.Change) error {
	rows, err := editor.Table(c.Table.Name)
	if err != nil {
		return err
	}
	parse := func(i int, text string) (v value.Value) {
		if text != "" && err == nil {
			v, err = rows.Columns[i].Type.Parse([]byte(text))
		}
		return v
	}
	var row []value.Value
	for i, text := range c.Row {
		row = append(row, parse(i, text))
	}
	key, _ := rows.AppendKey(nil, row)
	if c.Op == survey.Delete {
		return rows.Set(key, nil)
	}
	if c.Op == survey.Update {
		reader := rows.NewRow()
		cells, _ := rows.Get(key)
		err = reader.Reset(key, cells)
		row = reader.AppendValues(nil)
		row[c.Column] = parse(c.Column, c.Value)
	}
	if err != nil {
		return err
	}
	return rows.Set(key, rows.AppendCells(nil, row))
}

func reopen(b *testing.B, dir string) *lab {
	r, err := repo.Open(dir, repo.Options{Checks: check.Compile})
	if err != nil {
		b.Fatal(err)
	}
	return labOn(b, r)
}

// land tries every backlog in turn on a fresh merger. It returns how long each took, and the branches that clashed.
func (l *lab) land(into string) (m *merge.Merger, took []time.Duration, clashed []string) {
	w := l.view()
	m, err := merge.Start(l.Context(), l.repo.Graph, l.head(into))
	l.ok(err)
	for i := range laptops {
		theirs, err := w.Resolve(fmt.Sprint("laptop", i))
		l.ok(err)
		began := time.Now()
		clashes, err := m.TryAdd(l.Context(), theirs)
		took = append(took, time.Since(began))
		if clashes > 0 {
			clashed = append(clashed, fmt.Sprint("laptop", i))
		}
		l.ok(err)
	}
	slices.Sort(took)
	return m, took, clashed
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// BenchmarkFleet opens the database afresh for each run, so that only the system's file cache is warm.
func BenchmarkFleet(b *testing.B) {
	dir := fleetDatabase(b)
	b.Run("TryAdd", func(b *testing.B) {
		for b.Loop() {
			_, took, _ := reopen(b, dir).land("main")
			b.ReportMetric(milliseconds(took[len(took)/2]), "median-ms")
			b.ReportMetric(milliseconds(took[len(took)*99/100]), "p99-ms")
		}
	})
	b.Run("Split", func(b *testing.B) { benchmarkSplit(b, dir) })
	b.Run("Review", func(b *testing.B) {
		l := reopen(b, dir)
		m, _, clashed := l.land("main")
		landed, err := m.Commit(b.Context(), history.Draft{Author: "lander"})
		l.ok(err)
		for b.Loop() {
			b.StopTimer()
			l.fork("curator", landed.Hash.String())
			fresh := reopen(b, dir)
			b.StartTimer()
			b.ReportMetric(float64(fresh.merge(clashed[len(clashed)-clashing:]...)), "conflicts")
			b.StopTimer()
			fresh = reopen(b, dir)
			began := time.Now()
			fresh.resolve(merge.Ours)
			b.ReportMetric(milliseconds(time.Since(began)), "answer-ms")
			fresh.commit()
			b.StartTimer()
		}
	})
}

// benchmarkSplit splits the backlogs that clash, on a laptop that has the tables of the shared head and no others.
func benchmarkSplit(b *testing.B, dir string) {
	for b.Loop() {
		own := b.TempDir()
		if err := os.CopyFS(own, os.DirFS(dir)); err != nil {
			b.Fatal(err)
		}
		l := reopen(b, own)
		m, _, clashed := l.land("main")
		landed, err := m.Commit(b.Context(), history.Draft{Author: "lander"})
		l.ok(err)
		l.edit(func(w *repo.Work) error { return w.MoveTo(b.Context(), landed) })
		_, err = l.repo.Collect(b.Context())
		l.ok(err)

		l = reopen(b, own)
		m, err = merge.Start(b.Context(), l.repo.Graph, l.head("main"))
		l.ok(err)
		splitter := &split.Splitter{Graph: l.repo.Graph}
		var took []time.Duration
		for _, name := range clashed {
			tip := l.head(name)
			began := time.Now()
			_, err := splitter.Split(b.Context(), m, tip)
			took = append(took, time.Since(began))
			l.ok(err)
		}
		b.ReportMetric(milliseconds(took[0]), "first-ms")
		slices.Sort(took)
		b.ReportMetric(milliseconds(took[len(took)/2]), "median-ms")
	}
}
