package merge_test

import (
	"testing"

	"tabletrail/internal/data/history"
)

// Such commits are written without their tables. A merge that follows one reads our changes only if it lists its shifts.
func TestBothCommitsOfAHeldSwapListTheirShifts(t *testing.T) {
	l := newLab(t).exec("CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh')").commit()
	h := l.on("shared").exec("UPDATE sites SET name = 'old weir' WHERE id = 1").commit().host("shared", false)
	l.fork("ana", "main").exec("UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id").commit()
	h.land(l.head("ana"))
	second := h.reviews[0]
	first, err := l.repo.Graph.Load(second.Parents[0])
	l.ok(err)
	for _, c := range []*history.Commit{first, second} {
		if digests, _ := c.Shifted(l.view().Data.Catalog.Table("sites").ID); len(digests) != 2 {
			t.Errorf("%q lists %d keys", c.Message, len(digests))
		}
	}
}
