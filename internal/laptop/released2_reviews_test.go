package laptop_test

import (
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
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
	return oldSurvey{t, filepath.Join(apitest.UnpackReleased(t, "2-reviews.zip"), name)}
}

func (s oldSurvey) laptop(name string) apitest.Person {
	return namingHome(apitest.Person{T: s.T, DB: openAs(s.T, s.dir, name, name)})
}

func (s oldSurvey) curator() apitest.Person {
	return namingHome(apitest.CloneAs(s.T, "ines", filepath.Join(s.dir, "host"), ""))
}

// reviewAll opens each branch that waits by its name, and demands these conflict rows.
func reviewAll(p apitest.Person, conflicts string) {
	p.Helper()
	var o tabletrail.ReviewOptions
	for _, r := range must.Get(p.DB.FetchWaiting(p.Context(), o)) {
		o.Branches = append(o.Branches, r.Branch)
	}
	must.Get(p.DB.Review(p.Context(), o))
	p.WantAnswer(conflictsQuery, conflicts)
}

// take answers all conflict rows that remain, and demands that this lands and that nothing waits.
func take(p apitest.Person, side string) {
	p.Helper()
	must.Get(p.DB.Resolve(p.Context(), tabletrail.ResolveOptions{Take: side}))
	p.Sync()
	p.WantAnswer("SELECT count(*) FROM trail_held", "0")
}

// keepBothEdits says, as the manual does, that each row which 0.2.0 may have typed in again is one row.
const keepBothEdits = "UPDATE trail_conflicts SET take = iif(ours IS base, 'theirs', 'ours') WHERE kind = 'cell' AND (ours IS base) <> (theirs IS base)"

func wantToWait(p apitest.Person) {
	p.Helper()
	if report := p.SyncWith(""); report.Outcome != tabletrail.InReview {
		p.Fatalf("%+v", report)
	}
}

func TestASecondDecisionThatFormat2HeldStillClashes(t *testing.T) {
	for side, want := range map[string]string{"ours": "bob bob 5", "theirs": "ann bob 5"} {
		ines := unpackSurvey(t, "second-decision").curator()
		reviewAll(ines, "cell t a")
		take(ines, side)
		ines.WantAnswer(rowQuery, want)
	}
}

func TestADecisionThatFormat2PutBackMeetsAnother(t *testing.T) {
	survey := unpackSurvey(t, "decision-put-back")
	survey.laptop("tom").SyncWith("")
	ines := survey.curator()
	must.Get(ines.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
	ines.Exec(keepBothEdits)
	ines.WantAnswer("SELECT min(ours || ' ' || theirs) FROM trail_conflicts WHERE column_name = 'a'", "bob ann")
	ines.Exec("UPDATE trail_conflicts SET take = 'theirs' WHERE column_name = 'a'")
	take(ines, "ours")
	ines.WantAnswer("SELECT a || ' ' || b FROM t WHERE id = 'r'", "ann dan")
}

func TestWhatRulesHeldInFormat2IsAnsweredRuleByRule(t *testing.T) {
	survey := unpackSurvey(t, "two-rules")
	ines := survey.curator()
	reviewAll(ines, "rule species, rule t")
	ines.Exec("UPDATE trail_conflicts SET take = 'ours' WHERE table_name = 't'")
	take(ines, "theirs")
	ann := survey.laptop("ann")
	if told := strings.Join(ann.SyncWith("").Notes, "\n"); !strings.Contains(told, "rejected: the part of") {
		t.Errorf("Ann was told %q", told)
	}
	ann.WantAnswer("SELECT group_concat(id, '') || ' ' || (SELECT name FROM species) FROM t", "rsu heron")
}

func TestARejectionOfFormat2IsToldListedAndDisputed(t *testing.T) {
	for side, want := range map[string]string{"ours": "0 0", "theirs": "15 1"} {
		survey := unpackSurvey(t, "rejected")
		if told := strings.Join(survey.laptop("ann").SyncWith("").Notes, "\n"); !strings.Contains(told, "said: Extinct") {
			t.Errorf("Ann was told %q", told)
		}
		ines := survey.curator()
		ines.WantAnswer("SELECT concat_ws(' ', kind, take, their_author, message) FROM trail_resolutions", "rule ours ann <ann@example.org> Reject: Extinct")
		wantToWait(survey.laptop("tom"))
		reviewAll(ines, "delete species, cell t n, cell t n, cell t n")
		take(ines, side)
		ines.WantAnswer("SELECT sum(n) || ' ' || (SELECT count(*) FROM species) FROM t", want)
	}
}

func TestWhatFormat2HeldOrRejectedOnAnotherBranchStaysOnMain(t *testing.T) {
	for _, name := range []string{"held-on-lab", "rejected-on-lab"} {
		survey := unpackSurvey(t, name)
		lia := survey.curator()
		must.Get(lia.DB.Merge(t.Context(), "", "origin/lab")) // main has nothing that lab lacks, and yet this asks
		lia.Exec(keepBothEdits)
		lia.WantAnswer(conflictsQuery, "cell t b, cell t n")
		lia.WantAnswer(rowQuery, "lia ann 5")
		must.Do(lia.DB.AbortMerge(t.Context()))
		must.Do(lia.DB.Switch(t.Context(), "lab", false)) // she makes her main anew from lab, which asks nothing
		must.Do(lia.DB.DeleteBranch(t.Context(), "main", true))
		must.Get(lia.DB.AddBranch(t.Context(), "main", "origin/lab"))
		must.Do(lia.DB.Switch(t.Context(), "main", false))
		if _, err := lia.DB.Push(t.Context(), "", ""); err == nil || !strings.Contains(err.Error(), "take back") {
			t.Fatalf("%s: the push gave %v", name, err)
		}
		wantToWait(lia)
		ines := survey.curator()
		ines.WantAnswer(rowQuery, "a0 ann 5")
		must.Get(ines.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
		ines.Exec(keepBothEdits)
		ines.WantAnswer(conflictsQuery, "cell t b, cell t n")
		must.Get(ines.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "ours"}))
		ines.Sync()
		ines.WantAnswer(rowQuery, "lia ann 5")
	}
}

func TestAReviewOfManyThatFormat2LeftOpenKeepsItsAnswers(t *testing.T) {
	ines := unpackSurvey(t, "open-review").laptop("ines")
	ines.WantAnswer(conflictsQuery, "cell t a")
	take(ines, "theirs")
	ines.WantAnswer("SELECT group_concat(id || ' ' || a || ' ' || n, ', ') FROM t", "r ann 1, u cy 2")
	ines.WantAnswer("SELECT count(*) FROM trail_resolutions", "3")
}
