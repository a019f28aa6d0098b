package readers_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/sealed"
	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
)

func wantNote(l apitest.Laptop, text string) {
	l.Helper()
	if notes := fmt.Sprint(l.Send("").Notes); !strings.Contains(notes, text) {
		l.Fatalf("the sync says %s, want %q", notes, text)
	}
}

func TestAGroupNeedsASpareAndACurator(t *testing.T) {
	o := newOffice(t)
	add := func(l apitest.Laptop, person, spare string) error {
		_, err := l.DB.AddReader(t.Context(), "wardens", person, spare)
		return err
	}
	unused := filepath.Join(t.TempDir(), "unused")
	apitest.WantError(t, add(o.Carla, "carla@example.org", ""), "needs a spare")
	apitest.WantError(t, add(o.Carla, "nobody@example.org", unused), "no laptop")
	apitest.WantError(t, add(o.ana, "ana@example.org", unused), "only a curator")
	if add(o.Carla, "carla@example.org", filepath.Join(o.spare, "below-a-file")) == nil {
		t.Error("a group was made although its spare can't be written")
	}
	if _, err := os.Stat(unused); err == nil {
		t.Error("a refusal has left a spare")
	}
	fails(o.Carla, "ALTER TABLE nests ADD COLUMN owner PRIVATE(wardens)", "no group of readers")
	apitest.WantError(t, o.Invite(benName).Save(o.spare), "can't be replaced")
	must.Do(add(o.Carla, "ana@example.org", o.spare))
	o.Carla.Lands("ALTER TABLE nests ADD COLUMN owner PRIVATE(wardens); UPDATE nests SET owner = 'Lee'")
	fails(o.Carla, "UPDATE nests SET owner = phone", "another group")
	o.ana.Lands("")
	o.ana.WantAnswer("SELECT reveal(owner) || ifnull(reveal(phone), '-') FROM nests", "Lee-")
}

func TestTheSpareRecoversEveryGeneration(t *testing.T) {
	o := newOffice(t)
	o.reader(benName)
	o.remove(benName)
	o.ana.Lands("")
	o.ana.Lands("INSERT INTO nests (id, phone) VALUES (2, 'SECRET-two')")

	carla := must.Get(o.TryJoin(must.Get(tabletrail.ReadInvitation(o.spare))))
	carla.WantAnswer(phones, "SECRET-one SECRET-two")
	carla.Lands("")
	must.Get(carla.DB.Revoke(t.Context(), "carla@example.org", must.Get(o.Carla.DB.LaptopKey())))
	must.Get(carla.DB.AddReader(t.Context(), "office", "carla@example.org", o.spare))
	carla.Lands("INSERT INTO nests (id, phone) VALUES (3, 'SECRET-three')")
	carla.WantAnswer(phones, "SECRET-one SECRET-two SECRET-three")
	o.Carla.Send("")
	o.Carla.WantAnswer(phones, "SECRET-one SECRET-two -")

	analyst := o.Stranger("Analyst")
	analyst.WantAnswer(phones, "- - -")
	must.Get(analyst.DB.RecoverKeys(t.Context(), must.Get(tabletrail.ReadInvitation(o.spare))))
	analyst.WantAnswer(phones, "SECRET-one SECRET-two SECRET-three")
}

func TestALostSpareIsReplaced(t *testing.T) {
	o := newOffice(t)
	all := must.Get(must.Get(o.Carla.DB.State()).Readers(t.Context()))
	lost := all[slices.IndexFunc(all, func(r tabletrail.Reader) bool { return r.Spare })].Key
	if err := o.Carla.DB.RemoveReader(t.Context(), "office", lost); !errors.Is(err, tabletrail.ErrNoSpare) {
		t.Fatal(err)
	}
	must.Get(o.Carla.DB.AddReader(t.Context(), "office", "carla@example.org", o.spare+"2"))
	o.remove(lost)
	o.Carla.Lands("INSERT INTO nests (id, phone) VALUES (2, 'SECRET-two')")
	for path, want := range map[string]string{o.spare: "SECRET-one -", o.spare + "2": "SECRET-one SECRET-two"} {
		finder := o.Stranger("Finder")
		must.Get(finder.DB.RecoverKeys(t.Context(), must.Get(tabletrail.ReadInvitation(path))))
		finder.WantAnswer(phones, want)
	}
}

