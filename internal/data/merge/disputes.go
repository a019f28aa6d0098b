package merge

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/table"
)

// Guard says that ours is the survey's own branch. Work that it has is then never taken back in silence by a hold or
// a rejection that was made elsewhere: those rows clash.
func (m *Merger) Guard() { m.guarded = true }

// markDisputes makes a source's base unknown wherever the sides have decided differently.
func (m *Merger) markDisputes(ctx context.Context, src *source) error {
	if len(src.bases) == 0 || !dispute.Possible(src.brought) {
		return nil
	}
	own, err := m.commitsSince(src.bases)
	if err != nil {
		return err
	}
	sides := dispute.Merge{Graph: m.graph, Common: m.graph.Ancestry(src.bases...), Ours: own, Theirs: src.brought, Guarded: m.guarded}
	sides.Moves = func(from, to *history.Commit, delta table.Delta) ([][]table.KeyChange, error) {
		return m.movesBetween(ctx, from, to, delta)
	}
	src.base, err = dispute.Mark(ctx, sides, src.base)
	return err
}

func (m *Merger) movesBetween(ctx context.Context, from, to *history.Commit, delta table.Delta) ([][]table.KeyChange, error) {
	if from == nil {
		return make([][]table.KeyChange, len(delta.Tables)), nil
	}
	return Input{Base: Version{Commit: from}, Theirs: Version{Commit: to}, Bases: []*history.Commit{from}}.Moves(ctx, m.graph, delta)
}
