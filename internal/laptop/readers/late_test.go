package readers_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/members"
	"tabletrail/internal/repo"
)

const (
	// lateWork has a late value, an addition, and a slip for the office to correct.
	lateWork = "INSERT INTO farms VALUES (2, 'SECRET-late', 'elm', 0); UPDATE farms SET eggs = eggs + 3, tree = 'slip' WHERE id = 1"
	farms    = "SELECT group_concat(ifnull(reveal(owner), '-') || ' ' || tree || ' ' || eggs, ', ') FROM farms"
)

// newFarms returns an office with a plain column, which makePrivate changes while Ana is away.
func newFarms(t *testing.T) *office {
	o := newOffice(t)
	o.Carla.Lands("CREATE TABLE farms (id INTEGER PRIMARY KEY, owner TEXT, tree TEXT, eggs COUNTER); INSERT INTO farms VALUES (1, 'Lee', 'oak', 2)")
	o.ana.Lands("")
	return o
}

func (o *office) makePrivate() {
	o.Carla.Lands("ALTER TABLE farms ALTER COLUMN owner TYPE PRIVATE(office)")
}

// wantFarms wants rows at the office, with nothing waiting, and no late value on the host.
func (o *office) wantFarms(rows string) {
	o.Helper()
	o.Carla.Lands("")
	o.Carla.WantAnswer(farms, rows)
	o.Carla.WantAnswer("SELECT count(*) FROM trail_held", "0")
	o.Carla.WantNoWarningsAtAll()
	o.wantNoLateValue()
}

func (o *office) wantNoLateValue() {
	o.Helper()
	if clone := o.Stranger("Analyst").DB; !storeHas(clone, "Lee") || storeHas(clone, "SECRET-") || folderHas(o.Host, "SECRET-") {
		o.Error("the host should have the earlier value in the clear, and no other")
	}
}

func backupOf(l apitest.Laptop) apitest.Laptop {
	backup := l
	apitest.On(l.T, l.Settings, func() {
		backup.DB = apitest.CopyOf(l.T, l.DB)
		must.Get(backup.DB.LaptopKey())
	})
	backup.DB.Author = l.DB.Author
	return backup
}

func refusal(l apitest.Laptop, o tabletrail.SyncOptions, why string) (remedy tabletrail.Remedy) {
	l.Helper()
	_, err := l.DB.Sync(l.Context(), o)
	if !errors.Is(err, tabletrail.ErrPlainValues) {
		l.Fatalf("the sync gave %v", err)
	}
	apitest.WantError(l.T, err, why)
	_ = tabletrail.Advise(err, func(r tabletrail.Remedy, _ string) string { remedy = r; return "" })
	return remedy
}

func mergeOurs(l apitest.Laptop, revision string) {
	if merged := must.Get(l.DB.Merge(l.Context(), "", revision)); merged.Conflicts > 0 {
		must.Get(l.DB.Resolve(l.Context(), tabletrail.ResolveOptions{Take: "ours"}))
		l.Commit("")
	}
}

// A sync that is killed leaves one of these states, and a backup may be taken in each.
func TestLateWorkLandsOnceFromEveryStep(t *testing.T) {
	steps := []func(apitest.Laptop){
		func(apitest.Laptop) {},
		func(l apitest.Laptop) { must.Get(l.DB.Fetch(l.Context(), "")) },
		func(l apitest.Laptop) { must.Get(l.DB.Pull(l.Context(), "", "")) },
		func(l apitest.Laptop) { must.Get(l.DB.Resolve(l.Context(), tabletrail.ResolveOptions{Take: "ours"})) },
		func(l apitest.Laptop) { l.Commit("") },
	}
	for last := range steps {
		t.Run(fmt.Sprint(last), func(t *testing.T) {
			o := newFarms(t)
			o.ana.Commit("UPDATE farms SET eggs = eggs + 10")
			o.ana.Commit(lateWork)
			o.makePrivate()
			o.Carla.Lands("UPDATE farms SET eggs = eggs + 100")
			for _, step := range steps[:last+1] {
				step(o.ana)
			}
			backup := backupOf(o.ana)
			if last == 2 {
				steps[3](o.ana)
				steps[3](backup)
			}
			o.ana.Lands("")
			o.wantFarms("Lee slip 115, SECRET-late elm 0")
			o.Carla.Lands("UPDATE farms SET tree = 'oak', eggs = eggs + 1000 WHERE id = 1; DELETE FROM farms WHERE id = 2")
			if last == 2 || last == 3 { // it has sealed the value once more, which is an edit of the deleted row
				_, err := backup.DB.Sync(t.Context(), tabletrail.SyncOptions{Message: "Merge"})
				apitest.WantError(t, err, "conflict rows remain (1)")
				backup.WantAnswer("SELECT kind || row_key FROM trail_conflicts", "delete[2]")
				must.Get(backup.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "theirs"}))
			}
			backup.Lands("")
			o.wantFarms("Lee oak 1115")
		})
	}
}

