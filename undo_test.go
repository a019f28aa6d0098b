package tabletrail_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tabletrail"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/pack"
)

const (
	phone  = "+44 7700 900123"
	people = `CREATE TABLE t (k TEXT PRIMARY KEY, note TEXT, n COUNTER);
		INSERT INTO t VALUES ('a', 'first', 10), ('b', 'second', 20), ('c', 'third', 30)`
	allRows = "SELECT group_concat(k || ' ' || ifnull(note, '-') || ' ' || n, ', ') FROM t"
)

// A person does things on one laptop, and stops the test at any error.
type person struct {
	*testing.T
	db *tabletrail.DB
}

func newPair(t *testing.T) (ana, ben person) {
	team := newTeam(t, 2, people)
	return person{t, team[0]}, person{t, team[1]}
}

func (p person) exec(script string) { must(p.db.Exec(p.Context(), script)) }

func (p person) commit(script string) {
	if script != "" {
		p.exec(script)
	}
	must(p.db.Commit(p.Context(), "Work"))
}

func (p person) undo(n int) tabletrail.UndoResult {
	return must(p.db.Undo(p.Context(), tabletrail.UndoOptions{Commits: n}))
}

func (p person) sync() {
	p.Helper()
	report := must(p.db.Sync(p.Context(), tabletrail.SyncOptions{Message: "Work"}))
	if report.Outcome == tabletrail.InReview || report.Behind != nil {
		p.Fatalf("%+v", report)
	}
}

// wantHeld syncs, and demands that some rows wait for review.
func (p person) wantHeld(rows int) {
	p.Helper()
	report := must(p.db.Sync(p.Context(), tabletrail.SyncOptions{Message: "Work"}))
	if report.HeldRows != rows {
		p.Fatalf("%d rows should be held: %+v", rows, report)
	}
}

func (p person) export() string {
	path := filepath.Join(p.TempDir(), "t.csv")
	must(p.db.Export(p.Context(), "t", path, tabletrail.ExportOptions{Verbatim: true}))
	return path
}

// save edits a file, and imports it as the export that it is.
func (p person) save(path string, oldAndNew ...string) {
	text := strings.NewReplacer(oldAndNew...).Replace(string(must(os.ReadFile(path))))
	check(os.WriteFile(path, []byte(text), 0o600))
	o := tabletrail.ImportOptions{Mode: tabletrail.Update}
	_, err := p.db.Import(p.Context(), "t", path, o)
	for range 2 {
		question, asked := errors.AsType[*tabletrail.Question](err)
		if !asked {
			break
		}
		own := slices.IndexFunc(question.Choices, func(c tabletrail.Choice) bool { return strings.HasPrefix(c.Answer.Base, "export:") })
		o.Answer(question.Choices[max(own, 0)].Answer)
		_, err = p.db.Import(p.Context(), "t", path, o)
	}
	check(err)
}

func (p person) wantRows(want string) {
	p.Helper()
	wantAnswers(p.T, p.db, map[string]string{allRows: want})
}

// wantRefused expects an undo to fail for a reason, and to change nothing.
func (p person) wantRefused(n int, why string) {
	p.Helper()
	before := must(p.db.State())
	_, err := p.db.Undo(p.Context(), tabletrail.UndoOptions{Commits: n})
	if !errors.Is(err, tabletrail.ErrCannotUndo) || !strings.Contains(err.Error(), why) {
		p.Errorf("undo %d gave %v, want %q", n, err, why)
	}
	if must(p.db.State()).Version() != before.Version() || len(must(before.Undoable(n))) >= n {
		p.Error("it changed something, or was offered")
	}
}

// hostHas looks for some text in every pack on the host, whether or not the log names it.
func (p person) hostHas(text string) bool {
	host := must(p.db.Remotes())[0].URL
	var packs [][]byte
	for _, record := range must(format.DecodeManifest(must(os.ReadFile(filepath.Join(host, "manifest"))))).Tail {
		packs = append(packs, record.Inline)
	}
	for _, path := range must(filepath.Glob(filepath.Join(host, "packs", "*"))) {
		packs = append(packs, must(os.ReadFile(path)))
	}
	for _, data := range packs {
		if len(data) == 0 {
			continue
		}
		for _, c := range must(pack.Decode(data, pack.Max, "a pack")) {
			if bytes.Contains(c.Data, []byte(text)) {
				return true
			}
		}
	}
	return false
}

