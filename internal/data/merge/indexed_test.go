package merge_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
)

// The index marks a row by its key as the commit encoded it, so a change of the key's type must not hide a commit.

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

// Only main is indexed. So the same work is done on main and on another branch, and merged with the same from elsewhere.
func TestAMergeComesOutAlikeWithAndWithoutTheIndex(t *testing.T) {
	long.Only(t)
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if with, without := mergeRandomWork(t, seed, "main"), mergeRandomWork(t, seed, "plain"); with != without {
				t.Errorf("with the index:\n%s\nwithout it:\n%s", with, without)
			}
		})
	}
}

// mergeRandomWork describes a merge into a branch: its conflict rows, and the tables before and after they are settled.
func mergeRandomWork(t *testing.T, seed uint64, branch string) string {
	random := rand.New(rand.NewPCG(seed, 26))
	l := newLab(t)
	l.exec("CREATE TABLE t (k INTEGER PRIMARY KEY, a INTEGER, n COUNTER); CREATE TABLE other (k INTEGER PRIMARY KEY)")
	l.exec("CREATE TABLE child (k INTEGER PRIMARY KEY, parent INTEGER REFERENCES t (k) ON DELETE CASCADE ON UPDATE CASCADE)")
	if seed%3 > 0 {
		l.exec("DROP TABLE child") // which would keep the key's type from changing
	}
	l.exec("INSERT INTO t VALUES (1, 0, 0), (2, 0, 0), (3, 0, 0)").commit()
	l.on("theirs").workAtRandom(random, 4)
	l.on(branch).workAtRandom(random, 14)
	for k := range 16 {
		l.exec(fmt.Sprintf("INSERT INTO other VALUES (%d)", k)).commit()
	}
	if l.merge("theirs") == 0 {
		return fmt.Sprint(l.rows("SELECT * FROM t"))
	}
	conflicts := l.rows("SELECT kind, table_name, row_key, column_name, base, ours, theirs, replace(our_author, '" + branch + "', ''), their_author FROM trail_conflicts ORDER BY 1, 2, 3, 4")
	opened := l.rows("SELECT * FROM t")
	l.resolve(merge.Theirs)
	return fmt.Sprint(conflicts, opened, l.rows("SELECT * FROM t"))
}

// workAtRandom tries some statements, and commits each that changes anything under another name.
func (l *lab) workAtRandom(random *rand.Rand, statements int) {
	for i := range statements {
		k := 1 + random.IntN(4)
		choices := []string{
			fmt.Sprintf("DELETE FROM t WHERE k = '%d'", k),
			fmt.Sprintf("INSERT INTO t (k, a, n) VALUES ('%d', %d, 0)", k, random.IntN(100)),
			fmt.Sprintf("UPDATE t SET a = %d WHERE k = '%d'", random.IntN(100), k),
			fmt.Sprintf("UPDATE t SET n = n + 1 WHERE k = '%d'", k),
			fmt.Sprintf("UPDATE t SET k = '%d' WHERE k = '%d'", 1+random.IntN(5), k),
			fmt.Sprintf("INSERT INTO child VALUES (%d, %d)", random.IntN(100), k),
			[]string{keyToText, keyToInteger, "ALTER TABLE t ADD COLUMN b TEXT"}[random.IntN(3)],
		}
		if l.try(choices[random.IntN(len(choices))]) != nil {
			continue
		}
		l.edit(func(w *repo.Work) error {
			who := l.sign(w)
			who.Author = fmt.Sprint("author ", i)
			if w.Data.Hash() == w.Head.Snapshot {
				return nil
			}
			return w.Commit(l.Context(), who, "work")
		})
	}
}
