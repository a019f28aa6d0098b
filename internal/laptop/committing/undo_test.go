package committing_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

// wantRefused expects an undo to fail for a reason, and to change nothing.
func wantRefused(p apitest.Person, n int, why string) {
	p.Helper()
	before := must.Get(p.DB.State())
	_, err := p.DB.Undo(p.Context(), tabletrail.UndoOptions{Commits: n})
	if !errors.Is(err, tabletrail.ErrCannotUndo) || !strings.Contains(err.Error(), why) {
		p.Errorf("undo %d gave %v, want %q", n, err, why)
	}
	if must.Get(p.DB.State()).Version() != before.Version() || len(must.Get(before.Undoable(n))) >= n {
		p.Error("it changed something, or was offered")
	}
}

func TestWhatIsTakenBackAndCorrectedNeverReachesTheHost(t *testing.T) {
	setPhone := "UPDATE t SET note = '" + apitest.Phone + "' WHERE k = 'a'"
	for name, story := range map[string]struct {
		mistake, correction func(apitest.Person)
		commits             int
	}{
		"a cell": {
			func(p apitest.Person) { p.Commit(setPhone) },
			func(p apitest.Person) { p.Exec("UPDATE t SET note = 'fine' WHERE k = 'a'") }, 1},
		"a cell that a later commit corrected": {
			func(p apitest.Person) { p.Commit(setPhone); p.Commit("UPDATE t SET note = 'fine' WHERE k = 'a'") },
			func(apitest.Person) {}, 2},
		"a commit that was reverted": {
			func(p apitest.Person) { p.Commit(setPhone); must.Get(p.DB.Revert(p.Context(), "HEAD", 0)) },
			func(p apitest.Person) { p.Exec("DELETE FROM t WHERE k = 'c'") }, 2},
		"the key of a new row": {
			func(p apitest.Person) { p.Commit("INSERT INTO t VALUES ('" + apitest.Phone + "', 'new', 1)") },
			func(p apitest.Person) { p.Exec("UPDATE t SET k = 'd' WHERE note = 'new'") }, 1},
		"the new key of a row that is then deleted": {
			func(p apitest.Person) { p.Commit("UPDATE t SET k = '" + apitest.Phone + "' WHERE k = 'a'") },
			func(p apitest.Person) { p.Exec("DELETE FROM t WHERE note = 'first'") }, 1},
		"a cell of a file": {
			func(p apitest.Person) { p.Save(p.Export(), "first,10", apitest.Phone+",15"); p.Commit("") },
			func(p apitest.Person) { p.Exec("UPDATE t SET note = 'fine' WHERE k = 'a'") }, 1},
		"a row of a file": {
			func(p apitest.Person) {
				p.Save(p.Export(), "third,30", "third,35\n"+apitest.Phone+",new,1")
				p.Commit("")
			},
			func(p apitest.Person) { p.Exec("DELETE FROM t WHERE note = 'new'") }, 1},
		"a column of a file": {
			func(p apitest.Person) { p.Save(p.Export(), "first,10", apitest.Phone+",15"); p.Commit("") },
			func(p apitest.Person) { p.Exec("ALTER TABLE t DROP COLUMN note") }, 1},
		"a cell that a file corrected": {
			func(p apitest.Person) {
				p.Commit(setPhone)
				p.Save(p.Export(), apitest.Phone+",10", "fine,11")
				p.Commit("")
			},
			func(apitest.Person) {}, 2},
		"a commit before a pull": {
			func(p apitest.Person) { p.Commit(setPhone); must.Get(p.DB.Pull(p.Context(), "", "")) },
			func(p apitest.Person) { p.Exec("UPDATE t SET note = 'fine' WHERE k = 'a'") }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			for _, undoes := range []bool{false, true} {
				ana, ben := apitest.NewPair(t)
				ben.Exec("UPDATE t SET n = n + 1 WHERE k = 'b'")
				ben.Sync()
				story.mistake(ana)
				if undoes {
					ana.Undo(story.commits)
				}
				story.correction(ana)
				ana.Sync()
				ben.Sync()
				if ana.HostHas(apitest.Phone) == undoes {
					t.Errorf("with undo: %v, the host has the number: %[1]v", undoes)
				}
				apitest.WantAnswers(t, ben.DB, map[string]string{"SELECT n FROM t WHERE k = 'b'": "21"})
				if v := must.Get(ben.DB.VerifyRemote(t.Context(), "", false)); len(v.Damage) > 0 {
					t.Error(v.Damage)
				}
			}
		})
	}
}