func TestARemovedReaderAndAnOfflineWriter(t *testing.T) {
	o := newOffice(t)
	ben := o.reader(benName)
	must.Do(o.Carla.DB.RemoveReader(t.Context(), "office", benName))
	o.Carla.Lands("INSERT INTO nests (id, phone) VALUES (2, 'unlanded')")
	o.ana.Lands("INSERT INTO nests (id, phone) VALUES (3, 'offline')")
	o.ana.Lands("INSERT INTO nests (id, phone) VALUES (4, 'later')")
	ben.Lands("")
	ben.WantAnswer(phones, "SECRET-one - offline -")
	o.reader(devName).WantAnswer(phones, "SECRET-one unlanded offline later")
	o.Carla.WantNoWarningsAtAll()
}

func TestANewLaptopReadsOnlyByACuratorsWord(t *testing.T) {
	o := newOffice(t)
	first := o.JoinUnlisted(o.Invite(benName))
	o.add(benName) // before his laptop is listed
	wantNote(first, "can't read all")
	o.Carla.Lands("")
	first.Lands("")
	first.WantAnswer(phones, "SECRET-one")

	second := must.Get(o.TryJoin(o.Invite(benName)))
	wantNote(second, "can't read all")
	wantNote(o.Carla, "add them as a reader again")
	second.Lands("")
	second.WantAnswer(phones, "-")
	o.add(benName)
	second.Lands("")
	second.WantAnswer(phones, "SECRET-one")
}

func TestACuratorWhoDoesNotReadCanOnlyTakeAway(t *testing.T) {
	o := newOffice(t)
	ben := o.reader(benName)
	dev := o.Member(devName)
	if _, err := dev.DB.AddReader(t.Context(), "office", devName, o.spare+"2"); !errors.Is(err, tabletrail.ErrNotReader) {
		t.Fatal(err)
	}
	must.Get(dev.DB.Revoke(t.Context(), benName, ""))
	dev.Lands(`INSERT INTO trail_rules VALUES ('readers/office/reader/3e956511b87e2451', '"dev@example.org"')`)
	const write = "INSERT INTO nests (id, phone) VALUES (2, 'new')"
	fails(dev, write, "a curator who reads it")
	wantNote(dev, "takes no new values")
	o.Carla.Lands("")
	dev.Lands("")
	dev.Lands(write)
	for _, l := range []apitest.Laptop{o.Carla, dev, ben} {
		l.Send("")
	}
	o.Carla.WantAnswer(phones, "SECRET-one new")
	dev.WantAnswer(phones, "- -")
	ben.WantAnswer(phones, "SECRET-one -")
}

func TestRemovalsThatCross(t *testing.T) {
	o := newOffice(t)
	ben, mal := o.reader(benName), o.reader(apitest.MalloryName)
	dev := o.reader(devName)
	o.remove(benName)
	must.Do(dev.DB.RemoveReader(t.Context(), "office", apitest.MalloryName))
	dev.Lands("")
	o.ana.Lands("")
	o.ana.Lands("INSERT INTO nests (id, phone) VALUES (2, 'new')")
	for l, want := range map[apitest.Laptop]string{ben: "-", mal: "-", dev: "new", o.Carla: "new"} {
		l.Lands("")
		l.WantAnswer(phones, "SECRET-one "+want)
	}
}

func TestNothingIsSealedToAnExposedKey(t *testing.T) {
	o := newOffice(t)
	o.reader(benName)
	o.Carla.Commit(`DELETE FROM trail_rules WHERE value = '"ben@example.org"'`)
	fails(o.Carla, "UPDATE nests SET phone = 'new'", "has left the group")
	o.Carla.Lands("")
	o.Carla.Lands("UPDATE nests SET phone = 'new'")
}

func TestNoCommitLosesAKey(t *testing.T) {
	o := newOffice(t)
	o.Carla.Exec("DELETE FROM trail_rules WHERE name LIKE 'readers/%'")
	_, err := o.Carla.DB.Commit(t.Context(), "Tidy")
	apitest.WantError(t, err, "would take a key")
	must.Do(o.Carla.DB.Restore(t.Context(), "HEAD"))
	o.reader(benName)
	must.Do(o.Carla.DB.RemoveReader(t.Context(), "office", benName))
	_, err = o.Carla.DB.Undo(t.Context(), tabletrail.UndoOptions{Commits: 1})
	apitest.WantError(t, err, "has a key")
	must.Do(o.Carla.DB.SetRule(t.Context(), "names", "trusted"))
	_, err = o.Carla.DB.Commit(t.Context(), "Trust")
	apitest.WantError(t, err, "any member could change who reads")
}

