package merge_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/query"
	"tabletrail/internal/repo"
)

// resolve takes a side in every conflict row, and returns how many remain. That includes the children in doubt. Where only a
// revert could give that side, it takes the one that the refusal names.
func (l *lab) resolve(side merge.Side) int {
	l.Helper()
	for range 20 {
		done, err := l.session.Resolve(l.Context(), query.Resolution{Take: side.String()})
		if refusal, ok := errors.AsType[*conflict.Refusal](err); ok {
			done.Refused, err = []*conflict.Refusal{refusal}, nil
		}
		l.ok(err)
		if len(done.Refused) == 0 {
			return l.resolveDoubts(side, done.Remaining)
		}
		if done.Refused[0].Take == "" {
			l.Fatal(done.Refused[0])
		}
		_, err = l.session.Resolve(l.Context(), query.Resolution{ID: done.Refused[0].ID, Take: done.Refused[0].Take})
		l.ok(err)
	}
	l.Fatal("the refusals never end")
	return 0
}

func (l *lab) resolveDoubts(side merge.Side, remaining int) int {
	for names := l.tablesInDoubt(); len(names) > 0; names = l.tablesInDoubt() {
		done, err := l.session.Resolve(l.Context(), query.Resolution{Take: side.String(), Filter: query.ConflictFilter{Table: names[0]}})
		l.ok(err)
		remaining = done.Remaining
	}
	return remaining
}

// execUnlessRefused is exec for answers, which a later one must stand in for if they are refused.
func (l *lab) execUnlessRefused(sql string) {
	l.Helper()
	if err := l.try(sql); !errors.Is(err, conflict.ErrFinal) && !errors.As(err, new(conflict.UnnamedError)) {
		l.ok(err)
	}
}