// clash imports a file that puts a text in the cell which Ben has changed since, and leaves that merge open.
func clash(ana, ben apitest.Person, text string) {
	file := ana.Export()
	ben.Exec("UPDATE t SET note = 'Ben' WHERE k = 'a'")
	ben.Sync()
	ana.Sync()
	ana.Save(file, "first", text)
}

func TestAReopenedMergeBringsNothingDiscardedToTheHost(t *testing.T) {
	const correction = "UPDATE t SET note = 'fine' WHERE k = 'a'"
	pullThenType := func(ana, ben apitest.Person) {
		ben.Exec("UPDATE t SET note = 'Ben' WHERE k = 'a'")
		ben.Sync()
		ana.Commit("UPDATE t SET note = 'Ana' WHERE k = 'a'")
		_, _ = ana.DB.Pull(ana.Context(), "", "")
		ana.Commit("UPDATE trail_conflicts SET value = '" + apitest.Phone + "'")
	}
	for name, story := range map[string]struct {
		mistake    func(ana, ben apitest.Person)
		correction string
	}{
		"a file's value that won": {func(ana, ben apitest.Person) {
			clash(ana, ben, apitest.Phone)
			ana.Commit("UPDATE trail_conflicts SET take = 'theirs'")
		}, correction},
		"a value typed over a file's": {func(ana, ben apitest.Person) {
			clash(ana, ben, "Ana")
			ana.Commit("UPDATE trail_conflicts SET value = '" + apitest.Phone + "'")
		}, correction},
		"a file's row that came back": {func(ana, ben apitest.Person) {
			file := ana.Export()
			ana.Commit("DELETE FROM t WHERE k = 'a'")
			ana.Save(file, "first", apitest.Phone)
			ana.Commit("UPDATE trail_conflicts SET take = 'theirs'")
		}, correction},
		"a value typed in a pull":                  {pullThenType, correction},
		"a value typed in a row that then goes":    {pullThenType, "DELETE FROM t WHERE k = 'a'"},
		"a value typed in a column that then goes": {pullThenType, "ALTER TABLE t DROP COLUMN note"},
	} {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			for _, undoes := range []bool{false, true} {
				ana, ben := apitest.NewPair(t)
				story.mistake(ana, ben)
				if undoes {
					ana.Undo(1)
				}
				ana.Exec(story.correction)
				ana.Sync()
				ben.Sync()
				if ana.HostHas(apitest.Phone) == undoes {
					t.Errorf("with undo: %v, the host has the number: %[1]v", undoes)
				}
				apitest.WantAnswers(t, ben.DB, map[string]string{"SELECT count(*) FROM trail_resolutions": "1"})
			}
		})
	}
}

func TestAFileValueThatLostNeverReachesTheHost(t *testing.T) {
	for _, undoes := range []bool{false, true} {
		ana, ben := apitest.NewPair(t)
		clash(ana, ben, apitest.Phone)
		ana.Commit("UPDATE trail_conflicts SET take = 'ours'")
		if undoes {
			ana.Undo(1)
		}
		ana.Exec("UPDATE t SET note = 'fine' WHERE k = 'a'")
		ana.Sync()
		ben.Sync()
		if ana.HostHas(apitest.Phone) {
			t.Errorf("with undo: %v, the host has the number", undoes)
		}
		apitest.WantAnswers(t, ben.DB, map[string]string{"SELECT count(*) FROM trail_resolutions": "1", "SELECT note FROM t WHERE k = 'a'": "fine"})
	}
}

