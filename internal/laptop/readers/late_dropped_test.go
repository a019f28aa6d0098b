package readers_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

const dropOwner = "ALTER TABLE farms DROP COLUMN owner"

// answerSync wants a sync to stop at conflict rows, and takes one side of them.
func answerSync(l apitest.Laptop, side string) {
	l.Helper()
	if _, err := l.DB.Sync(l.Context(), tabletrail.SyncOptions{}); !errors.Is(err, tabletrail.ErrConflicts) {
		l.Fatalf("the sync gave %v", err)
	}
	must.Get(l.DB.Resolve(l.Context(), tabletrail.ResolveOptions{Take: side}))
	l.Commit("")
}

func TestALateValueOfADroppedColumnIsNotSent(t *testing.T) {
	for _, later := range []string{"", "ALTER TABLE farms ADD COLUMN owner TEXT"} {
		o := newFarms(t)
		o.ana.Commit(lateWork)
		o.makePrivate()
		o.Carla.Lands(dropOwner)
		o.Carla.Lands(later)
		if _, err := o.ana.DB.Push(t.Context(), "", ""); !errors.Is(err, tabletrail.ErrPlainValues) {
			t.Fatalf("the push gave %v", err)
		}
		answerSync(o.ana, "theirs")
		o.ana.Lands("")
		o.Carla.Lands("")
		o.Carla.WantAnswer("SELECT group_concat(tree || ' ' || eggs, ', ') FROM farms", "slip 5, elm 0")
		o.wantNoLateValue()
	}
}

func TestALateValueIsNotSentForATableThatWasMadeAgain(t *testing.T) {
	o := newFarms(t)
	o.ana.Commit(lateWork)
	o.makePrivate()
	o.Carla.Lands("DROP TABLE farms")
	o.Carla.Lands("CREATE TABLE farms (id INTEGER PRIMARY KEY, owner TEXT, tree TEXT, eggs COUNTER)")
	answerSync(o.ana, "theirs")
	o.ana.Lands("")
	o.wantNoLateValue()
}

func TestOtherWorkBesideADroppedPrivateColumnLandsUnasked(t *testing.T) {
	o := newFarms(t)
	o.ana.Commit("UPDATE farms SET eggs = eggs + 3")
	o.makePrivate()
	o.Carla.Lands(dropOwner)
	o.ana.Lands("")
	o.ana.WantAnswer("SELECT eggs FROM farms", "5")
}

func TestALateValueIsSealedOnceTheDropIsReverted(t *testing.T) {
	for _, drop := range []string{dropOwner, "DROP TABLE farms"} {
		o := newFarms(t)
		o.ana.Commit(lateWork)
		o.makePrivate()
		o.Carla.Lands(drop)
		if _, err := o.ana.DB.Sync(t.Context(), tabletrail.SyncOptions{}); !errors.Is(err, tabletrail.ErrConflicts) {
			t.Fatalf("the sync gave %v", err)
		}
		must.Do(o.ana.DB.AbortMerge(t.Context()))
		must.Get(o.Carla.DB.Revert(t.Context(), "HEAD", 0))
		o.Carla.Lands("")
		o.ana.Lands("")
		o.wantFarms("Lee slip 5, SECRET-late elm 0")
	}
}

func TestADroppedPrivateColumnIsNotKeptAsAPlainOne(t *testing.T) {
	o := newFarms(t)
	o.Carla.Lands("UPDATE farms SET owner = NULL") // so that the sealing changes no row, and the column can be kept
	o.ana.Lands("")
	o.ana.Commit(lateWork)
	o.makePrivate()
	o.Carla.Lands(dropOwner)
	answerSync(o.ana, "ours")
	refusal(o.ana, tabletrail.SyncOptions{SendPlain: true}, "Make farms.owner private here")
	held := o.ana.Send("ALTER TABLE farms ALTER COLUMN owner TYPE PRIVATE(office)")
	must.Get(o.Carla.DB.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{held.ReviewBranch}, Accept: true}))
	o.wantFarms("- slip 5, SECRET-late elm 0")
}

func TestADownloadSendsNoValueOfADroppedPrivateColumn(t *testing.T) {
	for _, drop := range []string{"ALTER TABLE homes DROP COLUMN owner", "DROP TABLE homes"} {
		o := newOffice(t)
		download := func(l apitest.Laptop, text string) {
			path := filepath.Join(t.TempDir(), "homes.csv")
			must.Do(os.WriteFile(path, []byte(text), 0o600))
			must.Get(l.DB.Import(t.Context(), "", path, tabletrail.ImportOptions{Source: "homes"}))
			l.Commit("")
		}
		download(o.Carla, "owner,KEY\nLee,a\n")
		o.Carla.Lands("")
		o.ana.Lands("")
		download(o.ana, "owner,KEY\nLee,a\nSECRET-late,b\n")
		o.Carla.Lands("ALTER TABLE homes ALTER COLUMN owner TYPE PRIVATE(office)")
		o.Carla.Lands(drop)
		answerSync(o.ana, "theirs")
		o.ana.Lands("")
		o.wantNoLateValue()
	}
}

func TestALateValueIsNotSentIfOneSyncMadeItsColumnPrivateAndDroppedIt(t *testing.T) {
	for _, drop := range []string{dropOwner, "DROP TABLE farms"} {
		o := newFarms(t)
		o.ana.Commit(lateWork)
		o.Carla.Commit("ALTER TABLE farms ALTER COLUMN owner TYPE PRIVATE(office)")
		o.Carla.Lands(drop)
		if _, err := o.ana.DB.Sync(t.Context(), tabletrail.SyncOptions{}); !errors.Is(err, tabletrail.ErrConflicts) {
			t.Fatalf("the sync gave %v", err)
		}
		o.wantNoLateValue()
		must.Do(o.ana.DB.AbortMerge(t.Context()))
		must.Get(o.Carla.DB.Revert(t.Context(), "HEAD", 0))
		o.Carla.Lands("")
		o.ana.Lands("")
		o.wantFarms("Lee slip 5, SECRET-late elm 0")
	}
}