func TestWhatIsTakenBackAndCorrectedNeverReachesTheHost(t *testing.T) {
	setPhone := "UPDATE t SET note = '" + phone + "' WHERE k = 'a'"
	for name, story := range map[string]struct {
		mistake, correction func(person)
		commits             int
	}{
		"a cell": {
			func(p person) { p.commit(setPhone) },
			func(p person) { p.exec("UPDATE t SET note = 'fine' WHERE k = 'a'") }, 1},
		"a cell that a later commit corrected": {
			func(p person) { p.commit(setPhone); p.commit("UPDATE t SET note = 'fine' WHERE k = 'a'") },
			func(person) {}, 2},
		"a commit that was reverted": {
			func(p person) { p.commit(setPhone); must(p.db.Revert(p.Context(), "HEAD", 0)) },
			func(p person) { p.exec("DELETE FROM t WHERE k = 'c'") }, 2},
		"the key of a new row": {
			func(p person) { p.commit("INSERT INTO t VALUES ('" + phone + "', 'new', 1)") },
			func(p person) { p.exec("UPDATE t SET k = 'd' WHERE note = 'new'") }, 1},
		"the new key of a row that is then deleted": {
			func(p person) { p.commit("UPDATE t SET k = '" + phone + "' WHERE k = 'a'") },
			func(p person) { p.exec("DELETE FROM t WHERE note = 'first'") }, 1},
		"a cell of a file": {
			func(p person) { p.save(p.export(), "first,10", phone+",15"); p.commit("") },
			func(p person) { p.exec("UPDATE t SET note = 'fine' WHERE k = 'a'") }, 1},
		"a row of a file": {
			func(p person) { p.save(p.export(), "third,30", "third,35\n"+phone+",new,1"); p.commit("") },
			func(p person) { p.exec("DELETE FROM t WHERE note = 'new'") }, 1},
		"a column of a file": {
			func(p person) { p.save(p.export(), "first,10", phone+",15"); p.commit("") },
			func(p person) { p.exec("ALTER TABLE t DROP COLUMN note") }, 1},
		"a cell that a file corrected": {
			func(p person) { p.commit(setPhone); p.save(p.export(), phone+",10", "fine,11"); p.commit("") },
			func(person) {}, 2},
		"a commit before a pull": {
			func(p person) { p.commit(setPhone); must(p.db.Pull(p.Context(), "", "")) },
			func(p person) { p.exec("UPDATE t SET note = 'fine' WHERE k = 'a'") }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			for _, undoes := range []bool{false, true} {
				ana, ben := newPair(t)
				ben.exec("UPDATE t SET n = n + 1 WHERE k = 'b'")
				ben.sync()
				story.mistake(ana)
				if undoes {
					ana.undo(story.commits)
				}
				story.correction(ana)
				ana.sync()
				ben.sync()
				if ana.hostHas(phone) == undoes {
					t.Errorf("with undo: %v, the host has the number: %[1]v", undoes)
				}
				wantAnswers(t, ben.db, map[string]string{"SELECT n FROM t WHERE k = 'b'": "21"})
				if v := must(ben.db.VerifyRemote(t.Context(), "", false)); len(v.Damage) > 0 {
					t.Error(v.Damage)
				}
			}
		})
	}
}

// clash imports a file that puts a text in the cell which Ben has changed since, and leaves that merge open.
func clash(ana, ben person, text string) {
	file := ana.export()
	ben.exec("UPDATE t SET note = 'Ben' WHERE k = 'a'")
	ben.sync()
	ana.sync()
	ana.save(file, "first", text)
}

func TestAReopenedMergeBringsNothingDiscardedToTheHost(t *testing.T) {
	const correction = "UPDATE t SET note = 'fine' WHERE k = 'a'"
	pullThenType := func(ana, ben person) {
		ben.exec("UPDATE t SET note = 'Ben' WHERE k = 'a'")
		ben.sync()
		ana.commit("UPDATE t SET note = 'Ana' WHERE k = 'a'")
		_, _ = ana.db.Pull(ana.Context(), "", "")
		ana.commit("UPDATE trail_conflicts SET value = '" + phone + "'")
	}
	for name, story := range map[string]struct {
		mistake    func(ana, ben person)
		correction string
	}{
		"a file's value that won": {func(ana, ben person) {
			clash(ana, ben, phone)
			ana.commit("UPDATE trail_conflicts SET take = 'theirs'")
		}, correction},
		"a value typed over a file's": {func(ana, ben person) {
			clash(ana, ben, "Ana")
			ana.commit("UPDATE trail_conflicts SET value = '" + phone + "'")
		}, correction},
		"a file's row that came back": {func(ana, ben person) {
			file := ana.export()
			ana.commit("DELETE FROM t WHERE k = 'a'")
			ana.save(file, "first", phone)
			ana.commit("UPDATE trail_conflicts SET take = 'theirs'")
		}, correction},
		"a value typed in a pull":                  {pullThenType, correction},
		"a value typed in a row that then goes":    {pullThenType, "DELETE FROM t WHERE k = 'a'"},
		"a value typed in a column that then goes": {pullThenType, "ALTER TABLE t DROP COLUMN note"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, undoes := range []bool{false, true} {
				ana, ben := newPair(t)
				story.mistake(ana, ben)
				if undoes {
					ana.undo(1)
				}
				ana.exec(story.correction)
				ana.sync()
				ben.sync()
				if ana.hostHas(phone) == undoes {
					t.Errorf("with undo: %v, the host has the number: %[1]v", undoes)
				}
				wantAnswers(t, ben.db, map[string]string{"SELECT count(*) FROM trail_resolutions": "1"})
			}
		})
	}
}