func TestACountThatWasTakenBackStaysOffTheHostAndIsNotCountedAgain(t *testing.T) {
	const number = 447700900123
	typed := fmt.Sprint(number)
	stored := string(value.AppendCell(nil, value.Int(number)))
	for name, story := range map[string]struct {
		// mistake leaves the number in one commit, and returns the file and what it now has for that count.
		mistake    func(apitest.Person) (file, count string)
		correction string
	}{
		"in a file": {func(p apitest.Person) (string, string) {
			file := p.Export()
			p.Save(file, "first,10", "first,"+typed)
			return file, typed
		}, "UPDATE t SET n = 15 WHERE k = 'a'"},
		"in the export that a file began as": {func(p apitest.Person) (string, string) {
			p.Exec("UPDATE t SET n = " + typed + " WHERE k = 'a'")
			file := p.Export()
			p.Save(file, typed, fmt.Sprint(number+5))
			return file, fmt.Sprint(number + 5)
		}, "UPDATE t SET n = 15 WHERE k = 'a'"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, undoes := range []bool{false, true} {
				ana, _ := apitest.NewPair(t)
				file, count := story.mistake(ana)
				ana.Commit("")
				if undoes {
					ana.Undo(1)
				}
				ana.Exec(story.correction)
				ana.Sync()
				// Without an undo a commit has the file's count, but none ever has what the file began as.
				if wasCommitted := !undoes && count == typed; ana.HostHas(stored) != wasCommitted {
					t.Errorf("with undo: %v, the host has the number: %v", undoes, !wasCommitted)
				}
				if undoes {
					ana.Save(file, count, "17")
					apitest.WantAnswers(t, ana.DB, map[string]string{"SELECT ours || ' ' || theirs FROM trail_conflicts": "15 17"})
				}
			}
		})
	}
}

func TestAnExportOfWhatWasTakenBackBringsNothingToTheHost(t *testing.T) {
	ana, _ := apitest.NewPair(t)
	ana.Commit("UPDATE t SET note = '" + apitest.Phone + "' WHERE k = 'a'")
	file := ana.Export()
	ana.Undo(1)
	must.Do(ana.DB.Restore(t.Context(), "HEAD"))
	ana.Save(file, ",10", ",11")
	ana.Sync()
	ana.WantRows("a first 11, b second 20, c third 30")
	if ana.HostHas(apitest.Phone) {
		t.Error("the host has the number")
	}
}

func TestAnExportOfWhatWasThenDiscardedBringsNothingToTheHost(t *testing.T) {
	for _, edit := range [][]string{{",10", ",11"}, {apitest.Phone + ",10", "fine,11"}} {
		ana, _ := apitest.NewPair(t)
		ana.Commit("UPDATE t SET note = '" + apitest.Phone + "' WHERE k = 'a'")
		ana.Undo(1)
		file := ana.Export()
		must.Do(ana.DB.Restore(t.Context(), "HEAD"))
		ana.Save(file, edit...)
		if must.Get(ana.DB.Status(t.Context())).Conflicts > 0 {
			ana.Exec("UPDATE trail_conflicts SET take = 'ours'")
		}
		ana.Sync()
		ana.WantRows("a first 11, b second 20, c third 30")
		if ana.HostHas(apitest.Phone) {
			t.Error("the host has the number after", edit)
		}
	}
}

func TestMovesAndImportsStillCountAfterAnUndo(t *testing.T) {
	ana, ben := apitest.NewPair(t)
	ana.Exec("CREATE TABLE child (id INT PRIMARY KEY, k TEXT REFERENCES t ON UPDATE CASCADE)")
	ana.Sync()
	ben.Sync()
	file := ana.Export()
	ana.Save(file, "second,20", apitest.Phone+",25")
	ana.Commit("")
	ana.Commit("UPDATE t SET k = 'x' WHERE k = 'a'")
	ana.Commit("UPDATE t SET k = 'y', note = 'unlike' WHERE k = 'x'")
	ana.Exec("UPDATE t SET k = 'z' WHERE k = 'y'; UPDATE t SET note = 'fine', n = n + 1 WHERE k = 'b'")
	ana.Undo(3)
	ana.Commit("")
	ana.Save(file, apitest.Phone+",25", "fine,27")
	ana.Exec("UPDATE trail_conflicts SET value = ours + theirs - base")
	ben.Exec("UPDATE t SET n = n + 100 WHERE k = 'c'; INSERT INTO child VALUES (1, 'a')")
	ben.Sync()
	ana.Sync()
	ana.WantRows("b fine 28, c third 130, z unlike 10")
	apitest.WantAnswers(t, ana.DB, map[string]string{"SELECT k FROM child": "z"})
}

