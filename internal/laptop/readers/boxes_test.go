package readers_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

func wantSound(l apitest.Laptop) {
	l.Helper()
	if damage := must.Get(l.DB.Verify(l.Context())).Damage; len(damage) > 0 {
		l.Fatal(damage)
	}
}

func TestValuesSurviveCleanupUndoAndSeeds(t *testing.T) {
	o := newOffice(t)
	o.ana.Commit("INSERT INTO nests (id, phone) VALUES (2, 'SECRET-undone')")
	o.ana.Undo(1)
	o.ana.Exec("INSERT INTO nests (id, phone) VALUES (3, 'SECRET-uncommitted')")
	must.Get(o.ana.DB.Clean(t.Context()))
	o.ana.Lands("")
	o.Carla.Lands("")
	var seeded *tabletrail.DB
	apitest.On(t, o.Carla.Settings, func() {
		seeded = must.Get(tabletrail.Clone(t.Context(), o.Host, t.TempDir(), tabletrail.CloneOptions{Seed: o.ana.DB.Dir()}))
		defer seeded.Close()
		apitest.WantAnswers(t, seeded, map[string]string{phones: "SECRET-one SECRET-undone SECRET-uncommitted"})
	})
	wantSound(o.ana)
}

func TestACellIsRefusedWhereItsValueIsLacking(t *testing.T) {
	o := newOffice(t)
	o.ana.Exec("INSERT INTO nests (id, phone) VALUES (2, 'SECRET-two')")
	cell := apitest.One(o.ana.DB.SQL(), "SELECT phone FROM nests WHERE id = 2")
	fails(o.Carla, fmt.Sprintf("UPDATE nests SET phone = '%s'", cell), "lacks the value")
	o.ana.Lands("")
	o.Carla.Lands("")
	o.Carla.Lands(fmt.Sprintf("UPDATE nests SET phone = '%s'", cell))
	o.Carla.WantAnswer(phones, "SECRET-two SECRET-two")
}

func TestACellThatIsPutAsideNeedsNothingOfItsLaptop(t *testing.T) {
	o := newOffice(t)
	cell, _, err := o.ana.DB.Seal(t.Context(), must.Get(tabletrail.ColumnOfType("PRIVATE(office)")), must.Get(tabletrail.ValueOf("SECRET-aside")))
	must.Do(err)
	o.Carla.Lands(fmt.Sprintf("UPDATE nests SET phone = '%s'", cell.Text()))
	o.Carla.WantAnswer(phones, "SECRET-aside")
	stored, _ := value.SealedOf(value.Text(fmt.Sprint(apitest.One(o.Carla.DB.SQL(), "SELECT phone FROM nests"))))
	if _, isNamed := stored.BoxHash(); !isNamed {
		t.Error("its ciphertext is in the history")
	}
}

func TestACopyInAPlainColumnKeepsItsValue(t *testing.T) {
	o := newOffice(t)
	o.ana.Lands("UPDATE nests SET phone = 'SECRET-copied'; UPDATE nests SET note = phone; UPDATE nests SET phone = NULL")
	o.Carla.Lands("")
	o.Carla.WantAnswer("SELECT reveal(note) FROM nests", "SECRET-copied")
	o.ana.Lands("UPDATE nests SET note = 'sealed:office:0:" + strings.Repeat("A", 24) + "'")
	wantSound(o.ana)
}

// blankOut destroys a cell's box behind the product's back.
func blankOut(l apitest.Laptop, query string) {
	cell, _ := value.SealedOf(value.Text(fmt.Sprint(apitest.One(l.DB.SQL(), query))))
	box, _ := cell.BoxHash()
	r := must.Get(repo.Open(l.DB.Dir(), repo.Options{}))
	defer r.Close()
	must.Do(r.Store.Destroy(l.Context(), []chunk.Hash{box}, false))
}

func TestAValueThatIsLostUnerasedIsDamage(t *testing.T) {
	o := newOffice(t)
	blankOut(o.Carla, "SELECT phone FROM nests")
	if damage := fmt.Sprint(must.Get(o.Carla.DB.Verify(t.Context())).Damage); !strings.Contains(damage, "private cell in nests, id = 1") {
		t.Errorf("verify finds %s", damage)
	}
	fails(o.Carla, "UPDATE nests SET note = reveal(phone)", "can't read")
	_, err := o.Carla.DB.Export(t.Context(), "nests", filepath.Join(t.TempDir(), "n.csv"), tabletrail.ExportOptions{Reveal: true})
	apitest.WantError(t, err, "can't read all")

	stick := filepath.Join(t.TempDir(), "stick")
	o.Carla.AddRemote("stick", stick)
	o.Carla.SyncWith("stick")
	if damage := must.Get(o.Carla.DB.VerifyRemote(t.Context(), "stick", false)).Damage; len(damage) != 1 {
		t.Errorf("the stick's check finds %v", damage)
	}

	if left := must.Get(tabletrail.Repair(t.Context(), o.Carla.DB.Dir(), tabletrail.RepairOptions{Remote: "origin"})); len(left.Damage) > 0 {
		t.Fatal(left.Damage)
	}
	o.Carla.WantAnswer(phones, "SECRET-one")
}
