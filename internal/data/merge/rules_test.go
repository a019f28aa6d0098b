package merge_test

import (
	"errors"
	"strings"
	"testing"

	"tabletrail"
)

const heldEdit = "UPDATE t SET n = n + 5 WHERE id < 3; DELETE FROM t WHERE id = 3"

// eachHold plays a story under both settings of hold. Ana's heldEdit waits on the branch, and there are two curators.
func eachHold(t *testing.T, play func(fleet map[string]laptop, branch tabletrail.ReviewOptions)) {
	for _, hold := range []string{"rows", "backlog"} {
		t.Run(hold, func(t *testing.T) {
			fleet := newFleet(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)", "ana", "ben", "deputy")
			curator := fleet["curator"]
			for name, l := range fleet {
				l.ok(l.db.Configure(map[string]string{"user.email": name + "@example.org"}))
			}
			curator.ok(curator.db.SetRules(t.Context(), map[string]string{"hold": hold, "most-rows": "2", "curators": "curator@example.org, deputy@example.org"}))
			curator.finish()
			fleet["ana"].sync(heldEdit, "in-review") // she has not heard of the rules
			play(fleet, tabletrail.ReviewOptions{Branches: []string{curator.waiting(1)[0].Branch}, Accept: true})
		})
	}
}

func (l laptop) accept(o tabletrail.ReviewOptions) laptop {
	l.Helper()
	_, err := l.db.Review(l.Context(), o)
	l.ok(err)
	return l
}

func (l laptop) reject(o tabletrail.ReviewOptions) {
	l.Helper()
	_, err := l.db.Reject(l.Context(), o, "no")
	l.ok(err)
}

func wantEverywhere(fleet map[string]laptop, rows string) {
	for _, l := range fleet {
		l.Helper()
		l.sync("", "nothing-to-save")
		l.want("SELECT * FROM t", rows)
		l.waiting(0)
	}
}

func TestWorkThatTwoCuratorsAcceptCountsOnce(t *testing.T) {
	eachHold(t, func(fleet map[string]laptop, branch tabletrail.ReviewOptions) {
		fleet["deputy"].accept(branch)
		fleet["curator"].accept(branch).sync("", "landed")
		fleet["deputy"].sync("", "landed")
		wantEverywhere(fleet, "1,5 / 2,5")
	})
}

func TestRejectedWorkIsTakenBackAndLaterWorkStands(t *testing.T) {
	eachHold(t, func(fleet map[string]laptop, branch tabletrail.ReviewOptions) {
		fleet["ben"].sync("UPDATE t SET n = n + 100 WHERE id = 1", "landed")
		fleet["curator"].exec("INSERT INTO t VALUES (9, 9)") // uncommitted work is not in the way
		fleet["curator"].reject(branch)
		fleet["curator"].ok(fleet["curator"].db.Restore(t.Context(), "HEAD"))
		told := fleet["ana"].sync("", "nothing-to-save")
		fleet["ana"].sync("UPDATE t SET n = n + 10 WHERE id = 1", "landed")
		if !strings.Contains(told, "curator <curator@example.org> said: no") {
			t.Errorf("Ana was told %q", told)
		}
		if told := fleet["ben"].sync("", "nothing-to-save"); told != "" {
			t.Errorf("Ben was told %q", told)
		}
		wantEverywhere(fleet, "1,110 / 2,0 / 3,0")
	})
}

func TestAnAcceptanceThatMeetsARejectionClashes(t *testing.T) {
	for take, want := range map[string]string{"ours": "1,0 / 2,0 / 3,0", "theirs": "1,5 / 2,5"} {
		eachHold(t, func(fleet map[string]laptop, branch tabletrail.ReviewOptions) {
			fleet["deputy"].accept(branch)
			fleet["curator"].reject(branch)
			fleet["deputy"].sync("", "in-review")
			curator := fleet["curator"].review(3)
			_, err := curator.db.Resolve(t.Context(), tabletrail.ResolveOptions{Take: take})
			curator.ok(err)
			curator.finish()
			wantEverywhere(fleet, want)
		})
	}
}

