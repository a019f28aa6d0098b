package merge

import (
	"bytes"
	"context"
	"iter"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// changesOf returns what a side did to a table. For ours that can be all that happened since an old base, so the
// common paths don't ask.
func (s *step) changesOf(ctx context.Context, p *definitions.Table, side Side) (changes definitions.Changes, err error) {
	l := p.Sides[side]
	if l == nil {
		return changes, nil
	}
	// While the catalog stands, the edits of ours and of the earlier sources can be joined without building the base.
	// After a reversed step both are large, and mostly cancel.
	joined := side == Ours && !s.reversed && s.editor.Catalog().Hash() == s.start.Catalog.Hash()
	if s.deltas[side] == nil {
		delta, err := s.ourChanges(ctx, joined)
		if err != nil {
			return changes, err
		}
		s.deltas[side] = &delta
	}
	for _, t := range s.deltas[side].Tables {
		if t.To != nil && t.To.Name == l.Name {
			changes = definitions.Changes{Rows: t.Rows, Replaced: t.From == nil && p.Sides[Base] != nil}
		}
	}
	if joined && len(s.sources) > 0 {
		now, err := s.treeOf(ctx, p, Ours)
		if err != nil {
			return changes, err
		}
		changes.Rows = chain(changes.All(), tree.Diff(s.start.At(s.start.Catalog.Position(l.Name)).Rows, now))
	}
	return changes, nil
}

// ourChanges returns what ours changed since the base. That leaves out the earlier sources if the caller joins those.
func (s *step) ourChanges(ctx context.Context, joined bool) (table.Delta, error) {
	now := s.ours
	if !joined {
		data, err := s.editor.Snapshot(ctx)
		if err != nil {
			return table.Delta{}, err
		}
		now = Version{Data: &data}
	}
	delta, err := s.base.ChangesTo(ctx, s.graph, now)
	if s.reversed {
		delta = history.Keep(delta)
	}
	return delta, err
}

// mergedChanges returns a side's changes to a table in the merged layout.
func (s *step) mergedChanges(ctx context.Context, p *tablePlan, side Side) (tree.Changes, error) {
	changes, err := s.changesIfAny(ctx, p, side)
	return definitions.Changes{Rows: changes}.All(), err
}

// changesIfAny is mergedChanges, but returns nil if there are surely none.
func (s *step) changesIfAny(ctx context.Context, p *tablePlan, side Side) (tree.Changes, error) {
	if p.Materialize {
		return tree.Diff(p.Materialized[Base], p.Materialized[side]), nil
	}
	changes, err := s.changesOf(ctx, p.Table, side)
	if changes.Rows == nil || err != nil {
		return nil, err
	}
	if p.Sides[side] == p.Layout {
		return changes.Rows, nil
	}
	return rowops.ConvertChanges(p.Converter(side), changes.Rows), nil
}

// chain returns the net effect of two sets of changes, one made after the other.
func chain(first, second tree.Changes) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		next, stop := iter.Pull2(second)
		defer stop()
		later := &lookahead{next: next}
		later.advance()
		for c, err := range first {
			if err != nil {
				yield(c, err)
				return
			}
			isBefore := func(key []byte) bool { return bytes.Compare(key, c.Key) < 0 }
			if !later.yieldWhile(isBefore, yield) || !later.yieldJoined(c, yield) {
				return
			}
		}
		later.yieldWhile(func([]byte) bool { return true }, yield)
	}
}

// A lookahead holds the next change of a stream. Its methods that yield report whether to go on.
type lookahead struct {
	next   func() (tree.Change, error, bool)
	change tree.Change
	err    error
	more   bool
}

func (l *lookahead) advance() { l.change, l.err, l.more = l.next() }

// yieldWhile passes on the stream's changes for as long as their keys are wanted.
func (l *lookahead) yieldWhile(wanted func(key []byte) bool, yield func(tree.Change, error) bool) bool {
	for l.more && (l.err != nil || wanted(l.change.Key)) {
		if !yield(l.change, l.err) || l.err != nil {
			return false
		}
		l.advance()
	}
	return true
}

// yieldJoined yields an earlier change, joined with the stream's next one if that is to the same row.
func (l *lookahead) yieldJoined(earlier tree.Change, yield func(tree.Change, error) bool) bool {
	sameRow := l.more && bytes.Equal(l.change.Key, earlier.Key)
	if sameRow {
		earlier.New = l.change.New
	}
	if !tree.SameValue(earlier.Old, earlier.New) && !yield(earlier, nil) {
		return false
	}
	if sameRow {
		l.advance()
	}
	return true
}