func TestABackupBringsOnlyItsLaterWork(t *testing.T) {
	for _, pulls := range []bool{false, true} {
		t.Run(fmt.Sprint("pulls=", pulls), func(t *testing.T) {
			o := newFarms(t)
			o.ana.AddRemote("stick", t.TempDir())
			o.ana.SyncWith("stick")
			o.ana.Commit(lateWork)
			backup := backupOf(o.ana)
			o.ana.Commit("INSERT INTO farms VALUES (3, NULL, 'ash', 0)")
			o.makePrivate()
			o.ana.Lands("")
			o.wantFarms("Lee slip 5, SECRET-late elm 0, - ash 0")
			o.Carla.Lands("UPDATE farms SET tree = 'oak', eggs = eggs + 20 WHERE id = 1")
			backup.Commit("UPDATE farms SET eggs = eggs + 20 WHERE id = 1; INSERT INTO farms VALUES (4, 'SECRET-later', 'fir', 0)")
			if pulls {
				must.Get(backup.DB.Fetch(t.Context(), ""))
				mergeOurs(backup, "origin/main")
			}
			backup.Lands("")
			o.wantFarms("Lee oak 45, SECRET-late elm 0, - ash 0, SECRET-later fir 0")
		})
	}
}

// replaceUnsent leaves a laptop as a sync does that is killed just after the replacement.
func replaceUnsent(l apitest.Laptop) {
	must.Get(l.DB.Fetch(l.Context(), ""))
	mergeOurs(l, "origin/main")
	var signer members.Signer
	apitest.On(l.T, l.Settings, func() {
		signer.Key = sync.OnceValues(members.UsersKey)
		must.Get(signer.Key())
	})
	r := must.Get(repo.Open(l.DB.Dir(), repo.Options{Signer: signer}))
	defer r.Close()
	w, release, err := r.Lock(l.Context())
	must.Do(err)
	defer release()
	late := must.Get(w.FindLateWork(l.Context(), repo.Sending{Remote: "origin", Author: apitest.AnaName, Tip: w.Head}))
	must.Get(w.SealLate(l.Context(), late, repo.Authorship{Author: apitest.AnaName, Time: time.Now()}))
	must.Do(w.Save(l.Context()))
}

func TestTheSecondOfTwoReplacementsUndoesNoCorrection(t *testing.T) {
	o := newFarms(t)
	o.ana.Commit(lateWork)
	backup := backupOf(o.ana)
	backup.Commit("INSERT INTO farms VALUES (3, NULL, 'ash', 0)")
	o.makePrivate()
	replaceUnsent(backup)
	o.ana.Lands("")
	o.Carla.Lands("")
	o.Carla.Lands("UPDATE farms SET tree = 'oak' WHERE id = 1; DELETE FROM farms WHERE id = 2")
	must.Get(backup.DB.Clean(t.Context()))
	if _, err := backup.DB.Sync(t.Context(), tabletrail.SyncOptions{}); !errors.Is(err, tabletrail.ErrConflicts) {
		t.Fatal(err)
	}
	backup.WantAnswer("SELECT group_concat(kind || row_key) FROM trail_conflicts", "delete[2]")
	must.Get(backup.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "theirs"}))
	backup.Lands("")
	o.wantFarms("Lee oak 5, - ash 0")
	if v := must.Get(backup.DB.Verify(t.Context())); len(v.Damage) > 0 {
		t.Error(v.Damage)
	}
}

func TestABackupKnowsItsReplacementOnceTheColumnIsPublicAgain(t *testing.T) {
	o := newFarms(t)
	o.ana.Commit(lateWork)
	backup := backupOf(o.ana)
	o.makePrivate()
	o.ana.Lands("")
	o.Carla.Lands("")
	o.Carla.Lands("UPDATE farms SET tree = 'oak'; ALTER TABLE farms DROP COLUMN owner")
	backup.Lands("")
	o.Carla.Lands("")
	o.Carla.WantAnswer("SELECT group_concat(tree || ' ' || eggs, ', ') FROM farms", "oak 5, oak 0")
	o.wantNoLateValue()
}