func TestAVerdictIsOnlyOnWorkThatTheCuratorHasSeen(t *testing.T) {
	eachHold(t, func(fleet map[string]laptop, branch tabletrail.ReviewOptions) {
		fleet["ana"].sync("UPDATE t SET n = n + 1; DELETE FROM t WHERE id = 1", "in-review")
		curator := fleet["curator"]
		_, err := curator.db.Reject(t.Context(), branch, "no")
		left, _ := curator.db.Waiting(tabletrail.ReviewOptions{})
		if len(left) == 0 || err != nil && !errors.Is(err, tabletrail.ErrStale) {
			t.Fatalf("the later work went too: %v", err)
		}
	})
}

func TestACuratorsCommitDoesNotCoverAnothersOnTheSameLaptop(t *testing.T) {
	eachHold(t, func(fleet map[string]laptop, _ tabletrail.ReviewOptions) {
		fleet["curator"].sync("CREATE TABLE u (id INTEGER PRIMARY KEY)", "landed")
		shared := fleet["ben"]
		commitAs := func(author, sql string) {
			shared.ok(shared.db.Configure(map[string]string{"user.email": author + "@example.org"}))
			_, err := shared.db.Commit(shared.exec(sql).Context(), "work")
			shared.ok(err)
		}
		shared.sync("", "nothing-to-save")
		commitAs("ben", "INSERT INTO t VALUES (7, 0)")
		commitAs("curator", "DROP TABLE u")
		shared.sync("", "landed")
		commitAs("ben", "DELETE FROM t")
		commitAs("curator", "CREATE TABLE v (id INTEGER PRIMARY KEY)")
		shared.sync("", "in-review")
	})
}

func TestRevertingRejectedWorkTakesNoCountAwayTwice(t *testing.T) {
	for _, heard := range []bool{true, false} {
		eachHold(t, func(fleet map[string]laptop, branch tabletrail.ReviewOptions) {
			ana, curator := fleet["ana"], fleet["curator"]
			own := ana.rows("SELECT commit_hash FROM trail_log WHERE message = 'work' AND author LIKE 'ana%'")[0]
			curator.reject(branch)
			if heard {
				ana.sync("", "nothing-to-save")
			}
			result, err := ana.db.Revert(t.Context(), own, 0)
			ana.ok(err)
			if result.Conflicts > 0 {
				ana.ok(ana.db.AbortMerge(t.Context()))
			}
			_, err = ana.db.Sync(t.Context(), tabletrail.SyncOptions{})
			ana.ok(err)
			left, err := ana.db.Waiting(tabletrail.ReviewOptions{})
			ana.ok(err)
			for _, r := range left {
				curator.accept(tabletrail.ReviewOptions{Branches: []string{r.Branch}, Accept: true})
				_, err = curator.db.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "theirs"})
				curator.ok(err)
				curator.finish()
			}
			wantEverywhere(fleet, "1,0 / 2,0 / 3,0")
		})
	}
}

func TestRowsThatComeBackUnderNewKeysWaitWithTheirDeletions(t *testing.T) {
	for take, want := range map[string]string{"ours": "1,a / 2,b / 3,c", "theirs": "11,a / 12,b / 13,x / 14,d"} {
		fleet := newFleet(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')", "ana")
		curator := fleet["curator"]
		curator.ok(curator.db.Configure(map[string]string{"user.email": "curator@example.org"}))
		curator.ok(curator.db.SetRules(t.Context(), map[string]string{"most-rows": "2", "curators": "curator@example.org"}))
		curator.finish()
		fleet["ana"].sync("DELETE FROM t; INSERT INTO t VALUES (11, 'a'), (12, 'b'), (13, 'x'), (14, 'd')", "in-review")
		fleet["ana"].want("SELECT * FROM t", "1,a / 2,b / 3,c")
		curator.review(1, curator.waiting(1)[0].Branch).want("SELECT theirs LIKE '%4 new rows of t go with that' FROM trail_conflicts", "1")
		curator.sync("UPDATE trail_conflicts SET take = '"+take+"'", "landed")
		wantEverywhere(fleet, want)
	}
}