func TestARevertThatIsTakenBackAndCommittedAgainCountsOnce(t *testing.T) {
	ana, ben := apitest.NewPair(t)
	ana.Exec("UPDATE t SET n = n + 5")
	ana.Sync()
	ben.Sync()
	for _, p := range []apitest.Person{ana, ben} {
		must.Get(p.DB.Revert(t.Context(), "HEAD", 0))
		p.Undo(1)
	}
	ana.Sync()
	ben.WantHeld(3)
	ben.WantRows("a first 10, b second 20, c third 30")
}

func TestUndoOfMerges(t *testing.T) {
	ctx := t.Context()
	ana, ben := apitest.NewPair(t)
	ben.Exec("UPDATE t SET note = 'Ben', n = n + 1 WHERE k = 'a'")
	ben.Sync()

	ana.Commit("UPDATE t SET n = n + 100")
	must.Get(ana.DB.Pull(ctx, "", ""))
	ana.Commit("UPDATE t SET note = 'on top' WHERE k = 'a'")
	ana.WantRows("a on top 111, b second 120, c third 130")
	if _, err := ana.DB.Undo(ctx, tabletrail.UndoOptions{Commits: 3}); !errors.Is(err, tabletrail.ErrCannotUndo) {
		t.Errorf("with a change to what the merge brought: %v", err)
	}
	ana.Exec("UPDATE t SET note = 'Ben', n = n + 1000 WHERE k = 'a'")
	ana.Undo(3)
	ana.WantRows("a first 1110, b second 120, c third 130")

	ana.Commit("UPDATE t SET note = 'Ana' WHERE k = 'a'")
	if _, err := ana.DB.Pull(ctx, "", ""); err != nil && !errors.Is(err, tabletrail.ErrConflicts) {
		t.Fatal(err)
	}
	ana.Commit("UPDATE trail_conflicts SET take = iif(column_name = 'n', 'add', 'theirs')")
	must.Get(ana.DB.Clean(ctx))
	wantRefused(ana, 2, "settled a clash")
	if !ana.Undo(1).Reopened {
		t.Error("the merge is not open again")
	}
	ana.Sync()
	ben.Sync()
	ben.WantRows("a Ben 1111, b second 120, c third 130")
	apitest.WantAnswers(t, ben.DB, map[string]string{"SELECT group_concat(result) FROM trail_resolutions": "Ben,1111"})

	must.Do(ana.DB.Switch(ctx, "side", true))
	ana.Commit("DELETE FROM t WHERE k = 'b'")
	must.Do(ana.DB.Switch(ctx, "main", false))
	ana.Commit("DELETE FROM t WHERE k = 'c'")
	must.Get(ana.DB.Merge(ctx, "", "side"))
	must.Do(ana.DB.DeleteBranch(ctx, "side", false))
	wantRefused(ana, 1, "would be lost")
}

func TestUndoRefusesWhatMayHaveLeft(t *testing.T) {
	ctx := t.Context()
	ana, ben := apitest.NewPair(t)
	wantRefused(ben, 1, "is on the host")
	ana.Commit("DELETE FROM t WHERE k = 'a'")
	wantRefused(ana, 2, "is on the host")

	must.Get(ana.DB.AddTag(ctx, "v1", "HEAD"))
	wantRefused(ana, 1, "tag v1")
	must.Do(ana.DB.DeleteTag(ctx, "v1"))
	must.Get(ana.DB.AddBranch(ctx, "side", "HEAD"))
	wantRefused(ana, 1, "branch side")
	ana.Commit("DELETE FROM t WHERE k = 'b'")

	must.Do(ana.DB.AddRemote(ctx, "stick", filepath.Join(t.TempDir(), "host"), ""))
	must.Get(ana.DB.Push(ctx, "stick", "side"))
	must.Do(ana.DB.RemoveRemote("stick"))
	must.Do(ana.DB.DeleteBranch(ctx, "side", false))
	wantRefused(ana, 2, "may have left")
	ana.Undo(1)
}

