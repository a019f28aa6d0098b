package rules

import (
	"testing"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

func TestOnlyItsAuthorsSyncOfASideBranchFreesACommit(t *testing.T) {
	const eve = "Eve <eve@example.org>"
	edit := chunk.Hash{1}
	for _, c := range []struct {
		name   string
		vary   func(synced, head *history.Commit)
		shared bool
	}{
		{"her own sync", func(_, _ *history.Commit) {}, true},
		{"her other laptop's", func(s, _ *history.Commit) { s.Author = "E. <eve@example.org>" }, true},
		{"a colleague's", func(s, _ *history.Commit) { s.Author = "Ben <ben@example.org>" }, false},
		{"a carrier's main", func(s, _ *history.Commit) { s.Message = "Merge 1 sync into main" }, false},
		{"a typed message", func(s, _ *history.Commit) { s.Fields = nil }, false},
		{"her main had it", func(_, h *history.Commit) { h.Parents[0] = edit }, false},
		{"a curator's merge", func(_, h *history.Commit) { h.Fields = history.Fields{{Tag: history.TagReviewed}} }, true},
	} {
		synced := &history.Commit{Hash: chunk.Hash{2}}
		synced.Author = eve
		synced.Parents = []chunk.Hash{{8}, edit}
		synced.Message = "Merge 1 sync into lab"
		synced.Fields = history.Fields{history.LandedField(true)}
		head := &history.Commit{Hash: chunk.Hash{3}}
		head.Author = eve
		head.Parents = []chunk.Hash{{9}, synced.Hash}
		c.vary(synced, head)
		got := SharedByAuthor([]*history.Commit{{Hash: edit}, synced, head})
		if got[edit] != c.shared || got[head.Hash] {
			t.Errorf("%s: the edit is shared: %v, and the head: %v", c.name, got[edit], got[head.Hash])
		}
	}
}