// A replacement sets the counts that were added to. So an equal addition that crosses it is asked about, and not taken for the same.
func TestAnAdditionThatCrossesAReplacementIsNotLost(t *testing.T) {
	o := newFarms(t)
	ben := o.Member(benName)
	o.ana.Lands("")
	o.ana.Commit(lateWork)
	ben.Commit("UPDATE farms SET eggs = eggs + 3")
	o.Carla.Lands("")
	o.makePrivate()
	o.ana.Lands("")
	ben.WantHeld(1)
	must.Get(o.Carla.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
	must.Get(o.Carla.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "add"}))
	o.wantFarms("Lee slip 8, SECRET-late elm 0")
}

func TestALateValueThatReplacesAnotherIsAskedOfItsWriter(t *testing.T) {
	o := newFarms(t)
	o.ana.Commit("UPDATE farms SET owner = 'SECRET-new'; " + lateWork)
	o.makePrivate()
	if _, err := o.ana.DB.Sync(t.Context(), tabletrail.SyncOptions{}); !errors.Is(err, tabletrail.ErrConflicts) {
		t.Fatal(err)
	}
	o.wantFarms("Lee oak 2")
	o.ana.WantAnswer("SELECT group_concat(row_key || ' ' || ours) FROM trail_conflicts", "[1] SECRET-new")
	must.Get(o.ana.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "ours"}))
	o.ana.Lands("")
	o.wantFarms("SECRET-new slip 5, SECRET-late elm 0")
}

func TestANewMembersFirstWorkIsSealed(t *testing.T) {
	o := newFarms(t)
	ben := o.JoinUnlisted(o.Invite(benName))
	ben.Commit(lateWork)
	ben.Commit("DELETE FROM farms WHERE id = 2")
	o.makePrivate()
	ben.Lands("")
	o.wantFarms("Lee slip 5")
	o.Carla.WantAnswer("SELECT author FROM trail_log WHERE message = 'Work' LIMIT 1", benName)
}

func TestAPushFetchesNewPrivateColumnsAndRefuses(t *testing.T) {
	o := newFarms(t)
	must.Do(o.ana.DB.Switch(t.Context(), "north", true))
	o.ana.Commit(lateWork)
	must.Get(o.ana.DB.AddTag(t.Context(), "spring", "HEAD"))
	o.makePrivate()
	for _, name := range []string{"north", "spring"} {
		if _, err := o.ana.DB.Push(t.Context(), "", name); !errors.Is(err, tabletrail.ErrPlainValues) {
			t.Fatal(name, err)
		}
	}
	refusal(o.ana, tabletrail.SyncOptions{SendPlain: true}, "Merge origin/main into this branch")
	mergeOurs(o.ana, "origin/main")
	o.ana.Lands("")
	if _, err := o.ana.DB.Push(t.Context(), "", "spring"); !errors.Is(err, tabletrail.ErrPlainValues) {
		t.Fatal(err)
	}
	o.Carla.Lands("")
	mergeOurs(o.Carla, "origin/north")
	o.wantFarms("Lee slip 5, SECRET-late elm 0")
}

func TestLateWorkOnTwoBranchesLandsOnce(t *testing.T) {
	for _, mergesMainFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("mergesMainFirst=", mergesMainFirst), func(t *testing.T) {
			o := newFarms(t)
			o.ana.Commit(lateWork)
			must.Do(o.ana.DB.Switch(t.Context(), "north", true))
			o.ana.Commit("UPDATE farms SET eggs = eggs + 10 WHERE id = 1")
			o.makePrivate()
			refusal(o.ana, tabletrail.SyncOptions{}, "sync main first")
			must.Do(o.ana.DB.Switch(t.Context(), "main", false))
			o.ana.Lands("")
			o.wantFarms("Lee slip 5, SECRET-late elm 0")
			o.Carla.Lands("UPDATE farms SET tree = 'oak' WHERE id = 1")
			o.ana.Lands("")
			if mergesMainFirst {
				must.Do(o.ana.DB.Switch(t.Context(), "north", false))
				refusal(o.ana, tabletrail.SyncOptions{}, "main into this branch")
				mergeOurs(o.ana, "main")
				o.ana.Lands("")
				must.Do(o.ana.DB.Switch(t.Context(), "main", false))
			}
			mergeOurs(o.ana, "north")
			o.ana.Lands("")
			o.wantFarms("Lee oak 15, SECRET-late elm 0")
		})
	}
}

