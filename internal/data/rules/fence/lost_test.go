package fence_test

import (
	"os"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestALostMainWaitsOnlyForRowsThatWereFrozenSince(t *testing.T) {
	for name, story := range map[string]struct {
		// since is what Ines syncs after the restore, from a laptop that never had what was lost.
		since string
		waits bool
	}{
		"another visit is approved": {approve3, false},
		"that visit is approved":    {"UPDATE visits SET approved = true WHERE id = 2", true},
	} {
		t.Run(name, func(t *testing.T) {
			const counts = "SELECT group_concat(n) FROM counts"
			s := newSurvey(t)
			backup := t.TempDir()
			apitest.CopyHost(backup, s.host)
			s.ben.DB.Author = s.ines.DB.Author
			wantHeld(s.ben, "UPDATE counts SET n = 3 WHERE bird = 'swan'; INSERT INTO visits VALUES (4, 'weir', true, '')", 0)
			wantHeld(s.ana, "UPDATE counts SET n = n + 1 WHERE visit = 2", 0)
			must.Do(os.RemoveAll(s.host))
			apitest.CopyHost(s.host, backup)

			wantHeld(s.ines, story.since, 0)
			must.Get(s.ana.DB.RecoverRemote(t.Context(), "origin"))
			send(s.ana, "")
			send(s.ines, "")
			if story.waits {
				s.ines.WantAnswer(counts, "5,2,7,9")
				send(s.ana, apitest.Note("on top"))
				send(s.ines, "")
				s.ines.WantAnswer(counts, "5,2,7,9")
				must.Get(s.ines.DB.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{"review/main.lost"}, Accept: true}))
				send(s.ines, "")
			}
			s.ines.WantAnswer(counts, "5,3,8,9")
		})
	}
}
