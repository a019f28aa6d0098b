package fence_test

import (
	"fmt"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestVerifyFindsWhoPassedTheFence(t *testing.T) {
	for want, rules := range map[string]map[string]string{
		"changes 1 frozen row of notes":    {"frozen": "notes WHERE k = 'n'"},
		"changes notes.v, which is locked": {"locked": "notes.v"},
	} {
		t.Run(want, func(t *testing.T) {
			g := apitest.NewGuild(t, nil)
			mal := g.Member(apitest.MalloryName)
			mal.Lands("UPDATE notes SET v = 'before the rule'")
			g.Carla.Lands("")
			must.Do(g.Carla.DB.SetRules(t.Context(), rules))
			g.Carla.Lands("UPDATE notes SET v = 'Carla'")
			mal.Lands("INSERT INTO notes VALUES ('free', NULL)")
			g.Carla.Lands("UPDATE notes SET v = 'Carla again'")
			g.Carla.WantNoWarningsAtAll()

			mal.Lands("")
			f := mal.TurnsForger()
			main := f.Head("main")
			f.Put(f.Write(apitest.MalloryName, apitest.WithRow(f.Tables(main), "notes", "n", "Mal"), nil, main))
			g.Carla.Send("")
			if warnings := must.Get(g.Carla.DB.VerifyNames(t.Context(), true)); len(warnings) != 1 || !strings.Contains(fmt.Sprint(warnings), want) {
				t.Errorf("the warnings are %v", warnings)
			}
		})
	}
}
