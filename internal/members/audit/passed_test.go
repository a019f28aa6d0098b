package audit_test

import (
	"fmt"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/remote/dial"
)

// I21. One move of main has a curator's commits and a member's edit of the row a. That is a breach unless she had freed the row.
func TestAFrozenRowsEditIsFoundBesideACuratorsWork(t *testing.T) {
	for curators, isBreach := range map[string]bool{
		"INSERT INTO notes VALUES ('b', 'done')":    true,
		"UPDATE notes SET v = 'open' WHERE k = 'a'": false,
	} {
		g := apitest.NewGuild(t, map[string]string{"curators": "carla@example.org"})
		f := g.Member(apitest.MalloryName).TurnsForger()
		g.Carla.Lands("INSERT INTO notes VALUES ('a', 'done'); REPLACE INTO trail_rules VALUES ('frozen', 'notes WHERE v = ''done''')")
		must.Do(g.Carla.DB.Switch(t.Context(), "lab", true))
		g.Carla.Lands(curators)
		lab := f.Head("lab")
		f.Put(f.Write(apitest.MalloryName, apitest.WithRow(f.Tables(lab), "notes", "a", "changed"), nil, lab))
		g.Carla.Send("")
		warnings := fmt.Sprint(must.Get(g.Carla.DB.VerifyNames(t.Context(), true)))
		if strings.Contains(warnings, "no curator let it through") != isBreach {
			t.Errorf("after %s: %s", curators, warnings)
		}
	}
}

// I25.
func TestANewCloneChecksALongHistory(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	f := g.Member(apitest.MalloryName).TurnsForger()
	main := f.Head("main")
	data := apitest.WithRow(f.Tables(main), "notes", "forged", "")
	head := f.Write(apitest.CarlaName, data, nil, main)
	for range 5001 {
		head = f.Write(apitest.MalloryName, data, nil, head)
	}
	f.Put(head)
	g.Stranger("Analyst").Warns("under the name " + apitest.CarlaName)
}

// I25.
func TestVerifyFindsAFalseNameOnASideBranch(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	f := g.Member(apitest.MalloryName).TurnsForger()
	main := f.Head("main")
	forged := f.Write(apitest.CarlaName, apitest.WithRow(f.Tables(main), "notes", "forged", ""), nil, main)
	must.Get(must.Get(dial.Host(t.Context(), f.Repo, "origin", nil)).Push(t.Context(), "north", forged))
	g.Carla.Send("")
	if warnings := fmt.Sprint(must.Get(g.Carla.DB.VerifyNames(t.Context(), false))); !strings.Contains(warnings, "north") {
		t.Errorf("warnings: %s", warnings)
	}
}
