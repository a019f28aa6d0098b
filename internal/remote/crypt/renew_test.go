package crypt_test

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
)

func TestARevokedLaptopReadsNothingLater(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	ana, mal := g.Member(apitest.AnaName), g.Member(apitest.MalloryName)
	reader, unused := must.Get(g.TryJoin(g.Invite(benName))), g.Invite(devName)
	lurker := must.Get(g.TryJoin(g.Invite("Eve <eve@example.org>")))
	stick := addStick(ana, mal, reader)
	ana.SyncWith("stick")
	g.Carla.Lands("")
	wantKeyFiles(t, g.Host, 1)
	revoke(g.Carla, "mal@example.org")
	revoke(g.Carla, "eve@example.org")
	home, onStick := filesOf(g.Host), filesOf(stick)

	ana.Lands(largeNote("after months away"))
	ana.SyncWith("stick")
	for _, l := range []apitest.Laptop{mal, lurker} {
		wantNoKey(t, trySync(l, "origin"))
		wantShutOut(l, g.Host, home)
		wantShutOut(l, stick, onStick)
	}
	reader.SyncWith("stick")
	wantNotes(reader, "after months away")
	wantNotes(must.Get(g.TryJoin(unused)), "after months away")
	reader.Lands(apitest.Note("first work"))
	g.Carla.Lands("")
	wantKeyFiles(t, g.Host, 3)
	wantSound(reader, "origin")
}

func TestTheCuratorsOwnBacklogFollowsTheNewKey(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	mal := g.Member(apitest.MalloryName)
	g.Carla.Lands("")
	g.Carla.Commit(largeNote("before"))
	must.Get(g.Carla.DB.Revoke(t.Context(), "mal@example.org", ""))
	g.Carla.Lands(largeNote("after"))
	small := filesOf(g.Host)
	for name, data := range small {
		if len(data) > 20_000 {
			delete(small, name)
		}
	}
	wantShutOut(mal, g.Host, small)
}

func TestANewcomerJoinsFromAStickThatHasNotHeard(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	g.Member(apitest.MalloryName)
	g.Carla.Lands("")
	stick := addStick(g.Carla)
	g.Carla.SyncWith("stick")
	revoke(g.Carla, "mal@example.org")
	inv := g.Invite(apitest.AnaName)
	ana := must.Get(apitest.NewLaptop(t, func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Join(t.Context(), must.Get(tabletrail.ParseInvitation(inv.Text())), dir, tabletrail.JoinOptions{From: stick})
	}))
	ana.Send(apitest.Note("in the field"))
	must.Do(ana.DB.Accept(t.Context(), inv))
	ana.Lands("")
	g.Carla.Lands("")
	wantNotes(g.Carla, "in the field")
}

func TestARevokedLaptopIsLetInAgain(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	mal := g.Member(apitest.MalloryName)
	for _, letIn := range []func(){
		func() { must.Get(g.Carla.DB.Admit(t.Context(), "mal@example.org", "")); g.Carla.Share() },
		func() { must.Do(mal.DB.Accept(t.Context(), g.Invite(apitest.MalloryName))) },
	} {
		g.Carla.Lands("")
		revoke(g.Carla, "mal@example.org")
		wantNoKey(t, trySync(mal, ""))
		letIn()
		mal.Lands("UPDATE notes SET v = v || 'x' WHERE k = 'n'")
	}
	g.Carla.Lands("")
	revoke(g.Carla, "mal@example.org")
	wantNoKey(t, trySync(mal, ""))
}

func TestARevokedLaptopKeepsNoPassOfAnUnusedInvitation(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	mal := g.Member(apitest.MalloryName)
	must.Do(mal.DB.Accept(t.Context(), g.Invite(apitest.MalloryName)))
	must.Get(g.Carla.DB.Revoke(t.Context(), "mal@example.org", must.Get(mal.DB.LaptopKey())))
	g.Carla.Share()
	wantNoKey(t, trySync(mal, ""))
}

func TestAnInvitationThatMissedANewKeyStillWorks(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, twoCurators)
	dev, mal := g.Member(devName), g.Member(apitest.MalloryName)
	g.Carla.Lands("")
	revoke(g.Carla, "mal@example.org")
	inv := must.Get(dev.DB.Invite(t.Context(), tabletrail.InviteOptions{Person: apitest.AnaName}))
	dev.Share()
	must.Get(g.TryJoin(inv)).Lands(apitest.Note("joined"))
	wantNoKey(t, trySync(mal, ""))
}

