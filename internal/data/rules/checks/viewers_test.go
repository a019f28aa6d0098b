package checks_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

// Ben becomes a viewer at some turn, and works until he hears of it, at the home and on a stick that he shares with Ana.
// The survey gains none of his notes from then on, and none of hers is lost. The rest of his wait, and can be accepted.
func TestNoRandomWorkOfAViewerLands(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			s, stick := newSurvey(t), t.TempDir()
			chance := rand.New(rand.NewPCG(seed, 0))
			crew := []apitest.Person{s.ana, s.ben}
			for _, p := range crew {
				p.AddRemote("stick", stick)
				p.SyncWith("stick")
			}
			shared := func(like string) []string {
				send(s.ines, "")
				return ask(s.ines, "SELECT k FROM notes WHERE k LIKE '"+like+"' ORDER BY k")
			}
			var written, before []string
			ruleAt := chance.IntN(6)
			for turn := range 12 {
				if turn == ruleAt {
					s.setRules("viewers", "ben@example.org")
					before = shared("ben%")
				}
				who := chance.IntN(2)
				if key := fmt.Sprintf("%s%02d", []string{"ana", "ben"}[who], turn); commitsNote(crew[who], key) {
					written = append(written, key)
				} else if who == 0 || turn < ruleAt {
					t.Fatalf("%s was refused", key)
				}
				if remote := []string{"origin", "stick", "stick", ""}[chance.IntN(4)]; remote != "" {
					crew[who].SyncWith(remote)
				}
			}
			for _, p := range crew {
				send(p, "")
			}
			slices.Sort(written)
			hers := slices.DeleteFunc(slices.Clone(written), func(key string) bool { return key >= "ben" })
			if got, want := shared("%"), append(hers, before...); !slices.Equal(got, want) {
				t.Fatalf("the survey has %s, and not %s", got, want)
			}
			s.answerAll("theirs")
			if got := shared("%"); !slices.Equal(got, written) {
				t.Fatalf("after the review the survey has %s, and not %s", got, written)
			}
		})
	}
}

// commitsNote reports false, and leaves no change, if the laptop refuses a viewer's commit.
func commitsNote(p apitest.Person, key string) bool {
	p.Exec(apitest.Note(key))
	_, err := p.DB.Commit(p.Context(), key)
	if errors.Is(err, tabletrail.ErrViewer) {
		p.Exec("DELETE FROM notes WHERE k = '" + key + "'")
		return false
	}
	must.Do(err)
	return true
}
