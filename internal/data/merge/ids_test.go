package merge_test

import (
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/table"
	"tabletrail/internal/repo"
)

// identify gives the last column of t an ID in place of its random one.
func (l *lab) identify(id table.ID) *lab {
	l.edit(func(w *repo.Work) error {
		t, err := w.Data.Table("t")
		l.ok(err)
		schema := t.Clone()
		schema.Columns[len(schema.Columns)-1].ID = id
		t.Layout, err = table.Compile(schema)
		l.ok(err)
		w.Data, err = w.Data.With(t)
		return err
	})
	return l
}

// Four people add one column. Ben's value is turned down, and stays out whichever of them drew the lowest ID.
func TestAnswersDoNotDependOnTheOrderOfIDs(t *testing.T) {
	for _, ids := range []string{"abcd", "bacd", "bcad", "cbad", "bcda", "dcba"} {
		t.Run(ids, func(t *testing.T) {
			t.Parallel()
			l := newLab(t)
			l.on("main").exec("CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)").commit()
			add := func(n int, branch, kind, sql string) {
				l.on(branch).exec("ALTER TABLE t ADD depth " + kind).identify(table.ID(ids[n : n+1])).exec(sql).commit()
			}
			add(0, "ours", "TEXT", "UPDATE t SET depth = 'shallow', n = 1 WHERE id = 1")
			add(1, "ana", "INTEGER", "")
			add(2, "ben", "TEXT", "UPDATE t SET n = 2 WHERE id = 1; UPDATE t SET depth = 'deep' WHERE id = 2")
			add(3, "cy", "TEXT", "")
			l.fork("curator", "ours").merge("ana", "ben", "cy")
			l.exec("UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'ana'")
			l.want("SELECT source FROM trail_conflicts WHERE theirs = 'deep'", "ben")
			finishWith(l, merge.Ours)
			l.want("SELECT n, depth FROM t", "1,shallow / 0,-")
		})
	}
}
