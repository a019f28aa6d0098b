package season

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
)

// found makes the tables, and gives every laptop a copy.
func (s *season) found(ctx context.Context) error {
	_, err := s.session.Exec(ctx, `
		CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER);
		CREATE TABLE sites (id INTEGER PRIMARY KEY, name INTEGER);
		WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i + 1 < ?) INSERT INTO sites SELECT i, -1 FROM s`, s.HotRows)
	if err != nil {
		return err
	}
	_, err = s.session.Exec(ctx, `
		CREATE TABLE tallies (id INTEGER PRIMARY KEY, n COUNTER);
		WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i + 1 < ?) INSERT INTO tallies SELECT i, 0 FROM s`, s.Tallies)
	if err != nil {
		return err
	}
	err = s.edit(ctx, func(w *repo.Work) error { return w.Commit(ctx, s.sign("office"), "Begin") })
	s.laptops = slices.Repeat([]laptop{{head: s.shared}}, s.Laptops)
	return err
}

// commitBacklog commits a laptop's work since its last sync. No two backlogs have a key or a corrected value in common.
func (s *season) commitBacklog(ctx context.Context, i int) (*history.Commit, error) {
	head := s.laptops[i].head
	data, err := s.repo.Graph.Snapshot(ctx, head)
	if err != nil {
		return nil, err
	}
	e := data.Edit()
	err = put(e, "sites", s.random.IntN(s.HotRows), s.Syncs)
	for n := 0; n < s.NewRows && err == nil; n++ {
		err = put(e, "counts", s.Syncs*s.NewRows+n, 1)
	}
	if err == nil {
		data, err = e.Snapshot(ctx)
	}
	if err != nil {
		return nil, err
	}
	who := s.sign(fmt.Sprint("laptop ", i))
	return s.repo.Graph.Write(ctx, history.Draft{Parents: []*history.Commit{head}, Data: data, Author: who.Author, Time: who.Time})
}

func put(e *table.Editor, name string, id, n int) error {
	rows, err := e.Table(name)
	if err != nil {
		return err
	}
	row := []value.Value{value.Int(int64(id)), value.Int(int64(n))}
	return rows.Set(value.AppendKey(nil, row[0]), rows.AppendCells(nil, row))
}

func (s *season) checkRows(ctx context.Context) error {
	data, err := s.repo.Graph.Snapshot(ctx, s.shared)
	if err != nil {
		return err
	}
	counts, err := data.Table("counts")
	if err != nil {
		return err
	}
	got, err := counts.Rows.Count()
	if want := int64(s.Syncs * s.NewRows); err == nil && got != want {
		return fmt.Errorf("the shared branch ends with %d new rows, not %d", got, want)
	}
	return err
}
