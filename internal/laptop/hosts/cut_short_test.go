package hosts_test

import (
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// syncAPack syncs a change that is too large for the log itself.
func syncAPack(p apitest.Person, remote string) {
	p.Exec("UPDATE t SET note = hex(randomblob(20000)) WHERE k = 'a'")
	p.SyncWith(remote)
}

// withoutPacks runs a command while a host's packs can't be read.
func withoutPacks(host string, command func()) {
	packs := filepath.Join(host, "packs")
	must.Do(os.Rename(packs, packs+".away"))
	command()
	must.Do(os.Rename(packs+".away", packs))
}

func TestASideBranchIsSavedOnACarrierBeforeAnyPackIsDownloaded(t *testing.T) {
	stick := filepath.Join(t.TempDir(), "stick")
	ana := apitest.Founder(t, filepath.Join(t.TempDir(), "host"), "")
	ana.AddRemote("stick", stick)
	ana.SyncWith("stick")
	ben := apitest.CloneAs(t, "ben", stick, "")
	syncAPack(ana, "stick")

	must.Do(ben.DB.Switch(t.Context(), "trial", true))
	ben.Commit("UPDATE t SET note = 'ben' WHERE k = 'a'")
	withoutPacks(stick, func() {
		if report := must.Get(ben.DB.Sync(t.Context(), tabletrail.SyncOptions{})); report.Behind == nil {
			t.Error("catching up needed no pack")
		}
	})
	caz := apitest.CloneAs(t, "caz", stick, "")
	must.Do(caz.DB.Switch(t.Context(), "trial", false))
	caz.WantAnswer("SELECT note FROM t WHERE k = 'a'", "ben")
	ben.SyncWith("origin")
}

func TestACloneThatWasCutShortGoesOnAfterARestore(t *testing.T) {
	host := filepath.Join(t.TempDir(), "host")
	backup, dir := t.TempDir(), t.TempDir()
	ana := apitest.Founder(t, host, "")
	ana.Exec("UPDATE t SET note = 'kept' WHERE k = 'a'")
	ana.SyncWith("origin")
	apitest.CopyHost(backup, host)
	ana.Exec("UPDATE t SET note = 'lost' WHERE k = 'a'")
	ana.SyncWith("origin")
	syncAPack(ana, "origin")
	withoutPacks(host, func() {
		if _, err := tabletrail.Clone(t.Context(), host, dir, tabletrail.CloneOptions{}); err == nil {
			t.Fatal("the clone needed no pack")
		}
	})
	must.Do(os.RemoveAll(host))
	apitest.CopyHost(host, backup)

	db := must.Get(tabletrail.Clone(t.Context(), host, dir, tabletrail.CloneOptions{}))
	defer db.Close()
	db.Author = "ben <ben@example.org>"
	ben := apitest.Person{T: t, DB: db}
	ben.WantAnswer("SELECT note FROM t WHERE k = 'a'", "kept")
	ben.WantRole("origin", true)

	must.Get(ana.DB.RecoverRemote(t.Context(), "origin"))
	ana.SyncWith("origin")
	ben.SyncWith("origin")
	ben.WantAnswer("SELECT '' || length(note) FROM t WHERE k = 'a'", "40000")
}
