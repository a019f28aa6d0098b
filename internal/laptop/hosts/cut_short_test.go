package hosts_test

import (
	"os"
	"path/filepath"
	"slices"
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

func packsOn(host string) []string {
	return must.Get(filepath.Glob(filepath.Join(host, "packs", "*-*")))
}

// withoutPacks runs a command while a host's packs can't be read, but for some that are kept.
func withoutPacks(host string, kept []string, command func()) {
	packs := slices.DeleteFunc(packsOn(host), func(pack string) bool { return slices.Contains(kept, pack) })
	away := func(pack string) string { return filepath.Join(host, "."+filepath.Base(pack)) }
	for _, pack := range packs {
		must.Do(os.Rename(pack, away(pack)))
	}
	command()
	for _, pack := range packs {
		must.Do(os.Rename(away(pack), pack))
	}
}

func TestASideBranchIsSavedOnACarrierBeforeAnyPackIsDownloaded(t *testing.T) {
	stick := filepath.Join(t.TempDir(), "stick")
	ana := apitest.Founder(t, filepath.Join(t.TempDir(), "host"), "")
	ana.AddRemote("stick", stick)
	syncAPack(ana, "stick") // a host that lacks its oldest file takes no work
	ben := apitest.CloneAs(t, "ben", stick, "")
	fetched := packsOn(stick)
	syncAPack(ana, "stick")

	must.Do(ben.DB.Switch(t.Context(), "trial", true))
	ben.Commit("UPDATE t SET note = 'ben' WHERE k = 'a'")
	withoutPacks(stick, fetched, func() {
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
	withoutPacks(host, nil, func() {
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
