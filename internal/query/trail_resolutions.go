package query

import (
	"cmp"
	"context"
	"iter"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// resolutionTable provides trail_resolutions: each conflict row that was settled in the branch's history, newest commit first.
func resolutionTable(name string, _ *table.Catalog) *Virtual {
	if name != "trail_resolutions" {
		return nil
	}
	v := &Virtual{Rows: resolutionRows}
	for _, name := range append(record.ResolutionColumns(), "decided_by", "decided_at", "commit_hash", "message") {
		column := VirtualColumn{Name: name}
		if name == "decided_at" {
			column.Type = value.Type{Kind: value.KindTimestamp}
		}
		v.Columns = append(v.Columns, column)
	}
	return v
}

func resolutionRows(ctx context.Context, s *State, _ []value.Value) iter.Seq2[VirtualRow, error] {
	return func(yield func(VirtualRow, error) bool) {
		g := s.Work.Repo.Graph
		for c, err := range g.LogOf(history.Deciding(), s.Work.Head) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				yield(VirtualRow{}, err)
				return
			}
			if c.Resolutions.IsZero() && !c.TurnsDown() {
				continue
			}
			decided := []value.Value{value.Text(c.Author), value.Text(c.Time.UTC().Format(time.DateTime)), value.Text(c.Hash.String()), value.Text(c.Message)}
			for r, err := range record.Answers(g, c) {
				if !yield(VirtualRow{Values: append(r.Values, decided...)}, err) || err != nil {
					return
				}
			}
		}
	}
}
