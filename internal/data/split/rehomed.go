package split

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A row may have got another parent, and then been deleted with that one. The net change shows it only under the first.

// followLastParents picks the deletion of a row if the parent that it had in the end waits, and could not go without that.
func (s *selection) followLastParents(ctx context.Context, p *part, change tree.Change, ties []tie) error {
	if len(s.claimed) == 0 {
		return nil
	}
	last, err := s.lastVersion(ctx, p, change)
	if last != nil && err == nil {
		forced := slices.DeleteFunc(slices.Clone(ties), func(t tie) bool { return !t.clearedByHand })
		s.followChange(p, change, forced, last, nil)
	}
	return err
}

// wantLastParents enters in s.wanted the claims to which followLastParents would have a change yield.
func (s *selection) wantLastParents(ctx context.Context, p *part, change tree.Change, ties []tie) error {
	last, err := s.lastVersion(ctx, p, change)
	for i := 0; i < len(ties) && last != nil && err == nil; i++ {
		s.wanted[ties[i].claimOfRow(last).unsettled()] = true
	}
	return err
}

// lastVersion returns a deleted row as its deletion found it. It returns nil unless the row was edited first, and doesn't wait.
func (s *selection) lastVersion(ctx context.Context, p *part, change tree.Change) (_ *table.Row, err error) {
	if !leavesKey(change) || p.holdsChange(change) || len(s.work) < 2 || len(p.Layout().ForeignKeys) == 0 {
		return nil, nil
	}
	if p.lastRows == nil {
		if p.lastRows, err = s.editedAndEnded(ctx, p.Layout()); err != nil {
			return nil, err
		}
	}
	id := table.IDOf(change.Key, change.Old)
	for _, last := range p.lastRows[id.First] {
		if last.Is(id) {
			row := p.Layout().NewRow()
			return row, row.Reset(last.Key, last.Data)
		}
	}
	return nil, nil
}

// editedAndEnded returns the rows of a table that one of the backlog's commits edited and a later one deleted. They are by
// their first keys, and as that found them.
func (s *selection) editedAndEnded(ctx context.Context, l *table.Layout) (map[string][]rowops.Row, error) {
	ended := map[string][]rowops.Row{}
	edited := map[string]bool{}
	for _, commit := range s.work {
		for c, err := range table.DiffByID(s.editsOf(ctx, commit, l)) {
			switch {
			case err != nil:
				return nil, err
			case c.Old != nil && c.New != nil:
				edited[c.ID().First] = true
			case c.New == nil && edited[c.ID().First]:
				ended[c.ID().First] = append(ended[c.ID().First], rowops.Row{Key: bytes.Clone(c.OldKey), Data: bytes.Clone(c.Old)})
			}
		}
	}
	return ended, nil
}

// editsOf yields what a commit that is no merge did to a table, in the terms of a layout.
func (s *selection) editsOf(ctx context.Context, c *history.Commit, l *table.Layout) tree.Changes {
	return rowops.Lazily(func() (tree.Changes, error) {
		if len(c.Parents) != 1 {
			return nil, nil
		}
		own, err := s.graph.OwnDelta(ctx, c)
		at := slices.IndexFunc(own.Tables, func(t table.TableDelta) bool { return t.To != nil && t.To.ID == l.ID })
		if at < 0 {
			return nil, err
		}
		t := own.Tables[at]
		return rowops.Fitting(rowops.ConvertChanges(table.NewLenientConverter(t.To, l), t.Rows)), nil
	})
}
