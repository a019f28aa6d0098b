package laptop_test

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/base/userdir"
	"tabletrail/internal/data/split"
	"tabletrail/internal/lab/apitest"
)

// These are the tests of testdata/released/3.zip and 4.zip, which make3 had 0.3.0 and 0.4.0 write.

func TestFormats3And4(t *testing.T) {
	for _, archive := range []string{"3.zip", "4.zip"} {
		t.Run(archive+" opens whole", func(t *testing.T) { wantAllToOpenWhole(t, apitest.UnpackReleased(t, archive)) })
		t.Run(archive+" is finished rightly", func(t *testing.T) { wantWorkToFinishRightly(t, apitest.UnpackReleased(t, archive), archive == "3.zip") })
		t.Run(archive+" has holds that can be written again", func(t *testing.T) { wantSameHolds(t, apitest.UnpackReleased(t, archive)) })
	}
}

// openAsOwner opens one of the archive's laptops as its owner, with their key.
func openAsOwner(t *testing.T, dir, name string) (l apitest.Laptop) {
	settings := t.TempDir()
	apitest.On(t, settings, func() {
		must.Do(userdir.Write("signing-key", json.RawMessage(must.Get(os.ReadFile(filepath.Join(dir, "users", name, "tabletrail", "signing-key.json"))))))
		l = apitest.Laptop{Person: apitest.Person{T: t, DB: openAs(t, dir, name, strings.TrimSuffix(name, "2"))}, Settings: settings}
		must.Get(l.DB.LaptopKey())
	})
	return l
}

// wantSoundLaptops checks them, and compares their tables with what the release said of them.
func wantSoundLaptops(t *testing.T, dir string, names ...string) {
	for _, name := range names {
		l := openAsOwner(t, dir, name)
		if v := must.Get(l.DB.Verify(t.Context())); len(v.Damage) > 0 {
			t.Fatal(name, v.Damage)
		}
		wantHashes(t, l.DB, map[string]string{"": strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(dir, "hashes", name)))))})
	}
}

func wantAllToOpenWhole(t *testing.T, dir string) {
	wantSoundLaptops(t, dir, "ana2", "ben", "caz", "ida")
	reader := (&apitest.Guild{T: t, Host: filepath.Join(dir, "host")}).Stranger("Reader")
	if v := must.Get(reader.DB.VerifyRemote(t.Context(), "", false)); len(v.Damage) > 0 {
		t.Error(v.Damage)
	}
	reader.WantNoWarningsAtAll()
	apitest.WantAnswers(t, reader.DB, map[string]string{
		sitesQuery: "Brook 0, Fen 0, Ford 0, Mill 7, Pond 0, Weir 60",
		heldQuery:  "species ben <ben@example.org>, sites dev <dev@example.org>, samples eve <eve@example.org>",
		"SELECT group_concat(site || ' ' || mass) FROM samples":        "ford 1.5,weir 2.5,ford 3.5,fen 4.5",
		"SELECT group_concat(name || ' ' || state) FROM trail_members": "ana active,ben active,caz active,dev active,eve revoked,ida invited",
	})
}

func wantWorkToFinishRightly(t *testing.T, dir string, isOf3 bool) {
	ana := openAsOwner(t, dir, "ana2")
	ben := openAsOwner(t, dir, "ben")
	caz := openAsOwner(t, dir, "caz")
	must.Do(ana.DB.SetHome(t.Context(), "origin", tabletrail.HomeOptions{})) // unpacking has made a copy of it
	ana.Lands("UPDATE trail_conflicts SET take = 'theirs'")
	caz.Lands("")
	ben.Lands("")
	ben.WantNoWarningsAtAll()
	held := "samples eve <eve@example.org>"
	if isOf3 { // her sample is at the fen, which Ida may have typed in again
		held += ", sites eve <eve@example.org>"
	}
	apitest.WantAnswers(t, ben.DB, map[string]string{
		sitesQuery:                               "Brook 0, Fen 1, Ford 0, Mill 17, Pond 7, Weir 63",
		heldQuery:                                held,
		"SELECT group_concat(name) FROM species": "coot,heron",
	})
	ana.Lands("")
	wantPhotos(t, ana.DB, "dev.jpg fen.jpg mill.jpg weir.jpg")
}

// wantPhotos reads each one that the tables name.
func wantPhotos(t *testing.T, db *tabletrail.DB, want string) {
	var photos []string
	must.Do(db.ListFiles(t.Context(), tabletrail.FileSelection{}, func(f tabletrail.FileStanding) error {
		r, err := db.OpenFile(t.Context(), f.File)
		if errors.Is(err, tabletrail.ErrFileLost) && f.Name == "lost.jpg" {
			return nil
		}
		must.Do(err)
		photos = append(photos, string(must.Get(io.ReadAll(r))))
		return r.Close()
	}))
	slices.Sort(photos)
	if got := strings.Join(photos, " "); got != want {
		t.Errorf("the photos hold %s", got)
	}
}

// wantSameHolds writes the head of each review branch again, as a host that has lost it does.
func wantSameHolds(t *testing.T, dir string) {
	wantSameHoldsOn(t, (&apitest.Guild{T: t, Host: filepath.Join(dir, "host")}).Stranger("Reader"))
}

func wantSameHoldsOn(t *testing.T, l apitest.Laptop) {
	f := l.TurnsForger()
	holds := 0
	for _, branch := range must.Get(must.Get(f.Repo.Metadata()).RemoteBranches("origin")).Names() {
		second := f.Head(branch)
		if !second.WaitsForReview() {
			continue
		}
		holds++
		if again := must.Get(split.WriteAgain(t.Context(), f.Repo.Graph, must.Get(f.Repo.Graph.Load(second.Parents[0])))); again.Hash != second.Hash {
			t.Errorf("%s was %+v, and is made again as %+v", branch, second, again)
		}
	}
	if holds == 0 {
		t.Error("nothing is held")
	}
}