func (l *lab) tablesInDoubt() (names []string) {
	open, err := l.view().OpenMerge(l.Context())
	l.ok(err)
	for row, err := range open.Rows(l.Context(), l.view().Data.Catalog, "", nil) {
		l.ok(err)
		if name := string(row.Values[1].Bytes()); row.InDoubt && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// refusalOf runs SQL that must be refused, and must change nothing.
func (l *lab) refusalOf(sql string) *conflict.Refusal {
	l.Helper()
	before := l.dump()
	refusal := new(conflict.Refusal)
	if err := l.try(sql); !errors.As(err, &refusal) || l.dump() != before {
		l.Fatalf("not refused: %s: %v", sql, err)
	}
	return refusal
}

// follow takes a refusal's way on: it aborts the merge, runs the reverts and merges again. The SQL settles any revert that clashes.
// The branch that had to be reverted on is left as it was.
func (l *lab) follow(refusal *conflict.Refusal, sql string, sources ...string) {
	l.Helper()
	if len(refusal.Reverts) == 0 {
		l.Fatal("no revert is named:", refusal)
	}
	l.edit(func(w *repo.Work) error { return w.AbortMerge(l.Context()) })
	own := l.view().Branch
	if refusal.On != "" {
		sources = slices.Clone(sources)
		sources[slices.Index(sources, refusal.On)] = "reverted"
		l.fork("reverted", refusal.On)
	}
	for _, step := range refusal.Reverts {
		c := l.head(step.Commit)
		l.edit(func(w *repo.Work) error {
			_, err := w.Revert(l.Context(), c, step.Parent, l.sign(w), step.Tables...)
			return err
		})
		if !l.view().Merge.IsZero() {
			l.exec(sql).commit()
		}
	}
	l.on(own).merge(sources...)
}

const twoTables = `CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, b TEXT); CREATE TABLE u (id INTEGER PRIMARY KEY, a TEXT);
	INSERT INTO t VALUES (1, '', ''), (2, '', ''); INSERT INTO u SELECT value, '' FROM generate_series(1, 600)`

// withLostWork opens a merge in which theirs can't keep t.b, and clashes in each row of u.
func withLostWork(t *testing.T, more ...string) *lab {
	l := newLab(t).exec(twoTables).commit()
	l.on("ana").exec("UPDATE t SET b = 'ana' WHERE id = 2; UPDATE u SET a = 'ana'").commit()
	l.on("ben").exec("INSERT INTO u VALUES (601, 'ben')").commit()
	l.on("ours").exec("UPDATE t SET b = 'landed' WHERE id = 1").commit().exec("ALTER TABLE t DROP COLUMN b; UPDATE u SET a = 'ours'").commit()
	l.merge(append([]string{"ana"}, more...)...)
	return l
}

func TestABulkAnswerPassesOverARefusedRowAndNamesIt(t *testing.T) {
	for _, more := range [][]string{nil, {"ben"}} {
		l := withLostWork(t, more...)
		done, err := l.session.Resolve(t.Context(), query.Resolution{Take: "theirs"})
		l.ok(err)
		if done.Settled != 600 || done.Remaining != 1 || len(done.Refused) != 1 || done.Refused[0].Column != "b" {
			t.Fatalf("%+v", done)
		}
		l.want("SELECT count(*) FROM u WHERE a = 'ana'", "600")
		if _, err := l.session.Resolve(t.Context(), query.Resolution{Take: "theirs"}); !errors.Is(err, conflict.ErrFinal) {
			t.Fatal("an answer that settles nothing gave", err)
		}

		l.follow(done.Refused[0], "", "ana")
		l.want("SELECT b FROM t", "landed / ana")
		l.want("SELECT count(*) FROM trail_conflicts WHERE ours = 'ours'", "600") // the revert has left u alone
	}
}

func TestAnUpdatePassesOverARefusedRowAndNamesIt(t *testing.T) {
	l := withLostWork(t)
	done, err := l.session.Run(t.Context(), "UPDATE trail_conflicts SET take = 'theirs'", nil)
	l.ok(err)
	if len(done.Refused) != 1 || !strings.Contains(done.Refused[0].Message, " --table t.b,") {
		t.Fatalf("%+v", done)
	}
	l.want(conflictList, "schema,t,-,b")
}

// These refusals come when an answer is half carried out, or when its turn is played.
func TestABulkAnswerPassesOverTheRowsThatWereEditedByHand(t *testing.T) {
	for _, more := range [][]string{nil, {"ben"}} {
		l := withLostWork(t, more...).exec("UPDATE u SET a = 'hand' WHERE id IN (1, 300, 301, 600)")
		done, err := l.session.Resolve(t.Context(), query.Resolution{Take: "theirs", Filter: query.ConflictFilter{Table: "u"}})
		l.ok(err)
		if done.Settled != 596 || len(done.Refused) != 4 {
			t.Fatalf("%+v", done)
		}
		l.want("SELECT a, count(*) FROM u WHERE id <= 600 GROUP BY a", "ana,596 / hand,4")
		l.want("SELECT row_key FROM trail_conflicts_u", "[1] / [300] / [301] / [600]")
		finishWith(l, merge.Ours)
		l.want("SELECT take, count(*) FROM trail_resolutions WHERE table_name = 'u' GROUP BY take", "ours,4 / theirs,596")
	}
}

func TestABulkAnswerPassesOverManyEditedRowsInOneTry(t *testing.T) {
	l := withLostWork(t, "ben").exec("UPDATE u SET a = 'hand' WHERE id % 3 = 1 AND id < 600; DELETE FROM u WHERE id % 30 = 2")
	done, err := l.session.Resolve(t.Context(), query.Resolution{Take: "theirs", Filter: query.ConflictFilter{Table: "u"}})
	l.ok(err)
	if done.Settled != 380 || len(done.Refused) != 220 {
		t.Fatalf("%d are settled, and %d refused", done.Settled, len(done.Refused))
	}
	l.want("SELECT a, count(*) FROM u WHERE id <= 600 GROUP BY a", "ana,380 / hand,200")
}

func TestADropThatTheSameMergeAcceptsMustLandFirst(t *testing.T) {
	l := newLab(t).exec(twoTables).commit()
	l.on("ana").exec("ALTER TABLE t DROP COLUMN b").commit()
	l.on("ben").exec("UPDATE t SET b = 'ben' WHERE id = 2").commit()
	l.on("ours").exec("UPDATE t SET b = 'landed' WHERE id = 1").commit().merge("ana", "ben")
	const keep = "UPDATE trail_conflicts SET take = 'theirs'"
	if refusal := l.exec(keep).refusalOf(keep); refusal.Alone != "ana" || len(refusal.Reverts) > 0 {
		t.Fatal(refusal)
	}

	l.fork("ours", "ours").merge("ana")
	l.exec(keep).commit().merge("ben")
	l.follow(l.refusalOf(keep), "", "ben")
	l.want("SELECT b FROM t", "landed / ben")
}
