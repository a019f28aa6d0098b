package regions_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

func TestADeclarationThatCannotWorkIsRefusedWithItsCause(t *testing.T) {
	db := apitest.NewDB(t, `CREATE TABLE sites (id INTEGER PRIMARY KEY, area REAL, county TEXT COLLATE NOCASE);
		INSERT INTO sites (id) SELECT value FROM generate_series(1, 2001)`)
	before := must.Get(db.State()).Version()
	for column, cause := range map[string]string{
		"sites":        "as TABLE.COLUMN",
		"plots.region": "no such table: plots",
		"sites.region": "sites has no column region",
		"sites.area":   "sites.area is of type REAL",
		"sites.county": "COLLATE NOCASE",
		"sites.id":     "more than 2000 different values",
	} {
		_, err := db.DeclareRegions(t.Context(), column)
		apitest.WantError(t, err, cause)
	}
	if must.Get(db.State()).Version() != before {
		t.Error("a refusal has changed the working set")
	}
}

func TestOnlyACuratorsFullCopyDeclaresAndExchanges(t *testing.T) {
	withRegions(t, func(w *world) {
		w.sync("fay")
		for name, cause := range map[string]string{"fay": "only a curator can", "rita": `only the region "north"`} {
			_, err := w.db(name).DeclareRegions(w.Context(), "sites.region")
			apitest.WantError(t, err, cause)
			_, err = w.db(name).Exchange(w.Context())
			apitest.WantError(t, err, cause)
		}
		_, err := w.db("office").DeclareRegions(w.Context(), "sites.name")
		apitest.WantError(t, err, "sites.region names this survey's regions already")
	})
}

func TestASurveyWithoutRegionsHasNoExchange(t *testing.T) {
	if _, err := newWorld(t, false).db("hub").Exchange(t.Context()); !errors.Is(err, tabletrail.ErrNoRegions) {
		t.Error(err)
	}
}

func TestARegionThatCannotBeReachedHoldsUpNoOther(t *testing.T) {
	withRegions(t, func(w *world) {
		w.do("ana", "UPDATE visits SET depth = 1 WHERE id = 'v11'")
		w.do("cy", "UPDATE visits SET depth = 2 WHERE id = 'v31'")
		north := filepath.Join(w.home, "regions", "north")
		must.Do(os.Rename(north, north+".away"))
		_, err := w.db("hub").Exchange(w.Context())
		apitest.WantError(t, err, `region "north"`)
		w.want("tom", "SELECT depth FROM visits WHERE id IN ('v11', 'v31')", "10, 2")
		must.Do(os.Rename(north+".away", north))
		if all := must.Get(w.db("tom").Regions(w.Context())).Regions; all[0].SyncsBehind != 1 || all[1].SyncsBehind != 0 {
			t.Errorf("%+v", all)
		}
		w.exchange()
		w.want("tom", depth, "1")
	})
}

func TestVerifyFindsARegionThatDiffers(t *testing.T) {
	w := newWorld(t, true)
	r := must.Get(repo.Open(w.db("ana").Dir(), repo.Options{}))
	defer r.Close()
	work := must.Get(r.View())
	counts := must.Get(work.Data.Table("counts"))
	counts.Rows = r.Env.Trees.Open(chunk.Hash{})
	forged := must.Get(r.Graph.Write(t.Context(), history.Draft{
		Parents: []*history.Commit{work.Head}, Data: must.Get(work.Data.With(counts)), Fields: work.Head.Fields.Tagged(history.TagLowered),
	}))
	must.Get(must.Get(dial.Host(t.Context(), r, repo.Origin, nil)).Push(t.Context(), repo.MainBranch, forged))
	v := must.Get(w.db("tom").VerifyRegions(t.Context()))
	if len(v.Faults) != 1 || !strings.Contains(v.Faults[0].Error(), `region "north": it lacks the row of counts with (visit, species) = ('v11', 1)`) {
		t.Errorf("%+v", v)
	}
}