func TestARestoreLetsNoRevokedLaptopBackIn(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, twoCurators)
	dev, ana := g.Member(devName), g.Member(apitest.AnaName)
	ben, mal := g.Member(benName), g.Member(apitest.MalloryName)
	g.Carla.Lands("")
	dev.Lands("")
	backup := filesOf(g.Host)
	revoke(g.Carla, "mal@example.org")
	restore(g.Host, backup)
	revoke(dev, "ben@example.org") // by a rival key, which Mal has

	must.Get(g.Carla.DB.RecoverRemote(t.Context(), ""))
	g.Carla.Send("")
	since := filesOf(g.Host)
	keys := len(keyFiles(g.Host))
	dev.Send("") // whose main lacks Mal's revocation, since that waits
	ana.Send(largeNote("later"))
	g.Carla.Send("")
	wantKeyFiles(t, g.Host, keys)
	wantShutOut(mal, g.Host, since)
	wantShutOut(ben, g.Host, since)
}

func TestTheKeyOfACuratorWhomMainHasLostIsNotGivenAway(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, twoCurators)
	mal := g.Member(apitest.MalloryName)
	g.Carla.Lands("")
	inv := g.Invite(devName)
	backup := filesOf(g.Host)
	dev := must.Get(g.TryJoin(inv))
	dev.Lands("")
	revoke(dev, "mal@example.org")
	restore(g.Host, backup)
	must.Get(dev.DB.RecoverRemote(t.Context(), ""))
	g.Carla.Lands(largeNote("later"))
	wantShutOut(mal, g.Host, backup)
}

func TestARevokedCuratorsKeyIsNotWrittenWith(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, twoCurators)
	thief, ana := g.Member(devName), g.Member(apitest.AnaName)
	g.Member(benName)
	g.Carla.Lands("")
	thief.Lands("")
	backup := filesOf(g.Host)
	revoke(g.Carla, "dev@example.org")
	ana.Lands("")

	restore(g.Host, backup)
	revoke(thief, "ben@example.org")
	stick := addStick(thief, ana)
	thief.SyncWith("stick")
	since := filesOf(stick)
	ana.Exec(largeNote("later"))
	must.Do(trySync(ana, "stick"))
	wantShutOut(thief, stick, since)
}

func TestAThiefsKeyFromAStickDoesNotReachTheHome(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	thief := g.Carla
	ana, ben := g.Member(apitest.AnaName), g.Member(benName)
	stick := addStick(thief, ana)
	spare := g.Invite(apitest.CarlaName)
	thief.Lands("")
	copied := filesOf(g.Host)
	carla := must.Get(g.TryJoin(spare))
	carla.Lands("")
	must.Get(carla.DB.Revoke(t.Context(), "carla@example.org", must.Get(thief.DB.LaptopKey())))
	carla.Share()
	home := filesOf(g.Host)

	restore(g.Host, copied)
	revoke(thief, "ben@example.org")
	thief.SyncWith("stick")
	restore(g.Host, home)
	onStick := filesOf(stick)

	must.Get(ana.DB.Fetch(t.Context(), "stick"))
	ana.Send(largeNote("later"))
	ana.Exec(largeNote("later still"))
	must.Do(trySync(ana, "stick"))
	wantShutOut(thief, g.Host, home)
	wantShutOut(thief, stick, onStick)
	carla.Send("")
	ben.Send("")
}

func TestAHomeUnderAThiefsKeyIsNotFollowed(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, twoCurators)
	thief, ana := g.Member(devName), g.Member(apitest.AnaName)
	g.Member(benName)
	g.Carla.Lands("")
	thief.Lands("")
	backup := filesOf(g.Host)
	revoke(g.Carla, "dev@example.org")
	must.Get(ana.DB.Fetch(t.Context(), ""))

	restore(g.Host, backup)
	revoke(thief, "ben@example.org")
	forged := filesOf(g.Host)
	must.Get(ana.DB.RecoverRemote(t.Context(), ""))
	ana.Send(largeNote("later"))
	ana.Send(largeNote("later still"))
	wantShutOut(thief, g.Host, forged)
}