func TestTheOnlyReaderIsRevokedWithHerSpare(t *testing.T) {
	o := newOffice(t)
	dev := o.Member(devName)
	must.Get(dev.DB.Revoke(t.Context(), "carla@example.org", ""))
	wantNote(dev, "has no spare")
	fails(dev, "UPDATE nests SET phone = 'new'", "has left the group")
	must.Get(dev.DB.RecoverKeys(t.Context(), must.Get(tabletrail.ReadInvitation(o.spare))))
	must.Get(dev.DB.AddReader(t.Context(), "office", "ana@example.org", o.spare+"2"))
	dev.Lands("") // the spare has made the key, which counts once it has landed
	dev.Lands("INSERT INTO nests (id, phone) VALUES (2, 'new')")
	o.ana.Lands("")
	o.ana.WantAnswer(phones, "SECRET-one new")
	o.Carla.Send("")
	o.Carla.WantAnswer(phones, "SECRET-one -")
}

// withOwnKey returns some tables in which the forger reads the newest generation of the office.
func withOwnKey(f *apitest.Forger, data table.Snapshot) table.Snapshot {
	groups := must.Get(sealed.Read(data))
	g := groups.Named("office")
	g.AddReader("mal@example.org", must.Get(members.RosterOf(data).Person("mal@example.org")), f.Key)
	g.RemoveReader("carla@example.org")
	must.Do(g.Renew(f.Key, g.Laptops("mal@example.org")...))
	g.Readers = append(g.Readers, "carla@example.org")
	return must.Get(groups.Changes().Apply(f.Context(), data))
}

func TestAMembersOwnKeyIsNotUsed(t *testing.T) {
	for _, way := range []string{"on a stick", "on main"} {
		t.Run(way, func(t *testing.T) {
			o := newOffice(t)
			mal := o.Member(apitest.MalloryName).TurnsForger()
			main := mal.Head("main")
			forged := mal.Write(apitest.MalloryName, withOwnKey(mal, mal.Tables(main)), nil, main)
			remote := "origin"
			if way == "on main" {
				mal.Put(forged)
			} else {
				remote = "stick"
				stick := filepath.Join(t.TempDir(), remote)
				mal.Submit(forged)
				mal.AddRemote(remote, stick)
				mal.SyncWith(remote)
				o.ana.AddRemote(remote, stick)
			}
			o.ana.SyncWith(remote)
			o.ana.WantAnswer("SELECT count(*) FROM trail_rules WHERE name LIKE 'readers/office/key/%'", "2")
			o.ana.Exec("UPDATE nests SET phone = 'SECRET-new'")
			o.ana.SyncWith(remote)
			mal.SyncWith(remote)
			mal.WantAnswer("SELECT phone FROM nests", fmt.Sprint(apitest.One(o.ana.DB.SQL(), "SELECT phone FROM nests")))
			mal.WantAnswer(phones, "-")
		})
	}
}

func TestRowsFromAStickGetNoKey(t *testing.T) {
	o := newOffice(t)
	o.Member(devName)
	o.reader(benName)
	mal := o.Member(apitest.MalloryName).TurnsForger()
	o.Carla.Lands("")
	main, key := mal.Head("main"), signature.KeyOf(mal.Key)
	data := must.Get(members.Put(t.Context(), mal.Tables(main),
		members.Row{Address: "carla@example.org", Key: key, Kind: members.Admitted}, members.Row{Address: "dev@example.org", Key: key, Kind: members.Admitted}))
	groups := must.Get(sealed.Read(data))
	g := groups.Named("office")
	g.Copies = append(g.Copies, sealed.Copy{Holder: sealed.Holder{Address: "carla@example.org", Key: key}, Generation: g.Newest().ID()})
	mal.Submit(mal.Write(apitest.MalloryName, must.Get(groups.Changes().Apply(t.Context(), data)), nil, main))
	stick := filepath.Join(t.TempDir(), "stick")
	for _, l := range []apitest.Laptop{mal.Laptop, o.Carla} {
		l.AddRemote("stick", stick)
		l.SyncWith("stick")
	}
	must.Get(o.Carla.DB.Revoke(t.Context(), benName, ""))
	must.Get(o.Carla.DB.AddReader(t.Context(), "office", devName, ""))
	o.Carla.Exec("INSERT INTO nests (id, phone) VALUES (2, 'SECRET-two')")
	o.Carla.SyncWith("stick")
	mal.SyncWith("stick")
	mal.WantAnswer(phones, "- -")
}