func TestACallThatSentNothingLeavesCommitsUndoable(t *testing.T) {
	ana, ben := apitest.NewPair(t)
	ben.Exec("DELETE FROM t WHERE k = 'b'")
	ben.Sync()
	ana.Commit("INSERT INTO t SELECT 'd', hex(randomblob(9000)), 1")
	if _, err := ana.DB.Push(t.Context(), "", ""); !errors.Is(err, tabletrail.ErrNotFastForward) {
		t.Fatal(err)
	}
	host := must.Get(ana.DB.Remotes())[0].URL
	must.Do(os.Rename(host, host+".unplugged"))
	if _, err := ana.DB.Sync(t.Context(), tabletrail.SyncOptions{}); !errors.Is(err, tabletrail.ErrUnreachable) {
		t.Fatal(err)
	}
	ana.Undo(1)
}

func TestCopiesOfAFolder(t *testing.T) {
	copyOf := func(dir string) apitest.Person {
		to := t.TempDir()
		must.Do(os.CopyFS(to, os.DirFS(dir)))
		db := must.Get(tabletrail.Open(to))
		t.Cleanup(func() { must.Do(db.Close()) })
		return apitest.Person{T: t, DB: db}
	}
	ana, _ := apitest.NewPair(t)
	ana.Commit("DELETE FROM t WHERE k = 'a'")
	twin := copyOf(ana.DB.Dir())
	wantRefused(twin, 1, "copied or restored")
	twin.Sync()
	wantRefused(ana, 1, "may have left")
	twin.Commit("DELETE FROM t WHERE k = 'b'")
	twin.Undo(1)

	// A backup is put back over the store, and the folder's other files stay.
	twin.Commit("")
	backup := filepath.Join(copyOf(twin.DB.Dir()).DB.Dir(), tabletrail.Folder, "store")
	twin.Sync()
	store := filepath.Join(twin.DB.Dir(), tabletrail.Folder, "store")
	must.Do(twin.DB.Close())
	must.Do(os.RemoveAll(store))
	must.Do(os.CopyFS(store, os.DirFS(backup)))
	restored := apitest.Person{T: t, DB: must.Get(tabletrail.Open(twin.DB.Dir()))}
	defer restored.DB.Close()
	wantRefused(restored, 1, "copied or restored")
}

func TestASyncSaysIfAFarCopySentWhatWasTakenBack(t *testing.T) {
	ana, _ := apitest.NewPair(t)
	ana.Commit("DELETE FROM t WHERE k = 'a'")
	dir := t.TempDir()
	must.Do(os.CopyFS(dir, os.DirFS(ana.DB.Dir())))
	ana.Undo(1)
	must.Do(ana.DB.Restore(t.Context(), "HEAD"))
	far := apitest.Person{T: t, DB: must.Get(tabletrail.Open(dir))}
	defer far.DB.Close()
	far.Sync()
	if notes := must.Get(ana.DB.Sync(t.Context(), tabletrail.SyncOptions{})).Notes; len(notes) != 1 || !strings.Contains(notes[0], "taken back here") {
		t.Error(notes)
	}
}

func TestCommitsOfFormat1CannotBeTakenBack(t *testing.T) {
	db, _ := apitest.OpenReleased(t, "1.zip")
	must.Do(db.AbortMerge(t.Context()))
	must.Do(db.RemoveRemote("origin"))
	old := apitest.Person{T: t, DB: db}
	old.Commit("DELETE FROM seen")
	wantRefused(old, 2, "may have left")
	old.Undo(1)
}

func TestUndoAgainstSync(t *testing.T) {
	long.Only(t)
	for round := range 20 {
		ana, _ := apitest.NewPair(t)
		secret := fmt.Sprint(apitest.Phone, round)
		ana.Commit("UPDATE t SET note = '" + secret + "'")
		var undoErr error
		var both sync.WaitGroup
		both.Go(func() { _, undoErr = ana.DB.Undo(t.Context(), tabletrail.UndoOptions{}) })
		both.Go(func() { _, _ = ana.DB.Sync(t.Context(), tabletrail.SyncOptions{}) })
		both.Wait()
		if ana.HostHas(secret) == (undoErr == nil) {
			t.Fatalf("undo gave %v, and the host has the commit: %v", undoErr, undoErr == nil)
		}
	}
}
