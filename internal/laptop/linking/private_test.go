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
