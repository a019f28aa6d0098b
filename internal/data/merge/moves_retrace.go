package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// A table that is taken whole from another version has its rows under that version's keys. The moves that lead there
// must be recorded, or a later merge would put an edit in whichever row has come to its key.

// Retrace returns a working set on top of head, in which tables were put back as they are in commit to, with the moves
// that this made. picked says which tables, and is nil for all.
func Retrace(ctx context.Context, g *history.Graph, head, to *history.Commit, restored table.Snapshot, picked func(*table.Layout) bool) (table.Snapshot, error) {
	records, err := recordsBetween(g, head, to)
	if err != nil {
		return restored, err
	}
	e := restored.Edit()
	for _, l := range restored.Catalog.Tables {
		if picked != nil && !picked(l) {
			continue
		}
		if err := replaceMoves(ctx, e, l, records); err != nil {
			return restored, err
		}
	}
	return e.Snapshot(ctx)
}

// RetraceTable is Retrace for an open merge on top of head, which has taken one table from a version.
func RetraceTable(ctx context.Context, g *history.Graph, head *history.Commit, e *table.Editor, l *table.Layout, from Version) error {
	moves, err := e.Moves(ctx)
	if err != nil {
		return err
	}
	start, err := positionOf(g, head, moves)
	if err != nil {
		return err
	}
	end, err := positionOf(g, from.Commit, from.Moves())
	if err != nil {
		return err
	}
	records, err := recordsBetween(g, start.commit, end.commit)
	if err != nil {
		return err
	}
	return replaceMoves(ctx, e, l, appendRecord(records, end.moves, false))
}

// retraceTheirTables records the moves of the tables that a step takes whole from theirs.
func (s *step) retraceTheirTables() error {
	var records []moveRecord
	for _, r := range slices.Backward(s.moves[Ours]) {
		records = appendRecord(records, r.root, !r.undone)
	}
	records = append(records, s.moves[Theirs]...)
	for _, p := range s.plans {
		if p.Only != Theirs {
			continue
		}
		if err := repeatMoves(s.merged, p.Layout, records); err != nil {
			return err
		}
	}
	return nil
}

// replaceMoves makes a table's moves those of some records.
func replaceMoves(ctx context.Context, e *table.Editor, l *table.Layout, records []moveRecord) error {
	if err := e.ForgetMoves(ctx, l); err != nil {
		return err
	}
	return repeatMoves(e, l, records)
}

// repeatMoves records in a table the net moves of some records.
func repeatMoves(e *table.Editor, l *table.Layout, records []moveRecord) error {
	t, err := newMoveTrail(e.Env(), records, []table.KeySpace{l.KeySpace()})
	if err != nil {
		return err
	}
	changes, err := t.changes(func([]byte) bool { return false })
	if err != nil {
		return err
	}
	return e.RecordMoves(l, changes...)
}
