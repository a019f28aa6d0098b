package crypt_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

// secrets are a table's name, a column's, a cell, a message, a branch, a tag, a photo's bytes, its name and a person.
var secrets = []string{"eyries", "whereabouts", "Quixley Gorge", "Saw a peregrine", "northcliff", "springcount", "JFIF feathers", "chick.jpg", "Ana Silva", "ana@example"}

// shareSecrets has Ana put them on the home and on a stick, from which Carla reads them.
func shareSecrets(g *apitest.Guild) (stick string) {
	ctx := g.Context()
	g.Carla.Lands("CREATE TABLE eyries (k TEXT PRIMARY KEY, whereabouts TEXT, photo FILE)")
	ana := g.Member(apitest.AnaName)
	stick = addStick(ana, g.Carla)
	content := strings.Repeat("JFIF feathers", 60_000)
	photo := must.Get(ana.DB.Attach(ctx, "chick.jpg", strings.NewReader(content)))
	must.Get(ana.DB.SQL().Exec("INSERT INTO eyries VALUES ('a', 'Quixley Gorge', ?)", string(must.Get(json.Marshal(photo)))))
	must.Get(ana.DB.Commit(ctx, "Saw a peregrine"))
	must.Get(ana.DB.AddBranch(ctx, "northcliff", "HEAD"))
	must.Get(ana.DB.AddTag(ctx, "springcount", "HEAD"))
	for _, remote := range []string{"stick", "origin"} {
		ana.SyncWith(remote)
		must.Get(ana.DB.Push(ctx, remote, "northcliff"))
		must.Get(ana.DB.Push(ctx, remote, "springcount"))
		g.Carla.SyncWith(remote)
	}
	g.Carla.WantAnswer("SELECT whereabouts FROM eyries", "Quixley Gorge")
	opened := must.Get(g.Carla.DB.OpenFile(ctx, photo))
	defer opened.Close()
	if string(must.Get(io.ReadAll(opened))) != content {
		g.Fatal("the photo has changed")
	}
	must.Get(g.Carla.DB.CleanRemote(ctx, "", tabletrail.CleanOptions{Snapshot: true}))
	wantSound(g.Carla, "origin")
	wantSound(g.Carla, "stick")
	return stick
}

// secretsOn returns those that any name or any file of a host has.
func secretsOn(host string) []string {
	var all []byte
	for name, data := range filesOf(host) {
		all = slices.Concat(all, []byte(name), data)
	}
	return slices.DeleteFunc(slices.Clone(secrets), func(secret string) bool { return !bytes.Contains(all, []byte(secret)) })
}

func TestNoValueIsOnTheHomeOrAStick(t *testing.T) {
	plain := apitest.NewGuild(t, nil)
	shareSecrets(plain)
	if found := secretsOn(plain.Host); len(found) < 3 {
		t.Fatalf("even on a plain host the search finds only %q", found)
	}
	g := apitest.NewEncryptedGuild(t, nil)
	compressor := must.Get(zstd.NewWriter(nil))
	for _, host := range []string{shareSecrets(g), g.Host} {
		if found := secretsOn(host); len(found) > 0 {
			t.Errorf("%s has %q", host, found)
		}
		// Compression would hide a value from that search, so no file may be one that the protocol wrote.
		for name, data := range filesOf(host) {
			isPlain := slices.ContainsFunc([]string{"TTMF" + string(rune(tabletrail.StoredFormat)), "TTPK", "TTIX", "TTPL", "TTSH"}, func(mark string) bool { return bytes.HasPrefix(data, []byte(mark)) })
			if isPlain || !strings.HasPrefix(name, "keys/") && len(compressor.EncodeAll(data, nil)) < len(data) {
				t.Errorf("%s is not encrypted", name)
			}
		}
		wantKeyFiles(t, host, 1)
	}
}

func TestWithoutAnInvitationNothingOpens(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	before := filesOf(g.Host)
	_, err := apitest.NewLaptop(t, func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Clone(t.Context(), g.Host, dir, tabletrail.CloneOptions{Seed: g.Carla.DB.Dir()})
	})
	wantNoKey(t, err)
	_, err = tabletrail.Init(t.Context(), g.Host)
	apitest.WantError(t, err, "is where a survey is shared")

	copied := must.Get(apitest.NewLaptop(t, func(dir string) (*tabletrail.DB, error) {
		must.Do(os.CopyFS(dir, os.DirFS(g.Carla.DB.Dir())))
		return tabletrail.Open(dir)
	}))
	copied.DB.Author = apitest.CarlaName
	copied.Exec(apitest.Note("copied"))
	wantNoKey(t, trySync(copied, ""))
	_, err = copied.DB.RecoverRemote(t.Context(), "")
	wantNoKey(t, err)
	_, err = copied.DB.CleanRemote(t.Context(), "", tabletrail.CleanOptions{})
	wantNoKey(t, err)
	addStick(copied)
	wantNoKey(t, trySync(copied, "stick"))
	if !maps.EqualFunc(before, filesOf(g.Host), bytes.Equal) {
		t.Error("the host has changed")
	}

	must.Do(copied.DB.Accept(t.Context(), g.Invite(apitest.CarlaName)))
	copied.Lands("")
}

