package tabletrail_test

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/userdir"

	"tabletrail"
	"tabletrail/internal/data/split"
)

// These are the tests of testdata/released/3.zip and 4.zip, which make3 had 0.3.0 and 0.4.0 write.

func TestFormats3And4(t *testing.T) {
	for _, archive := range []string{"3.zip", "4.zip"} {
		t.Run(archive+" opens whole", func(t *testing.T) { wantAllToOpenWhole(t, unpackReleased(t, archive)) })
		t.Run(archive+" is finished rightly", func(t *testing.T) { wantWorkToFinishRightly(t, unpackReleased(t, archive)) })
		t.Run(archive+" has holds that can be written again", func(t *testing.T) { wantSameHolds(t, unpackReleased(t, archive)) })
	}
}

// openOfFormat3 opens one of the archive's laptops as its owner, with their key.
func openOfFormat3(t *testing.T, dir, name string) (l laptop) {
	settings := t.TempDir()
	on(t, settings, func() {
		check(userdir.Write("signing-key", json.RawMessage(must(os.ReadFile(filepath.Join(dir, "users", name, "tabletrail", "signing-key.json"))))))
		l = laptop{person: person{t, openAs(t, dir, name, strings.TrimSuffix(name, "2"))}, settings: settings}
		must(l.db.LaptopKey())
	})
	return l
}

func wantAllToOpenWhole(t *testing.T, dir string) {
	for _, name := range []string{"ana2", "ben", "caz", "ida"} {
		l := openOfFormat3(t, dir, name)
		if v := must(l.db.Verify(t.Context())); len(v.Damage) > 0 {
			t.Fatal(name, v.Damage)
		}
		wantHashes(t, l.db, map[string]string{"": strings.TrimSpace(string(must(os.ReadFile(filepath.Join(dir, "hashes", name)))))})
	}
	reader := (&guild{T: t, host: filepath.Join(dir, "host")}).stranger("Reader")
	if v := must(reader.db.VerifyRemote(t.Context(), "", false)); len(v.Damage) > 0 {
		t.Error(v.Damage)
	}
	reader.wantNoWarningsAtAll()
	wantAnswers(t, reader.db, map[string]string{
		sitesQuery: "Brook 0, Fen 0, Ford 0, Mill 7, Pond 0, Weir 60",
		heldQuery:  "species ben <ben@example.org>, sites dev <dev@example.org>, samples eve <eve@example.org>",
		"SELECT group_concat(site || ' ' || mass) FROM samples":        "ford 1.5,weir 2.5,ford 3.5,fen 4.5",
		"SELECT group_concat(name || ' ' || state) FROM trail_members": "ana active,ben active,caz active,dev active,eve revoked,ida invited",
	})
}

func wantWorkToFinishRightly(t *testing.T, dir string) {
	ana := openOfFormat3(t, dir, "ana2")
	ben := openOfFormat3(t, dir, "ben")
	caz := openOfFormat3(t, dir, "caz")
	check(ana.db.SetHome(t.Context(), "origin", tabletrail.HomeOptions{})) // unpacking has made a copy of it
	ana.lands("UPDATE trail_conflicts SET take = 'theirs'")
	caz.lands("")
	ben.lands("")
	ben.wantNoWarningsAtAll()
	wantAnswers(t, ben.db, map[string]string{
		sitesQuery:                               "Brook 0, Fen 1, Ford 0, Mill 17, Pond 7, Weir 63",
		heldQuery:                                "samples eve <eve@example.org>",
		"SELECT group_concat(name) FROM species": "coot,heron",
	})
	ana.lands("")
	var photos []string
	check(ana.db.ListFiles(t.Context(), tabletrail.FileSelection{}, func(f tabletrail.FileStanding) error {
		r, err := ana.db.OpenFile(t.Context(), f.File)
		if errors.Is(err, tabletrail.ErrFileLost) && f.Name == "lost.jpg" {
			return nil
		}
		check(err)
		photos = append(photos, string(must(io.ReadAll(r))))
		return r.Close()
	}))
	slices.Sort(photos)
	if got := strings.Join(photos, " "); got != "dev.jpg fen.jpg mill.jpg weir.jpg" {
		t.Errorf("the photos hold %s", got)
	}
}

// wantSameHolds writes the head of each review branch again, as a host that has lost it does.
func wantSameHolds(t *testing.T, dir string) {
	f := (&guild{T: t, host: filepath.Join(dir, "host")}).stranger("Reader").turnsForger()
	holds := 0
	for _, branch := range must(must(f.repo.Metadata()).RemoteBranches("origin")).Names() {
		second := f.head(branch)
		if !second.WaitsForReview() {
			continue
		}
		holds++
		if again := must(split.WriteAgain(t.Context(), f.repo.Graph, must(f.repo.Graph.Load(second.Parents[0])))); again.Hash != second.Hash {
			t.Errorf("%s was %+v, and is made again as %+v", branch, second, again)
		}
	}
	if holds == 0 {
		t.Error("nothing is held")
	}
}
