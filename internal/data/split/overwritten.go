package split

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// overwritten returns the reviews whose values are written over by some edits, which are among the commits of a backlog.
func (s *Splitter) overwritten(ctx context.Context, edits, commits []*history.Commit) (reviews []chunk.Hash, err error) {
	if len(edits) == 0 {
		return nil, nil
	}
	if near, err := s.behind.MayBeIn(s.Graph, s.reviews, commits[len(commits)-1]); !near {
		return nil, err
	}
	for _, review := range s.reviews {
		found, err := s.overwrites(ctx, edits, review)
		if err != nil {
			return nil, err
		}
		if found {
			reviews = append(reviews, review.Hash)
		}
	}
	return reviews, nil
}

// overwrites reports whether any of some edits, made before hearing of a hold, replaces or deletes a value that somebody
// else wrote in a held row. Adding to a count leaves that value in it, and so does an edit of another cell.
func (s *Splitter) overwrites(ctx context.Context, edits []*history.Commit, review *history.Commit) (bool, error) {
	work, err := s.Graph.WorkBehind(review)
	if err != nil {
		return false, err
	}
	held, err := dispute.HoldingsOf(s.Graph, review)
	if err != nil {
		return false, err
	}
	for _, c := range edits {
		others := slices.DeleteFunc(slices.Clone(work), func(earlier *history.Commit) bool {
			return len(earlier.Parents) != 1 || members.Address(earlier.Author) == members.Address(c.Author)
		})
		if len(others) == 0 {
			continue
		}
		if found, err := s.overwritesAnyOf(ctx, c, others, review, held); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

func (s *Splitter) overwritesAnyOf(ctx context.Context, c *history.Commit, work []*history.Commit, review *history.Commit, held *dispute.Holdings) (bool, error) {
	if unheard, err := dispute.StillHas(s.Graph, s.Graph.Ancestry(c), review); !unheard {
		return false, err
	}
	own, err := s.Graph.OwnDelta(ctx, c)
	if err != nil {
		return false, err
	}
	for _, t := range own.Tables {
		if t.From == nil || !table.SameSchema(t.From, t.To) {
			continue
		}
		replaced, err := s.replacedCells(c, t.To, held.RowsIn(ctx, t))
		for i := 0; i < len(work) && len(replaced) > 0 && err == nil; i++ {
			var wrote bool
			if wrote, err = s.wroteAnyOf(ctx, work[i], t.To, replaced); wrote {
				return true, nil
			}
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

// A cell is a row's key and a column's position.
type cell struct {
	key    string
	column int
}

// replacedCells returns the values that some of a commit's changes replace or delete.
func (s *Splitter) replacedCells(c *history.Commit, l *table.Layout, changes tree.Changes) (map[cell][]byte, error) {
	replaced := map[cell][]byte{}
	reader := rowops.NewChangeReader(l)
	for change, err := range changes {
		was, now, err := reader.Read(change, err)
		if err != nil {
			return nil, err
		}
		for i := range l.Columns {
			if was == nil || now != nil && !rowops.Wrote(was, now, i) {
				continue
			}
			added, err := counts.AddedTo(s.Graph.Env, c.Fields, l, i, change.Key)
			if err != nil {
				return nil, err
			}
			if !added {
				replaced[cell{string(change.Key), i}] = bytes.Clone(was.Raw(i))
			}
		}
	}
	return replaced, nil
}

// wroteAnyOf reports whether a commit wrote any of some values in a table. The empty cells of a new row don't count.
func (s *Splitter) wroteAnyOf(ctx context.Context, c *history.Commit, l *table.Layout, values map[cell][]byte) (bool, error) {
	own, err := s.Graph.OwnDelta(ctx, c)
	at := slices.IndexFunc(own.Tables, func(t table.TableDelta) bool { return t.To != nil && table.SameSchema(t.To, l) })
	if at < 0 || err != nil {
		return false, err
	}
	reader := rowops.NewChangeReader(l)
	for change, err := range own.Tables[at].Rows {
		was, now, err := reader.Read(change, err)
		if err != nil {
			return false, err
		}
		for i := range l.Columns {
			value, found := values[cell{string(change.Key), i}]
			if found && rowops.Wrote(was, now, i) && bytes.Equal(value, now.Raw(i)) && (was != nil || !now.Column(i).IsNull()) {
				return true, nil
			}
		}
	}
	return false, nil
}