func TestAFileValueThatLostNeverReachesTheHost(t *testing.T) {
	for _, undoes := range []bool{false, true} {
		ana, ben := newPair(t)
		clash(ana, ben, phone)
		ana.commit("UPDATE trail_conflicts SET take = 'ours'")
		if undoes {
			ana.undo(1)
		}
		ana.exec("UPDATE t SET note = 'fine' WHERE k = 'a'")
		ana.sync()
		ben.sync()
		if ana.hostHas(phone) {
			t.Errorf("with undo: %v, the host has the number", undoes)
		}
		wantAnswers(t, ben.db, map[string]string{"SELECT count(*) FROM trail_resolutions": "1", "SELECT note FROM t WHERE k = 'a'": "fine"})
	}
}

func TestACountThatWasTakenBackStaysOffTheHostAndIsNotCountedAgain(t *testing.T) {
	const number = 447700900123
	typed := fmt.Sprint(number)
	stored := string(value.AppendCell(nil, value.Int(number)))
	for name, story := range map[string]struct {
		// mistake leaves the number in one commit, and returns the file and what it now has for that count.
		mistake    func(person) (file, count string)
		correction string
	}{
		"in a file": {func(p person) (string, string) {
			file := p.export()
			p.save(file, "first,10", "first,"+typed)
			return file, typed
		}, "UPDATE t SET n = 15 WHERE k = 'a'"},
		"in the export that a file began as": {func(p person) (string, string) {
			p.exec("UPDATE t SET n = " + typed + " WHERE k = 'a'")
			file := p.export()
			p.save(file, typed, fmt.Sprint(number+5))
			return file, fmt.Sprint(number + 5)
		}, "UPDATE t SET n = 15 WHERE k = 'a'"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, undoes := range []bool{false, true} {
				ana, _ := newPair(t)
				file, count := story.mistake(ana)
				ana.commit("")
				if undoes {
					ana.undo(1)
				}
				ana.exec(story.correction)
				ana.sync()
				// Without an undo a commit has the file's count, but none ever has what the file began as.
				if wasCommitted := !undoes && count == typed; ana.hostHas(stored) != wasCommitted {
					t.Errorf("with undo: %v, the host has the number: %v", undoes, !wasCommitted)
				}
				if undoes {
					ana.save(file, count, "17")
					wantAnswers(t, ana.db, map[string]string{"SELECT ours || ' ' || theirs FROM trail_conflicts": "15 17"})
				}
			}
		})
	}
}

func TestAnExportOfWhatWasTakenBackBringsNothingToTheHost(t *testing.T) {
	ana, _ := newPair(t)
	ana.commit("UPDATE t SET note = '" + phone + "' WHERE k = 'a'")
	file := ana.export()
	ana.undo(1)
	check(ana.db.Restore(t.Context(), "HEAD"))
	ana.save(file, ",10", ",11")
	ana.sync()
	ana.wantRows("a first 11, b second 20, c third 30")
	if ana.hostHas(phone) {
		t.Error("the host has the number")
	}
}

func TestAnExportOfWhatWasThenDiscardedBringsNothingToTheHost(t *testing.T) {
	for _, edit := range [][]string{{",10", ",11"}, {phone + ",10", "fine,11"}} {
		ana, _ := newPair(t)
		ana.commit("UPDATE t SET note = '" + phone + "' WHERE k = 'a'")
		ana.undo(1)
		file := ana.export()
		check(ana.db.Restore(t.Context(), "HEAD"))
		ana.save(file, edit...)
		if must(ana.db.Status(t.Context())).Conflicts > 0 {
			ana.exec("UPDATE trail_conflicts SET take = 'ours'")
		}
		ana.sync()
		ana.wantRows("a first 11, b second 20, c third 30")
		if ana.hostHas(phone) {
			t.Error("the host has the number after", edit)
		}
	}
}

