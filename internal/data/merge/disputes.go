package merge

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// Guard says that ours is the survey's own branch. Work that it has is then never taken back in silence by a hold or
// a rejection that was made elsewhere: those rows clash.
func (m *Merger) Guard() { m.guarded = true }

// Doubt has the merge of a commit clash in some places, wherever the sides differ there.
func (m *Merger) Doubt(theirs *history.Commit, places []dispute.Doubt) {
	m.doubted = theirs
	m.doubts = places
}

// markDisputes makes a source's base unknown wherever the sides have decided differently.
func (m *Merger) markDisputes(ctx context.Context, src *source) (err error) {
	if src.theirs.Commit == m.doubted {
		if src.base, err = dispute.MarkDoubts(ctx, m.graph, src.base, m.doubts); err != nil {
			return err
		}
	}
	if len(src.bases) == 0 || !dispute.Possible(src.brought) {
		return nil
	}
	own, err := m.commitsSince(src.bases)
	if err != nil {
		return err
	}
	sides := dispute.Merge{Graph: m.graph, Common: m.graph.Ancestry(src.bases...), Ours: own, Theirs: src.brought, Guarded: m.guarded}
	sides.Catalog = m.editor.Catalog()
	if slices.ContainsFunc(src.brought, func(c *history.Commit) bool { return !c.Resolutions.IsZero() }) {
		if sides.Open, err = m.settledSoFar(); err != nil {
			return err
		}
	}
	sides.Moves = func(from, to *history.Commit, delta table.Delta) ([][]table.KeyChange, error) {
		return m.movesBetween(ctx, from, to, delta)
	}
	src.base, src.asked, err = dispute.Mark(ctx, sides, src.base)
	return err
}

func (m *Merger) movesBetween(ctx context.Context, from, to *history.Commit, delta table.Delta) ([][]table.KeyChange, error) {
	if from == nil {
		return make([][]table.KeyChange, len(delta.Tables)), nil
	}
	return Input{Base: Version{Commit: from}, Theirs: Version{Commit: to}, Bases: []*history.Commit{from}}.Moves(ctx, m.graph, delta)
}

// settledSoFar returns the resolutions of the conflicts that were settled between sources.
func (m *Merger) settledSoFar() (all []record.Resolution, err error) {
	if m.settled == nil {
		return nil, nil
	}
	log := m.settled.Cursor()
	for log.Next() {
		if r, ok := record.DecodeResolution(bytes.Clone(log.Key()), bytes.Clone(log.Value())); ok {
			all = append(all, r)
		}
	}
	return all, log.Err()
}
