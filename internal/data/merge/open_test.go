package merge_test

import (
	"errors"
	"testing"

	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/query"
	"tabletrail/internal/query/check"
	"tabletrail/internal/repo"
)

const twoRows = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INT, ring TEXT UNIQUE, tally COUNTER); INSERT INTO t VALUES (1, 0, NULL, 0), (2, 0, NULL, 0)"

func TestOpenMergeSurvivesCleanupAndAPowerCut(t *testing.T) {
	l := newLab(t).exec(twoRows).commit()
	l.on("theirs").exec("UPDATE t SET n = 1; INSERT INTO t VALUES (3, 0, 'k', 0)").commit()
	l.on("ours").exec("UPDATE t SET n = 2; INSERT INTO t VALUES (4, 0, 'k', 0)").commit().merge("theirs")
	l.exec("UPDATE trail_conflicts_t SET value = 7 WHERE id = 1").edit(func(w *repo.Work) error { return w.DeleteBranch("theirs", true) })
	_, err := l.repo.Collect(t.Context())
	l.ok(err)
	r, err := repo.Open("/db", repo.Options{FS: l.repo.FS.(*crashfs.FS).PowerCut(1), Checks: check.Compile})
	l.ok(err)
	l = labOn(t, r)
	l.want(conflictList, "cell,t,[2],n / unique,t,[3],ring / unique,t,[4],ring")
	finishWith(l, merge.Theirs)
	l.want("SELECT id, n FROM t", "1,7 / 2,1 / 3,0")
	l.want("SELECT take, result FROM trail_resolutions WHERE kind = 'cell'", "value,7 / theirs,1")
}

func TestResolvePicksRowsAndNeverChoosesBetweenSources(t *testing.T) {
	l := newLab(t).exec(twoRows).commit()
	for branch, n := range map[string]string{"ana": "1", "ben": "2", "ours": "3"} {
		l.on(branch).exec("UPDATE t SET n = " + n).commit()
	}
	if _, err := l.session.Resolve(t.Context(), query.Resolution{Take: "ours"}); !errors.Is(err, repo.ErrNoMerge) {
		t.Errorf("without a merge: %v", err)
	}
	l.on("ours").merge("ana", "ben")
	for _, bad := range []query.ConflictFilter{{Table: "none"}, {Where: "none = 1"}, {Where: "1); DELETE FROM t; SELECT (1"}} {
		if _, err := l.session.Resolve(t.Context(), query.Resolution{Take: "ours", Filter: bad}); err == nil {
			t.Errorf("%v was accepted", bad)
		}
	}
	result, err := l.session.Resolve(t.Context(), query.Resolution{Take: "ours", Filter: query.ConflictFilter{Table: "t", Where: "id = 1"}})
	l.ok(err)
	if result.Settled != 2 || result.Remaining != 2 || l.resolve(merge.Theirs) != 1 {
		t.Fatalf("settled %d and left %d", result.Settled, result.Remaining)
	}
	l.want("SELECT row_key, ours, theirs FROM trail_conflicts", "[2],1,2")
}

func (l *lab) revert(revision string, parent int) (outcome repo.MergeOutcome, err error) {
	c := l.head(revision)
	return outcome, l.repo.Edit(l.Context(), func(w *repo.Work) error {
		outcome, err = w.Revert(l.Context(), c, parent, l.sign(w))
		return err
	})
}

func TestRevertKeepsLaterWork(t *testing.T) {
	l := newLab(t).exec(twoRows).commit()
	l.exec("UPDATE t SET n = 1, tally = tally + 5; INSERT INTO t VALUES (3, 0, NULL, 0)").commit()
	l.exec("ALTER TABLE t RENAME n TO m; UPDATE t SET tally = tally + 5 WHERE id < 3; UPDATE t SET m = 2 WHERE id = 2").commit()
	_, err := l.revert("HEAD~1", 0)
	l.ok(err)
	l.want("SELECT row_key, base, ours, theirs FROM trail_conflicts", "[2],1,2,0")
	finishWith(l, merge.Ours)
	l.want("SELECT id, m, tally FROM t", "1,0,5 / 2,2,5")
	if len(l.head("HEAD").Parents) != 1 {
		t.Error("a revert has a second parent")
	}
	l.on("side").exec("DELETE FROM t WHERE id = 1").commit()
	l.on("main").exec("UPDATE t SET m = 9 WHERE id = 2").commit()
	if _, err := l.revert("side", 0); err == nil {
		t.Error("a commit of another branch was reverted")
	}
	l.merge("side")
	if _, err := l.revert("HEAD", 0); err == nil {
		t.Error("a merge was reverted without a parent")
	}
	_, err = l.revert("HEAD", 1)
	l.ok(err)
	l.want("SELECT id, m FROM t", "1,0 / 2,9")
}

func TestAbortRestoresUncommittedWork(t *testing.T) {
	l := newLab(t).exec(twoRows).commit()
	base := l.view().Data
	theirs := l.exec("UPDATE t SET n = 1").view().Data
	before := l.fork("main", "main").exec("UPDATE t SET n = 2 WHERE id = 1").dump()
	l.edit(func(w *repo.Work) error {
		_, err := w.MergeData(t.Context(), nil, base, theirs, "old.csv", l.sign(w))
		return err
	})
	l.want("SELECT source, ours, theirs, their_author FROM trail_conflicts", "old.csv,2,1,main")
	l.edit(func(w *repo.Work) error { return w.AbortMerge(t.Context()) })
	if l.dump() != before {
		t.Errorf("after abort:\n%s", l.dump())
	}
}

func TestUnrelatedHistoriesMergeAsIfFromNothing(t *testing.T) {
	l := newLab(t).exec(twoRows).commit()
	data := l.exec("UPDATE t SET n = 1, tally = NULL WHERE id = 1; DELETE FROM t WHERE id = 2").view().Data
	stranger, err := l.repo.Graph.Write(t.Context(), history.Draft{Data: data, Author: "stranger"})
	l.ok(err)
	l.fork("main", "main").merge(stranger.Hash.String())
	l.want("SELECT row_key, column_name, their_author FROM trail_conflicts", "[1],n,stranger / [1],tally,stranger")
}

func TestUncommittedAdditionsSurviveAPowerCut(t *testing.T) {
	l := newLab(t).exec(tallies).commit()
	l.on("theirs").exec("UPDATE t SET n = n + 1").commit()
	l.on("ours").exec("UPDATE t SET n = n + 5")
	r, err := repo.Open("/db", repo.Options{FS: l.repo.FS.(*crashfs.FS).PowerCut(1)})
	l.ok(err)
	l = labOn(t, r)
	l.commit().merge("theirs")
	l.want("SELECT n FROM t", "16 / 26")
}