func TestLateValuesFromAStickGoOnlyByAPersonsWord(t *testing.T) {
	o := newFarms(t)
	ben := o.Member(benName)
	stick := t.TempDir()
	o.ana.Lands("")
	o.ana.AddRemote("stick", stick)
	ben.AddRemote("stick", stick)
	o.ana.Commit(lateWork)
	o.ana.SyncWith("stick")
	must.Get(ben.DB.Fetch(t.Context(), "stick"))
	o.Carla.Lands("")
	o.makePrivate()
	for _, l := range []apitest.Laptop{ben, o.ana} {
		if remedy := refusal(l, tabletrail.SyncOptions{}, "can't be sealed"); remedy != tabletrail.RemedySendPlain {
			t.Error(remedy)
		}
	}
	o.wantFarms("Lee oak 2")

	must.Get(ben.DB.Sync(t.Context(), tabletrail.SyncOptions{SendPlain: true}))
	o.ana.Send("")
	must.Get(o.Carla.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
	must.Get(o.Carla.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "theirs"}))
	o.Carla.Lands("")
	o.Carla.WantAnswer(farms, "Lee slip 5, SECRET-late elm 0")
}

func TestWorkAfterACommitThatHasLeftIsStillSealed(t *testing.T) {
	o := newFarms(t)
	o.ana.AddRemote("stick", t.TempDir())
	o.ana.Commit("INSERT INTO farms VALUES (5, 'Left', 'yew', 0); UPDATE farms SET eggs = eggs + 10 WHERE id = 1")
	o.ana.SyncWith("stick")
	o.ana.Commit(lateWork)
	o.makePrivate()
	refusal(o.ana, tabletrail.SyncOptions{}, "may have left this laptop")
	must.Get(o.ana.DB.Sync(t.Context(), tabletrail.SyncOptions{SendPlain: true}))
	o.wantFarms("Lee slip 15, SECRET-late elm 0, Left yew 0")
}

func TestOnlyItsAuthorReplacesACommit(t *testing.T) {
	o := newFarms(t)
	o.ana.Commit(lateWork)
	o.makePrivate()
	o.ana.DB.Author = benName
	refusal(o.ana, tabletrail.SyncOptions{}, "only "+apitest.AnaName+" can replace")
	o.wantFarms("Lee oak 2")
	o.ana.DB.Author = apitest.AnaName
	o.ana.Lands("")
	o.wantFarms("Lee slip 5, SECRET-late elm 0")
}

func TestAReviewOnTopOfLateWorkIsTakenBackFirst(t *testing.T) {
	o := newFarms(t)
	dev := o.Member(devName)
	o.ana.Lands("")
	o.ana.Exec("UPDATE sites SET v = 'Exe'")
	accept := tabletrail.ReviewOptions{Branches: []string{o.ana.Send("").ReviewBranch}, Accept: true}
	dev.Commit(lateWork)
	must.Get(dev.DB.Review(t.Context(), accept))
	o.Carla.Lands("")
	o.makePrivate()
	refusal(dev, tabletrail.SyncOptions{}, "would have to be taken back first")
	dev.Undo(1)
	must.Do(dev.DB.AbortMerge(t.Context()))
	dev.Lands("")
	must.Get(dev.DB.Review(t.Context(), accept))
	dev.Lands("")
	o.wantFarms("Lee slip 5, SECRET-late elm 0")
	o.Carla.WantAnswer("SELECT v FROM sites", "Exe")
}

func TestALateValueIsSealedOnItsWayToAStick(t *testing.T) {
	o := newFarms(t)
	stick := t.TempDir()
	o.ana.AddRemote("stick", stick)
	o.Carla.AddRemote("stick", stick)
	o.ana.Commit(lateWork)
	o.makePrivate()
	o.Carla.SyncWith("stick")
	must.Do(os.Rename(o.Host, filepath.Join(filepath.Dir(o.Host), "away")))
	o.ana.SyncWith("stick")
	must.Do(os.Rename(filepath.Join(filepath.Dir(o.Host), "away"), o.Host))
	o.Carla.SyncWith("stick")
	o.wantFarms("Lee slip 5, SECRET-late elm 0")
}
