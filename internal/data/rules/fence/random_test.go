package fence_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

// Each # stands for a small number.
var edits = []string{
	"UPDATE visits SET approved = NOT approved WHERE id = #",
	"UPDATE visits SET approved = true WHERE id = #",
	"UPDATE visits SET note = '#' WHERE id <= #",
	"UPDATE visits SET id = # WHERE id = #",
	"INSERT OR REPLACE INTO visits VALUES (#, (SELECT max(code) FROM sites), # = 1, '')",
	"DELETE FROM visits WHERE id = #",
	"UPDATE sites SET code = 's#' WHERE code = (SELECT max(code) FROM sites)",
	"UPDATE counts SET n = n + # - 3 WHERE visit <= #",
	"UPDATE counts SET n = # WHERE visit = #",
	"UPDATE counts SET n = 0 WHERE n = 5; UPDATE counts SET n = n + 5 WHERE n = 0",
	"UPDATE counts SET visit = # WHERE visit = #",
	"INSERT INTO counts VALUES (#, 'b#', 5)",
	"DELETE FROM counts WHERE visit = #",
	"INSERT INTO rings VALUES (#, #, 'coot', '')",
	"UPDATE rings SET visit = #, bird = 'coot' WHERE id = #",
	"UPDATE rings SET colour = '#'",
}

func TestNoRandomWorkChangesApprovedRows(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			s := newSurvey(t)
			chance := rand.New(rand.NewPCG(seed, 0))
			for range 12 {
				p := []apitest.Person{s.ines, s.ana, s.ben}[chance.IntN(3)]
				before := s.guarded()
				revision := fmt.Sprint("HEAD~", chance.IntN(3))
				if p.DB != s.ines.DB && chance.IntN(4) == 0 {
					revert(p, revision)
				}
				for range 1 + chance.IntN(5) {
					edit := edits[chance.IntN(len(edits))]
					for strings.Contains(edit, "#") {
						edit = strings.Replace(edit, "#", fmt.Sprint(1+chance.IntN(5)), 1)
					}
					if _, err := p.DB.Exec(t.Context(), edit); err == nil { // many break a constraint
						t.Log(p.DB.Author, edit)
					}
				}
				if p.DB != s.ines.DB && chance.IntN(3) == 0 { // the laptop doesn't hear what became of its work
					_, _ = p.DB.Commit(t.Context(), "Work") // there may be none
					author := p.DB.Author
					p.DB = apitest.CopyOf(t, p.DB)
					p.DB.Author = author
				}
				report := send(p, "")
				t.Log("held:", report.HeldRows, report.WaitsWhole)
				if p.DB != s.ines.DB {
					s.wantGuarded(before)
				} else if report.HeldRows > 0 {
					t.Fatal("the curator's work waits")
				}
			}
			before := s.guarded()
			for _, waiting := range must.Get(s.ines.DB.Waiting(tabletrail.ReviewOptions{})) {
				s.answer(waiting.Branch, "ours")
				s.wantGuarded(before)
			}
		})
	}
}

// revert takes a commit back, unless that is refused or clashes.
func revert(p apitest.Person, revision string) {
	result, err := p.DB.Revert(p.Context(), revision, 0)
	if err != nil {
		result, err = p.DB.Revert(p.Context(), revision, 1)
	}
	p.Log(p.DB.Author, "reverts", revision, result.Conflicts, err)
	if result.Conflicts > 0 {
		must.Do(p.DB.AbortMerge(p.Context()))
	}
}

var seeds = flag.Int("seeds", 12, "how many random surveys to play")
