package query

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/merge"
	"tabletrail/internal/repo"
	"tabletrail/internal/sqltext"
)

// A ConflictFilter picks conflict rows: those of one table, those for which an SQL expression holds, or both. With
// a table, the expression may use its key columns.
type ConflictFilter struct{ Table, Where string }

// SQL returns the name of the table that holds the rows, and the condition that picks them.
func (f ConflictFilter) SQL(w *repo.Work) (from, where string, err error) {
	from, where = "trail_conflicts", "true"
	if f.Where != "" {
		depth := 0
		for t := range sqltext.Scan(f.Where) {
			if depth += t.Nesting(); depth < 0 || t.Is(";") || t.Kind == sqltext.Unclosed {
				return "", "", fmt.Errorf("%q is not one SQL expression", f.Where)
			}
		}
		where = "(" + f.Where + "\n)"
	}
	if f.Table != "" {
		if _, err := w.Data.Table(f.Table); err != nil {
			return "", "", err
		}
		from = sqltext.Quote(from + "_" + f.Table)
	}
	return from, where, nil
}

// Resolve takes one side in the conflict rows that match, all or nothing, and returns how many it settled and how
// many remain. A constraint that this breaks is settled for the same side if it matches too. Decisions that differ
// over one cell are left as a new conflict row, unless the side is ours. The session must not be in a transaction.
func (s *Session) Resolve(ctx context.Context, side merge.Side, filter ConflictFilter) (settled, remaining int64, err error) {
	if err := s.Begin(ctx, false); err != nil {
		return 0, 0, err
	}
	defer s.Rollback()
	work := s.txn.state.Work
	if work.Merge.IsZero() {
		return 0, 0, repo.ErrNoMerge
	}
	from, where, err := filter.SQL(work)
	if err != nil {
		return 0, 0, err
	}
	var states []string
	for {
		result, err := s.Exec(ctx, "UPDATE "+from+" SET take = ? WHERE "+where, side.String())
		if err != nil {
			return 0, 0, err
		}
		open, err := openMerge(ctx, s.txn.state)
		if err != nil {
			return 0, 0, err
		}
		data, err := s.txn.state.Editor.Snapshot(ctx)
		if err != nil {
			return 0, 0, err
		}
		settled, remaining = settled+result.Changed, int64(open.Count())
		state := fmt.Sprint(data.Hash(), remaining)
		gone := filter.Table != "" && data.Catalog.Table(filter.Table) == nil
		if result.Changed == 0 || remaining == 0 || gone || slices.Contains(states, state) {
			return settled, remaining, s.Commit(ctx)
		}
		if states = append(states, state); side != merge.Ours && len(states) == 1 {
			where += " AND kind NOT IN ('cell', 'delete', 'schema')"
		}
	}
}