func TestAKeyThatIsTurnedDownStillOpensItsCells(t *testing.T) {
	o := newOffice(t)
	o.reader(benName)
	dev := o.reader(devName)
	must.Do(dev.DB.RemoveReader(t.Context(), "office", benName))
	must.Do(o.Carla.DB.SetRule(t.Context(), "curators", "carla@example.org"))
	o.Carla.Lands("")
	held := dev.Send("INSERT INTO nests (id, phone) VALUES (2, 'SECRET-two')").ReviewBranch
	must.Get(o.Carla.DB.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{held}}, "He is no curator"))
	o.Carla.Lands("")
	o.Carla.WantAnswer(phones, "SECRET-one SECRET-two")
	must.Get(o.TryJoin(must.Get(tabletrail.ReadInvitation(o.spare)))).WantAnswer(phones, "SECRET-one SECRET-two")
}

func TestANewSpareLandsAheadOfOtherWork(t *testing.T) {
	o := newOffice(t)
	o.Carla.Commit(apitest.Note("unsent"))
	must.Get(o.Carla.DB.AddReader(t.Context(), "office", "ana@example.org", o.spare+"2"))
	must.Get(o.Carla.DB.ShareMembers(t.Context()))
	o.ana.Lands("")
	o.ana.Lands("INSERT INTO nests (id, phone) VALUES (2, 'SECRET-two')")
	o.ana.WantAnswer(phones, "SECRET-one SECRET-two")
	o.Carla.Lands("")
	o.Carla.WantNoWarningsAtAll()
}

func TestTheLastCuratorWhoReadsCannotRemoveHerself(t *testing.T) {
	o := newOffice(t)
	o.reader(benName)
	apitest.WantError(t, o.Carla.DB.RemoveReader(t.Context(), "office", "carla@example.org"), "first add another curator")
	o.ana.Lands("INSERT INTO nests (id, phone) VALUES (2, 'two')")
	dev := o.reader(devName)
	o.remove("carla@example.org")
	dev.Lands("")
	o.ana.Lands("")
	o.ana.Lands("INSERT INTO nests (id, phone) VALUES (3, 'three')")
	dev.Lands("")
	dev.WantAnswer(phones, "SECRET-one two three")
	o.Carla.Lands("")
	o.Carla.WantAnswer(phones, "SECRET-one two -")
}

func TestWorkGoesOnBesideAColumnThatNobodyReads(t *testing.T) {
	o := newOffice(t)
	dev := o.Member(devName)
	o.Carla.Lands("")
	o.Carla.Lands("ALTER TABLE nests ALTER COLUMN phone SET NOT NULL")
	dev.Lands("")
	must.Get(dev.DB.Revoke(t.Context(), "carla@example.org", ""))
	fails(dev, "ALTER TABLE nests DROP COLUMN phone", "add a column for a new group")
	must.Get(dev.DB.AddReader(t.Context(), "staff", devName, o.spare+"2"))
	dev.Lands("ALTER TABLE nests ALTER COLUMN phone DROP NOT NULL; UPDATE nests SET phone = NULL; ALTER TABLE nests ADD COLUMN mobile PRIVATE(staff)")
	o.ana.Lands("")
	o.ana.Lands("INSERT INTO nests (id, mobile) VALUES (2, 'new')")
	dev.Lands("")
	dev.WantAnswer("SELECT count(phone) || max(reveal(mobile)) FROM nests", "0new")
}

func TestASpareLetsACuratorDropAColumnWhoseReadersHaveGone(t *testing.T) {
	o := newOffice(t)
	dev := o.Member(devName)
	must.Get(dev.DB.Revoke(t.Context(), "carla@example.org", ""))
	must.Get(dev.DB.RecoverKeys(t.Context(), must.Get(tabletrail.ReadInvitation(o.spare))))
	dev.Lands("ALTER TABLE nests DROP COLUMN phone")
	o.ana.Lands("")
	fails(o.ana, "SELECT phone FROM nests", "no such column")
}