func TestAPlainManifestDoesNotUndoEncryption(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	ana := g.Member(apitest.AnaName)
	plain := filesOf(g.Host)
	home := moveToEncrypted(g)
	must.Do(ana.DB.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &home}))
	restore(home, plain)
	ana.Exec(largeNote("later"))
	_, recovering := ana.DB.RecoverRemote(t.Context(), "")
	for _, err := range []error{trySync(ana, ""), recovering} {
		if !errors.Is(err, tabletrail.ErrNotEncrypted) {
			t.Errorf("got %v", err)
		}
	}
	if !maps.EqualFunc(plain, filesOf(home), bytes.Equal) {
		t.Error("the host has changed")
	}
}

func moveToEncrypted(g *apitest.Guild) (home string) {
	home = filepath.Join(g.TempDir(), "new")
	g.Carla.Lands("")
	must.Do(g.Carla.DB.AddEncryptedRemote(g.Context(), "new", home, "", tabletrail.Key{}))
	g.Carla.SyncWith("new")
	g.Carla.Lands(apitest.Note("while it moved"))
	must.Do(g.Carla.DB.SetHome(g.Context(), "new", tabletrail.HomeOptions{}))
	return home
}

func TestAPlainSurveyMovesToAnEncryptedHome(t *testing.T) {
	g := apitest.NewGuild(t, nil)
	stick := shareSecrets(g)
	ben, unlisted := g.Member(benName), must.Get(g.TryJoin(g.Invite(devName)))
	ben.AddRemote("stick", stick)
	ben.Exec(apitest.Note("on the old stick"))
	ben.SyncWith("stick")
	home := moveToEncrypted(g)
	if found := secretsOn(home); len(found) > 0 {
		t.Errorf("the new home has %q", found)
	}
	if found := must.Get(g.Carla.DB.VerifyRemoteFiles(t.Context(), "new", tabletrail.FileVerifyOptions{})); found.Checked.Files != 1 || len(found.Damage) > 0 {
		t.Errorf("the new home's photos: %+v", found)
	}

	before := filesOf(stick)
	g.Carla.Exec(largeNote("after the move"))
	if err := trySync(g.Carla, "stick"); !errors.Is(err, tabletrail.ErrNotEncrypted) || errors.Is(err, tabletrail.ErrUnknownOutcome) {
		t.Errorf("a sync with the plain stick gave %v", err)
	}
	must.Get(g.Carla.DB.Fetch(t.Context(), "stick"))
	g.Carla.Lands("")
	if !maps.EqualFunc(before, filesOf(stick), bytes.Equal) {
		t.Error("the plain stick has changed")
	}
	for _, l := range []apitest.Laptop{unlisted, ben} {
		must.Do(l.DB.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &home}))
		l.Lands("")
		wantNotes(l, "on the old stick", "while it moved", "after the move")
	}
}

func TestAnEncryptedHomeMoves(t *testing.T) {
	long.Only(t)
	for _, force := range []bool{false, true} {
		g := apitest.NewEncryptedGuild(t, nil)
		shareSecrets(g)
		ben, mal := g.Member(benName), g.Member(apitest.MalloryName)
		g.Carla.Lands("")
		revoke(g.Carla, "mal@example.org")
		home := filepath.Join(t.TempDir(), "new")
		g.Carla.AddRemote("new", home)
		g.Carla.SyncWith("new")
		if force {
			must.Do(os.RemoveAll(g.Host))
		}
		must.Do(g.Carla.DB.SetHome(t.Context(), "new", tabletrail.HomeOptions{Force: force}))
		must.Do(ben.DB.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &home}))
		ben.Lands(apitest.Note("moved"))
		wantShutOut(mal, home, nil)
		wantSound(ben, "origin")
	}
}

func TestAnotherSurveysKeyIsNotTaken(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	other := filepath.Join(t.TempDir(), "other")
	apitest.On(t, g.Carla.Settings, func() {
		db := apitest.NewDB(t, "CREATE TABLE t (k TEXT PRIMARY KEY)")
		must.Do(db.AddEncryptedRemote(t.Context(), "origin", other, "", tabletrail.Key{}))
		must.Get(db.Sync(t.Context(), tabletrail.SyncOptions{}))
	})
	g.Carla.AddRemote("stick", other)
	wantNoKey(t, trySync(g.Carla, "stick"))
	if keys := strings.Fields(string(g.Invite(apitest.AnaName).HostKeys)); len(keys) != 1 {
		t.Errorf("the invitation has %d keys", len(keys))
	}
}