func TestMovesAndImportsStillCountAfterAnUndo(t *testing.T) {
	ana, ben := newPair(t)
	ana.exec("CREATE TABLE child (id INT PRIMARY KEY, k TEXT REFERENCES t ON UPDATE CASCADE)")
	ana.sync()
	ben.sync()
	file := ana.export()
	ana.save(file, "second,20", phone+",25")
	ana.commit("")
	ana.commit("UPDATE t SET k = 'x' WHERE k = 'a'")
	ana.commit("UPDATE t SET k = 'y', note = 'unlike' WHERE k = 'x'")
	ana.exec("UPDATE t SET k = 'z' WHERE k = 'y'; UPDATE t SET note = 'fine', n = n + 1 WHERE k = 'b'")
	ana.undo(3)
	ana.commit("")
	ana.save(file, phone+",25", "fine,27")
	ana.exec("UPDATE trail_conflicts SET value = ours + theirs - base")
	ben.exec("UPDATE t SET n = n + 100 WHERE k = 'c'; INSERT INTO child VALUES (1, 'a')")
	ben.sync()
	ana.sync()
	ana.wantRows("b fine 28, c third 130, z unlike 10")
	wantAnswers(t, ana.db, map[string]string{"SELECT k FROM child": "z"})
}

func TestARevertThatIsTakenBackAndCommittedAgainCountsOnce(t *testing.T) {
	ana, ben := newPair(t)
	ana.exec("UPDATE t SET n = n + 5")
	ana.sync()
	ben.sync()
	for _, p := range []person{ana, ben} {
		must(p.db.Revert(t.Context(), "HEAD", 0))
		p.undo(1)
	}
	ana.sync()
	ben.wantHeld(3)
	ben.wantRows("a first 10, b second 20, c third 30")
}

func TestUndoOfMerges(t *testing.T) {
	ctx := t.Context()
	ana, ben := newPair(t)
	ben.exec("UPDATE t SET note = 'Ben', n = n + 1 WHERE k = 'a'")
	ben.sync()

	ana.commit("UPDATE t SET n = n + 100")
	must(ana.db.Pull(ctx, "", ""))
	ana.commit("UPDATE t SET note = 'on top' WHERE k = 'a'")
	ana.wantRows("a on top 111, b second 120, c third 130")
	if _, err := ana.db.Undo(ctx, tabletrail.UndoOptions{Commits: 3}); !errors.Is(err, tabletrail.ErrCannotUndo) {
		t.Errorf("with a change to what the merge brought: %v", err)
	}
	ana.exec("UPDATE t SET note = 'Ben', n = n + 1000 WHERE k = 'a'")
	ana.undo(3)
	ana.wantRows("a first 1110, b second 120, c third 130")

	ana.commit("UPDATE t SET note = 'Ana' WHERE k = 'a'")
	if _, err := ana.db.Pull(ctx, "", ""); err != nil && !errors.Is(err, tabletrail.ErrConflicts) {
		t.Fatal(err)
	}
	ana.commit("UPDATE trail_conflicts SET take = iif(column_name = 'n', 'add', 'theirs')")
	must(ana.db.Clean(ctx))
	ana.wantRefused(2, "settled a clash")
	if !ana.undo(1).Reopened {
		t.Error("the merge is not open again")
	}
	ana.sync()
	ben.sync()
	ben.wantRows("a Ben 1111, b second 120, c third 130")
	wantAnswers(t, ben.db, map[string]string{"SELECT group_concat(result) FROM trail_resolutions": "Ben,1111"})

	check(ana.db.Switch(ctx, "side", true))
	ana.commit("DELETE FROM t WHERE k = 'b'")
	check(ana.db.Switch(ctx, "main", false))
	ana.commit("DELETE FROM t WHERE k = 'c'")
	must(ana.db.Merge(ctx, "", "side"))
	check(ana.db.DeleteBranch(ctx, "side", false))
	ana.wantRefused(1, "would be lost")
}

