package tabletrail_test

import (
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
)

// These are the tests of testdata/released/2-reviews.zip, in which 0.2.0 left small surveys in the middle of their reviews.

const (
	rowQuery       = "SELECT a || ' ' || b || ' ' || n FROM t WHERE id = 'r'"
	conflictsQuery = "SELECT group_concat(kind || ' ' || table_name || coalesce(' ' || column_name, ''), ', ') FROM trail_conflicts"
)

// An oldSurvey is the folder of one of them.
type oldSurvey struct {
	*testing.T
	dir string
}

func unpackSurvey(t *testing.T, name string) oldSurvey {
	return oldSurvey{t, filepath.Join(unpackReleased(t, "2-reviews.zip"), name)}
}

func (s oldSurvey) laptop(name string) person { return person{s.T, openAs(s.T, s.dir, name, name)} }

func (s oldSurvey) curator() person { return cloneAs(s.T, "ines", filepath.Join(s.dir, "host"), "") }

// reviewAll opens each branch that waits by its name, and demands these conflict rows.
func (p person) reviewAll(conflicts string) {
	p.Helper()
	var o tabletrail.ReviewOptions
	for _, r := range must(p.db.FetchWaiting(p.Context(), o)) {
		o.Branches = append(o.Branches, r.Branch)
	}
	must(p.db.Review(p.Context(), o))
	p.wantAnswer(conflictsQuery, conflicts)
}

// take answers all conflict rows that remain, and demands that this lands and that nothing waits.
func (p person) take(side string) {
	p.Helper()
	must(p.db.Resolve(p.Context(), tabletrail.ResolveOptions{Take: side}))
	p.sync()
	p.wantAnswer("SELECT count(*) FROM trail_held", "0")
}

func (p person) wantToWait() {
	p.Helper()
	if report := p.syncWith(""); report.Outcome != tabletrail.InReview {
		p.Fatalf("%+v", report)
	}
}

func TestASecondDecisionThatFormat2HeldStillClashes(t *testing.T) {
	for side, want := range map[string]string{"ours": "bob bob 5", "theirs": "ann bob 5"} {
		ines := unpackSurvey(t, "second-decision").curator()
		ines.reviewAll("cell t a")
		ines.take(side)
		ines.wantAnswer(rowQuery, want)
	}
}

func TestADecisionThatFormat2PutBackMeetsAnother(t *testing.T) {
	survey := unpackSurvey(t, "decision-put-back")
	survey.laptop("tom").syncWith("")
	ines := survey.curator()
	must(ines.db.Review(t.Context(), tabletrail.ReviewOptions{}))
	ines.wantAnswer("SELECT min(ours || ' ' || theirs) FROM trail_conflicts WHERE column_name = 'a'", "bob ann")
	ines.exec("UPDATE trail_conflicts SET take = 'theirs' WHERE column_name = 'a'")
	ines.take("ours")
	ines.wantAnswer("SELECT a || ' ' || b FROM t WHERE id = 'r'", "ann dan")
}

func TestWhatRulesHeldInFormat2IsAnsweredRuleByRule(t *testing.T) {
	survey := unpackSurvey(t, "two-rules")
	ines := survey.curator()
	ines.reviewAll("rule species, rule t")
	ines.exec("UPDATE trail_conflicts SET take = 'ours' WHERE table_name = 't'")
	ines.take("theirs")
	ann := survey.laptop("ann")
	if told := strings.Join(ann.syncWith("").Notes, "\n"); !strings.Contains(told, "rejected: the part of") {
		t.Errorf("Ann was told %q", told)
	}
	ann.wantAnswer("SELECT group_concat(id, '') || ' ' || (SELECT name FROM species) FROM t", "rsuv heron")
}

func TestARejectionOfFormat2IsToldListedAndDisputed(t *testing.T) {
	for side, want := range map[string]string{"ours": "0 0", "theirs": "15 1"} {
		survey := unpackSurvey(t, "rejected")
		if told := strings.Join(survey.laptop("ann").syncWith("").Notes, "\n"); !strings.Contains(told, "said: Extinct") {
			t.Errorf("Ann was told %q", told)
		}
		ines := survey.curator()
		ines.wantAnswer("SELECT concat_ws(' ', kind, take, their_author, message) FROM trail_resolutions", "rule ours ann <ann@example.org> Reject: Extinct")
		survey.laptop("tom").wantToWait()
		ines.reviewAll("delete species, cell t n, cell t n, cell t n")
		ines.take(side)
		ines.wantAnswer("SELECT sum(n) || ' ' || (SELECT count(*) FROM species) FROM t", want)
	}
}

func TestWhatFormat2HeldOrRejectedOnAnotherBranchStaysOnMain(t *testing.T) {
	for _, name := range []string{"held-on-lab", "rejected-on-lab"} {
		survey := unpackSurvey(t, name)
		lia := survey.curator()
		must(lia.db.Merge(t.Context(), "", "origin/lab")) // main has nothing that lab lacks, and yet this asks
		lia.wantAnswer(conflictsQuery, "cell t b, cell t n")
		lia.wantAnswer(rowQuery, "lia ann 5")
		check(lia.db.AbortMerge(t.Context()))
		check(lia.db.Switch(t.Context(), "lab", false)) // she makes her main anew from lab, which asks nothing
		check(lia.db.DeleteBranch(t.Context(), "main", true))
		must(lia.db.AddBranch(t.Context(), "main", "origin/lab"))
		check(lia.db.Switch(t.Context(), "main", false))
		if _, err := lia.db.Push(t.Context(), "", ""); err == nil || !strings.Contains(err.Error(), "take back") {
			t.Fatalf("%s: the push gave %v", name, err)
		}
		lia.wantToWait()
		ines := survey.curator()
		ines.wantAnswer(rowQuery, "a0 ann 5")
		must(ines.db.Review(t.Context(), tabletrail.ReviewOptions{}))
		ines.wantAnswer(conflictsQuery, "cell t b, cell t n")
		must(ines.db.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "ours"}))
		ines.sync()
		ines.wantAnswer(rowQuery, "lia ann 5")
	}
}

func TestAReviewOfManyThatFormat2LeftOpenKeepsItsAnswers(t *testing.T) {
	ines := unpackSurvey(t, "open-review").laptop("ines")
	ines.wantAnswer(conflictsQuery, "cell t a")
	ines.take("theirs")
	ines.wantAnswer("SELECT group_concat(id || ' ' || a || ' ' || n, ', ') FROM t", "r ann 1, u cy 2")
	ines.wantAnswer("SELECT count(*) FROM trail_resolutions", "3")
}