func TestTheStaffVouchForACuratorWhoHasNoKey(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, nil)
	ana, ben := g.Member(apitest.AnaName), g.Member(benName)
	var codes []string
	carla := must.Get(apitest.NewLaptop(t, func(dir string) (*tabletrail.DB, error) {
		key := string(signature.KeyOf(must.Get(members.UsersKey())))
		_, err := tabletrail.Clone(t.Context(), g.Host, dir, tabletrail.CloneOptions{})
		apitest.WantError(t, err, key)
		for _, l := range []apitest.Laptop{ana, ben} {
			l.Lands("")
			codes = append(codes, must.Get(l.DB.Vouch(t.Context(), "carla@example.org", key)))
		}
		return tabletrail.Clone(t.Context(), g.Host, dir, tabletrail.CloneOptions{})
	}))
	carla.DB.Author = apitest.CarlaName
	must.Do(carla.DB.Reclaim(t.Context(), codes...))
	wantNoKey(t, trySync(g.Carla, ""))
	ana.Lands(apitest.Note("later"))
	carla.Lands("")
	wantKeyFiles(t, g.Host, 3)
}

func TestALostKeyFileIsARefusalAndIsPutBack(t *testing.T) {
	for _, spoil := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 300) }} {
		g := apitest.NewEncryptedGuild(t, nil)
		ana := g.Member(apitest.AnaName)
		g.Member(apitest.MalloryName)
		g.Carla.Lands("")
		revoke(g.Carla, "mal@example.org")
		for _, path := range keyFiles(g.Host) {
			must.Do(spoil(path))
		}
		ana.Exec(apitest.Note("kept"))
		wantNoKey(t, trySync(ana, ""))
		_, err := ana.DB.RecoverRemote(t.Context(), "")
		wantNoKey(t, err)
		if found := must.Get(g.Carla.DB.VerifyRemote(t.Context(), "", false)); len(found.Damage) != 1 {
			t.Fatalf("the check found %v", found.Damage)
		}
		if done := must.Get(g.Carla.DB.RecoverRemote(t.Context(), "")); done.Renewed || len(done.Repaired) != 1 {
			t.Fatalf("the recovery did %+v", done)
		}
		ana.Lands("")
	}
}

func TestRecovery(t *testing.T) {
	flip := func(path string) {
		data := must.Get(os.ReadFile(path))
		data[len(data)/2] ^= 1
		must.Do(os.WriteFile(path, data, 0o666))
	}
	for name, spoil := range map[string]func(host string){
		"an emptied host":    func(host string) { restore(host, nil); must.Do(os.Mkdir(host, 0o777)) },
		"a lost manifest":    func(host string) { must.Do(os.Remove(filepath.Join(host, "manifest"))) },
		"an empty manifest":  func(host string) { must.Do(os.Truncate(filepath.Join(host, "manifest"), 0)) },
		"a damaged manifest": func(host string) { flip(filepath.Join(host, "manifest")) },
		"a damaged pack": func(host string) {
			for name, data := range filesOf(host) {
				if len(data) > 20_000 {
					flip(filepath.Join(host, name))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			g := apitest.NewEncryptedGuild(t, nil)
			ana, mal := g.Member(apitest.AnaName), g.Member(apitest.MalloryName)
			g.Carla.Lands("")
			revoke(g.Carla, "mal@example.org")
			g.Carla.Lands(largeNote("saved"))
			spoil(g.Host)
			if _, err := ana.DB.Fetch(t.Context(), ""); err == nil || errors.Is(err, tabletrail.ErrNoHostKey) {
				t.Fatalf("a fetch gave %v", err)
			}
			since := filesOf(g.Host)
			must.Get(g.Carla.DB.RecoverRemote(t.Context(), ""))
			g.Carla.Lands("")
			ana.Lands(apitest.Note("later"))
			must.Get(g.Carla.DB.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}))
			wantNotes(must.Get(g.TryJoin(g.Invite(benName))), "saved", "later")
			wantSound(ana, "")
			wantShutOut(mal, g.Host, since)
		})
	}
}