func TestUndoRefusesWhatMayHaveLeft(t *testing.T) {
	ctx := t.Context()
	ana, ben := newPair(t)
	ben.wantRefused(1, "is on the host")
	ana.commit("DELETE FROM t WHERE k = 'a'")
	ana.wantRefused(2, "is on the host")

	must(ana.db.AddTag(ctx, "v1", "HEAD"))
	ana.wantRefused(1, "tag v1")
	check(ana.db.DeleteTag(ctx, "v1"))
	must(ana.db.AddBranch(ctx, "side", "HEAD"))
	ana.wantRefused(1, "branch side")
	ana.commit("DELETE FROM t WHERE k = 'b'")

	check(ana.db.AddRemote(ctx, "stick", filepath.Join(t.TempDir(), "host"), ""))
	must(ana.db.Push(ctx, "stick", "side"))
	check(ana.db.RemoveRemote("stick"))
	check(ana.db.DeleteBranch(ctx, "side", false))
	ana.wantRefused(2, "may have left")
	ana.undo(1)
}

func TestACallThatSentNothingLeavesCommitsUndoable(t *testing.T) {
	ana, ben := newPair(t)
	ben.exec("DELETE FROM t WHERE k = 'b'")
	ben.sync()
	ana.commit("INSERT INTO t SELECT 'd', hex(randomblob(9000)), 1")
	if _, err := ana.db.Push(t.Context(), "", ""); !errors.Is(err, tabletrail.ErrNotFastForward) {
		t.Fatal(err)
	}
	host := must(ana.db.Remotes())[0].URL
	check(os.Rename(host, host+".unplugged"))
	if _, err := ana.db.Sync(t.Context(), tabletrail.SyncOptions{}); !errors.Is(err, tabletrail.ErrUnreachable) {
		t.Fatal(err)
	}
	ana.undo(1)
}

func TestCopiesOfAFolder(t *testing.T) {
	copyOf := func(dir string) person {
		to := t.TempDir()
		check(os.CopyFS(to, os.DirFS(dir)))
		db := must(tabletrail.Open(to))
		t.Cleanup(func() { check(db.Close()) })
		return person{t, db}
	}
	ana, _ := newPair(t)
	ana.commit("DELETE FROM t WHERE k = 'a'")
	twin := copyOf(ana.db.Dir())
	twin.wantRefused(1, "copied or restored")
	twin.sync()
	ana.wantRefused(1, "may have left")
	twin.commit("DELETE FROM t WHERE k = 'b'")
	twin.undo(1)

	// A backup is put back over the store, and the folder's other files stay.
	twin.commit("")
	backup := filepath.Join(copyOf(twin.db.Dir()).db.Dir(), tabletrail.Folder, "store")
	twin.sync()
	store := filepath.Join(twin.db.Dir(), tabletrail.Folder, "store")
	check(twin.db.Close())
	check(os.RemoveAll(store))
	check(os.CopyFS(store, os.DirFS(backup)))
	restored := person{t, must(tabletrail.Open(twin.db.Dir()))}
	defer restored.db.Close()
	restored.wantRefused(1, "copied or restored")
}

func TestASyncSaysIfAFarCopySentWhatWasTakenBack(t *testing.T) {
	ana, _ := newPair(t)
	ana.commit("DELETE FROM t WHERE k = 'a'")
	dir := t.TempDir()
	check(os.CopyFS(dir, os.DirFS(ana.db.Dir())))
	ana.undo(1)
	check(ana.db.Restore(t.Context(), "HEAD"))
	far := person{t, must(tabletrail.Open(dir))}
	defer far.db.Close()
	far.sync()
	if notes := must(ana.db.Sync(t.Context(), tabletrail.SyncOptions{})).Notes; len(notes) != 1 || !strings.Contains(notes[0], "taken back here") {
		t.Error(notes)
	}
}

func TestCommitsOfFormat1CannotBeTakenBack(t *testing.T) {
	db, _ := openReleased(t, "1.zip")
	check(db.AbortMerge(t.Context()))
	check(db.RemoveRemote("origin"))
	old := person{t, db}
	old.commit("DELETE FROM seen")
	old.wantRefused(2, "may have left")
	old.undo(1)
}

func TestUndoAgainstSync(t *testing.T) {
	for round := range 20 {
		ana, _ := newPair(t)
		secret := fmt.Sprint(phone, round)
		ana.commit("UPDATE t SET note = '" + secret + "'")
		var undoErr error
		var both sync.WaitGroup
		both.Go(func() { _, undoErr = ana.db.Undo(t.Context(), tabletrail.UndoOptions{}) })
		both.Go(func() { _, _ = ana.db.Sync(t.Context(), tabletrail.SyncOptions{}) })
		both.Wait()
		if ana.hostHas(secret) == (undoErr == nil) {
			t.Fatalf("undo gave %v, and the host has the commit: %v", undoErr, undoErr == nil)
		}
	}
}
