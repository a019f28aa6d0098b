package linking_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestATypedPrivateValueIsSealedOnceAndLeavesNoTrace(t *testing.T) {
	carla := apitest.NewGuild(t, map[string]string{"curators": "carla@example.org"}).Carla
	carla.Lands("")
	must.Get(carla.DB.AddReader(t.Context(), "office", "carla@example.org", filepath.Join(t.TempDir(), "safe")))
	carla.Lands("CREATE TABLE nests (id INTEGER PRIMARY KEY, note TEXT, phone PRIVATE(office)); INSERT INTO nests (id) VALUES (1), (2)")
	o := &office{T: t, ana: apitest.Person{T: t, DB: carla.DB}, path: filepath.Join(t.TempDir(), "nests.sqlite")}
	must.Get(carla.DB.Link(t.Context(), o.path, tabletrail.LinkOptions{}))
	o.edit("UPDATE nests SET phone = 'SECRET-one' WHERE id = 1")
	o.importAll(o.ana, o.path)
	o.edit("UPDATE nests SET note = 'oak';" + rewrite("nests", "SELECT id, note, ifnull(phone, 'SECRET-two') AS phone FROM nests"))
	o.ana.Commit("")
	o.wantFresh()
	o.want(o.ana, "note, reveal(phone)", "nests", "oak SECRET-one, oak SECRET-two")
	if bytes.Contains(must.Get(os.ReadFile(o.path)), []byte("SECRET")) {
		t.Fatal("the file still has what was typed")
	}

	o.edit("INSERT INTO nests (id, note) VALUES (3, 'SECRET-three')")
	o.ana.Commit("ALTER TABLE nests ALTER COLUMN note TYPE PRIVATE(office)")
	o.wantFresh()
	o.want(o.ana, "reveal(note)", "nests", "SECRET-three, oak, oak")
	if found := apitest.FilesWith(carla.DB.Dir(), "SECRET"); found != nil || bytes.Contains(must.Get(os.ReadFile(o.path)), []byte("SECRET")) {
		t.Fatal("a column that has become private was taken in unsealed", found)
	}
}

func newPrivateOffice(t *testing.T, name string) *office {
	carla := apitest.NewGuild(t, map[string]string{"curators": "carla@example.org"}).Carla
	carla.Lands("")
	must.Get(carla.DB.AddReader(t.Context(), "office", "carla@example.org", filepath.Join(t.TempDir(), "safe")))
	carla.Lands("CREATE TABLE nests (id INTEGER PRIMARY KEY, height PRIVATE(office, REAL)); INSERT INTO nests (id) VALUES (1)")
	o := &office{T: t, ana: apitest.Person{T: t, DB: carla.DB}, path: filepath.Join(t.TempDir(), name)}
	must.Get(carla.DB.Link(t.Context(), o.path, tabletrail.LinkOptions{}))
	return o
}

func TestAPrivateRealThatAGeoPackageHasCutIsAskedAbout(t *testing.T) {
	o := newPrivateOffice(t, "nests.gpkg")
	o.edit("INSERT INTO nests (id, height) VALUES (2, 51.1234567)")
	o.ana.Commit("")
	o.edit("UPDATE nests SET height = printf('%!.15g', 51.123456789012344) WHERE id = 1; INSERT INTO nests (id, height) VALUES (3, printf('%!.15g', 1.0 / 3))")
	o.wantClash("cell nests [1] height, delete nests [3]", "ours")
	o.edit("UPDATE nests SET height = '51.123456789012344' WHERE id = 2")
	o.ana.Commit("")
	o.want(o.ana, "id", "nests WHERE reveal(height) = 51.123456789012344", "2")
}

func TestOnlyTheFilesOwnPrivateValueIsEditedUnasked(t *testing.T) {
	o := newPrivateOffice(t, "nests.sqlite")
	o.edit("UPDATE nests SET height = 1")
	o.ana.Commit("")
	o.edit("UPDATE nests SET height = 2")
	o.importAll(o.ana, o.path)
	o.ana.Commit("UPDATE nests SET height = 3")
	o.edit("UPDATE nests SET height = 4")
	o.wantClash("cell nests [1] height", "ours")
}