func TestAPackUnderAMissingKeyIsNeverTakenForDamage(t *testing.T) {
	g, other := apitest.NewEncryptedGuild(t, nil), apitest.NewEncryptedGuild(t, nil)
	g.Carla.Lands(largeNote("saved"))
	foreignID := filesOf(other.Host)["manifest"][5:17]
	for name, data := range filesOf(g.Host) {
		if len(data) > 20_000 {
			copy(data, foreignID)
			must.Do(os.WriteFile(filepath.Join(g.Host, name), data, 0o666))
		}
	}
	before := filesOf(g.Host)
	_, err := g.Carla.DB.VerifyRemote(t.Context(), "", true)
	wantNoKey(t, err)
	apitest.WantError(t, err, "packs/")
	_, err = g.Carla.DB.RecoverRemote(t.Context(), "")
	wantNoKey(t, err)
	if !maps.EqualFunc(before, filesOf(g.Host), bytes.Equal) {
		t.Error("the host has changed")
	}
	if _, err = g.Carla.DB.CleanRemote(t.Context(), "", tabletrail.CleanOptions{}); err != nil {
		wantNoKey(t, err)
	}
	after := filesOf(g.Host)
	for name, data := range before {
		if len(data) > 20_000 && !bytes.Equal(data, after[name]) {
			t.Errorf("cleanup has taken %s", name)
		}
	}
}

func TestASpareFromBeforeTheFirstSyncOpensTheHost(t *testing.T) {
	host := filepath.Join(t.TempDir(), "host")
	spare := filepath.Join(t.TempDir(), "spare.invitation")
	carla := must.Get(apitest.NewLaptop(t, func(dir string) (*tabletrail.DB, error) { return tabletrail.Init(t.Context(), dir) }))
	carla.DB.Author = apitest.CarlaName
	must.Get(carla.DB.AddReader(t.Context(), "office", "carla@example.org", spare))
	must.Do(carla.DB.AddEncryptedRemote(t.Context(), "origin", host, "", tabletrail.Key{}))
	carla.Lands("")
	wantKeyFiles(t, host, 1)
	must.Get(apitest.NewLaptop(t, func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Join(t.Context(), must.Get(tabletrail.ReadInvitation(spare)), dir, tabletrail.JoinOptions{From: host})
	}))
}

func TestAUsedSpareOpensTheHostUntilItIsRevoked(t *testing.T) {
	g := apitest.NewEncryptedGuild(t, twoCurators)
	dev := g.Member(devName)
	ordinary := g.Invite(benName)
	must.Get(g.TryJoin(ordinary)).Lands(apitest.Note("ben"))
	g.Member(apitest.MalloryName)
	g.Carla.Lands("")
	path := filepath.Join(t.TempDir(), "safe")
	must.Get(g.Carla.DB.AddReader(t.Context(), "office", "carla@example.org", path))
	g.Carla.Lands("CREATE TABLE nests (id INTEGER PRIMARY KEY, phone PRIVATE(office))")
	spare := must.Get(tabletrail.ReadInvitation(path))

	second := must.Get(g.TryJoin(spare))
	second.Lands(apitest.Note("second laptop"))
	must.Get(second.DB.Revoke(t.Context(), "carla@example.org", must.Get(g.Carla.DB.LaptopKey())))
	second.Share()
	must.Get(second.DB.AddReader(t.Context(), "office", "carla@example.org", path)) // no reader's laptop is left to make the next key
	second.Lands("INSERT INTO nests VALUES (1, 'later')")
	wantNoKey(t, trySync(g.Carla, ""))
	_, err := g.TryJoin(ordinary)
	wantNoKey(t, err)

	third := must.Get(g.TryJoin(spare))
	third.WantAnswer("SELECT reveal(phone) FROM nests", "later")
	_, err = third.DB.Revoke(t.Context(), "ben@example.org", "")
	apitest.WantError(t, err, "this laptop")
	revoke(second, "mal@example.org")
	second.Lands(apitest.Note("next key"))
	wantNoKey(t, trySync(third, "")) // it has not kept the spare
	must.Do(third.DB.Accept(t.Context(), spare))
	third.SyncWith("origin")
	wantNotes(third, "next key")

	dev.Lands("")
	must.Get(dev.DB.Revoke(t.Context(), "carla@example.org", must.Get(second.DB.LaptopKey())))
	dev.Share()
	before := filesOf(g.Host)
	dev.Lands(largeNote("after the theft"))
	wantShutOut(second, g.Host, before)
	wantShutOut(third, g.Host, before)
	_, err = g.TryJoin(spare)
	wantNoKey(t, err)
}
