package merge_test

import (
	"fmt"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// The index marks a row by its key as the commit encoded it. These tests ask about a key that had another type then.

const (
	keyToText    = "ALTER TABLE t ALTER COLUMN k TYPE TEXT"
	keyToInteger = "ALTER TABLE t ALTER COLUMN k TYPE INTEGER"
)

// indexedLab commits each statement on main, and then enough others for the index to have marks for those. The branch
// start is before them, with one row in t.
func indexedLab(t *testing.T, statements ...string) *lab {
	l := newLab(t)
	l.exec("CREATE TABLE t (k INTEGER PRIMARY KEY, a TEXT, b TEXT); CREATE TABLE other (k INTEGER PRIMARY KEY)")
	l.exec("INSERT INTO t VALUES (1, 'old', NULL)").commit().fork("start", "main").on("main")
	for _, sql := range statements {
		l.exec(sql).commit()
	}
	for k := range 16 {
		l.exec(fmt.Sprintf("INSERT INTO other VALUES (%d)", k)).commit()
	}
	return l
}

func TestAKeyThatWasUsedAgainUnderAnotherTypeClashes(t *testing.T) {
	l := indexedLab(t, keyToText, "DELETE FROM t", "INSERT INTO t VALUES ('1', 'new', NULL)", keyToInteger)
	l.on("start").exec("UPDATE t SET b = 'about the old row'").commit()
	if l.on("main").merge("start") == 0 {
		t.Error("the edit of the old row went to the new one")
	}
}

func TestReusesFindsAKeyUnderItsFormerType(t *testing.T) {
	l := indexedLab(t, "DELETE FROM t", "INSERT INTO t VALUES (1, 'new', NULL)", keyToText)
	w := l.view()
	key := value.AppendKey(nil, value.Text("1"))
	if !must.Get(moves.Reuses(t.Context(), l.repo.Graph, l.head("start"), []*history.Commit{w.Head}, w.Data.Catalog.Table("t"), key)) {
		t.Error("it was not seen to be used again")
	}
}

func TestPruneKeepsAMoveFromAKeyOfAFormerType(t *testing.T) {
	l := indexedLab(t, "INSERT INTO t VALUES (2, 'gone', NULL)", "DELETE FROM t WHERE k = 2", keyToText)
	w := l.exec("INSERT INTO t VALUES ('3', 'gone', NULL)").view()
	e := w.Data.Edit()
	move := table.KeyChange{From: value.AppendKey(nil, value.Text("2")), To: value.AppendKey(nil, value.Text("3"))}
	l.ok(e.RecordMoves(w.Data.Catalog.Table("t"), move))
	draft := history.Draft{Parents: []*history.Commit{w.Head}}
	if must.Get(moves.Prune(t.Context(), l.repo.Graph, must.Get(e.Snapshot(t.Context())), draft, true)).Moves.IsZero() {
		t.Error("the move is lost")
	}
}
