package merge_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/query"
	"tabletrail/internal/query/check"
	"tabletrail/internal/repo"
)

// A laptop is a clone of a database that is shared through a folder.
type laptop struct {
	*lab
	db *tabletrail.DB
}

func newLaptop(t *testing.T, name string, db *tabletrail.DB, err error) laptop {
	if err != nil {
		t.Fatal(err)
	}
	r, err := repo.Open(db.Dir(), repo.Options{Checks: check.Compile, Views: query.BrokenViews, Renamer: query.RenameInView})
	if err != nil {
		t.Fatal(err)
	}
	l := laptop{&lab{TB: t, repo: r, session: query.NewSession(r, query.Options{})}, db}
	t.Cleanup(func() {
		l.session.Close()
		l.ok(r.Close())
		l.ok(db.Close())
	})
	l.ok(l.repo.ChangeMetadata(func(n *repo.Metadata) error {
		n.Config["user.name"] = name
		return nil
	}))
	return l
}

// clashingFleet returns laptops by name. Ana's count of 12 has landed, and Ben's 14 waits for review.
func clashingFleet(t *testing.T) map[string]laptop { return clashingFleetUnder(t, "rows") }

// clashingFleetUnder is clashingFleet with a value for the rule hold.
func clashingFleetUnder(t *testing.T, hold string) map[string]laptop {
	t.Setenv("TABLETRAIL_AUTHOR", "")
	host := t.TempDir()
	dir := t.TempDir()
	db, err := tabletrail.Init(t.Context(), filepath.Join(dir, "first"))
	first := newLaptop(t, "first", db, err)
	first.ok(db.AddRemote(t.Context(), repo.Origin, host, ""))
	first.ok(db.SetRule(t.Context(), "hold", hold))
	first.sync("CREATE TABLE t (id INTEGER PRIMARY KEY, n INT, visits COUNTER); INSERT INTO t VALUES (1, 9, 0), (2, 9, 0)", "landed")
	fleet := map[string]laptop{}
	for _, name := range []string{"ana", "ben", "caz", "curator", "deputy"} {
		db, err := tabletrail.Clone(t.Context(), host, filepath.Join(dir, name), tabletrail.CloneOptions{})
		fleet[name] = newLaptop(t, name, db, err)
	}
	fleet["ana"].sync("UPDATE t SET n = 12, visits = visits + 1 WHERE id = 1", "landed")
	fleet["ben"].sync("UPDATE t SET n = 14, visits = visits + 1 WHERE id = 1", "in-review")
	return fleet
}

// sync runs any SQL and commits it, then syncs. It returns what the user is told of others' decisions.
func (l laptop) sync(sql, outcome string) string {
	l.Helper()
	if sql != "" {
		l.exec(sql)
		_, err := l.db.Commit(l.Context(), "work")
		l.ok(err)
	}
	report, err := l.db.Sync(l.Context(), tabletrail.SyncOptions{})
	l.ok(err)
	if string(report.Outcome) != outcome {
		l.Fatalf("sync: %s, want %s", report.Outcome, outcome)
	}
	return strings.Join(report.Notes, "\n")
}

func (l laptop) review(conflicts int, branches ...string) laptop {
	l.Helper()
	result, err := l.db.Review(l.Context(), tabletrail.ReviewOptions{Branches: branches})
	l.ok(err)
	if result.Conflicts != conflicts {
		l.Fatalf("the review has these conflicts, not %d: %s", conflicts, l.rows("SELECT * FROM trail_conflicts"))
	}
	return l
}

func (l laptop) waiting(count int) []tabletrail.Review {
	l.Helper()
	_, err := l.db.Fetch(l.Context(), repo.Origin)
	l.ok(err)
	reviews, err := l.db.Waiting(tabletrail.ReviewOptions{})
	l.ok(err)
	if len(reviews) != count {
		l.Fatalf("%d branches wait, not %d", len(reviews), count)
	}
	return reviews
}

func TestReviewOfThreeLaptopsOnOneCell(t *testing.T) {
	fleet := clashingFleet(t)
	fleet["caz"].sync("UPDATE t SET n = 15, visits = visits + 1 WHERE id = 1", "in-review")
	curator := fleet["curator"].review(2)
	curator.want("SELECT ours, theirs, our_author, their_author FROM trail_conflicts", "12,14,ana,ben / 12,15,ana,caz")
	if _, err := curator.db.Review(t.Context(), tabletrail.ReviewOptions{}); !errors.Is(err, repo.ErrConflicts) {
		t.Fatalf("a second review gave %v", err)
	}
	curator.exec("UPDATE trail_conflicts SET take = 'theirs'").want("SELECT ours, theirs FROM trail_conflicts", "14,15")
	curator.sync("UPDATE trail_conflicts SET take = 'theirs'", "landed")
	curator.waiting(0)
	for name, want := range map[string]string{"ana": "curator chose 15; yours was 12", "ben": "curator chose 15; yours was 14", "caz": "curator kept yours, 15"} {
		if told := fleet[name].sync("", "nothing-to-save"); told != "decided: t [1] n: "+want {
			t.Errorf("%s was told:\n%s", name, told)
		}
		fleet[name].want("SELECT n, visits FROM t WHERE id = 1", "15,3")
		if fleet[name].sync("", "nothing-to-save") != "" {
			t.Errorf("%s was told twice", name)
		}
	}
	if told := fleet["deputy"].sync("", "nothing-to-save"); told != "" {
		t.Errorf("a bystander was told %s", told)
	}
}

func TestReviewOfChosenBranches(t *testing.T) {
	fleet := clashingFleet(t)
	fleet["caz"].sync("UPDATE t SET n = 15 WHERE id = 1", "in-review")
	curator := fleet["curator"]
	curator.review(1, curator.waiting(2)[1].Branch).sync("UPDATE trail_conflicts SET take = 'theirs'", "landed")
	curator.waiting(1)
	curator.review(1).want("SELECT ours, theirs, our_author FROM trail_conflicts", "15,14,caz")
}

func TestTwoCuratorsAtOnce(t *testing.T) {
	for take, outcome := range map[string]string{"ours": "landed", "theirs": "in-review"} {
		fleet := clashingFleet(t)
		curator := fleet["curator"].review(1)
		deputy := fleet["deputy"].review(1)
		curator.sync("UPDATE trail_conflicts SET take = 'ours'", "landed")
		deputy.sync("UPDATE trail_conflicts SET take = '"+take+"'", outcome)
		if take == "theirs" {
			curator.review(1).want("SELECT ours, theirs FROM trail_conflicts", "12,14")
			curator.sync("UPDATE trail_conflicts SET take = 'ours'", "landed")
		}
		deputy.waiting(0)
		deputy.sync("", "nothing-to-save")
		deputy.want("SELECT n, visits FROM t WHERE id = 1", "12,2")
	}
}

func TestLaptopSyncsAgainWhileInReview(t *testing.T) {
	fleet := clashingFleetUnder(t, "backlog")
	ben := fleet["ben"]
	curator := fleet["curator"].review(1)
	ben.sync("UPDATE t SET visits = visits + 1", "in-review")
	curator.sync("UPDATE trail_conflicts SET value = 13", "landed")
	curator.waiting(1) // the branch has moved on from what was merged
	if told := ben.sync("UPDATE t SET visits = visits + 1", "landed"); !strings.HasSuffix(told, "chose 13; yours was 14") {
		t.Errorf("ben was told %q", told)
	}
	ben.want("SELECT * FROM t", "1,13,4 / 2,9,2")
	curator.waiting(0)
}

func TestLaptopAndCuratorSettleOneClashDifferently(t *testing.T) {
	fleet := clashingFleetUnder(t, "backlog")
	ben := fleet["ben"]
	curator := fleet["curator"].review(1)
	pulled, err := ben.db.Pull(t.Context(), repo.Origin, "main")
	ben.ok(err)
	if pulled.Conflicts != 1 {
		t.Fatalf("the pull left %d conflicts", pulled.Conflicts)
	}
	curator.sync("UPDATE trail_conflicts SET value = 13", "landed")
	ben.sync("UPDATE trail_conflicts SET take = 'ours'", "in-review")
	curator.review(1).want("SELECT ours, theirs, our_author, their_author FROM trail_conflicts", "13,14,curator,ben")
	curator.sync("UPDATE trail_conflicts SET take = 'theirs'", "landed")
	curator.want("SELECT n, visits FROM t WHERE id = 1", "14,2")
	curator.want("SELECT decided_by, result FROM trail_resolutions ORDER BY 1, 2", "ben,14 / curator,13 / curator,14")
}

func TestNobodyIsToldOfADecisionThatIsItselfHeld(t *testing.T) {
	fleet := clashingFleet(t)
	curator := fleet["curator"].review(1)
	deputy := fleet["deputy"].review(1)
	curator.sync("UPDATE trail_conflicts SET value = 13", "landed")
	deputy.sync("UPDATE trail_conflicts SET value = 15", "in-review")
	if told := fleet["ben"].sync("", "nothing-to-save"); !strings.HasSuffix(told, "curator chose 13; yours was 14") {
		t.Errorf("ben was told %q", told)
	}
	fleet["ben"].want("SELECT n, visits FROM t WHERE id = 1", "13,2")
}
