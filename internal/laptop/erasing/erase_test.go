package erasing_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

const alone, withDev = "carla@example.org", "carla@example.org,dev@example.org"

// withPast has Ana give the first two rows phones and photos, and the first row another phone later.
func (o *office) withPast() *office {
	o.write(o.ana, 1, "old")
	o.write(o.ana, 2, "neighbour")
	o.attach(o.ana, 1, "large face")
	o.attach(o.ana, 2, "weir")
	o.ana.Lands("")
	o.write(o.ana, 1, "new")
	o.ana.Lands("")
	o.Carla.Lands("")
	return o
}

func (o *office) status() tabletrail.Erasures { return must.Get(o.Carla.DB.Erasures(o.Context())) }

func TestARowsWholePastGoesAndItsHashesStand(t *testing.T) {
	o := newOffice(t, alone).withPast()
	o.wantShown(o.Carla, "old", "large face")
	o.Carla.Lands("UPDATE owners SET id = 17 WHERE id = 1; ALTER TABLE owners RENAME COLUMN phone TO tel; ALTER TABLE owners RENAME COLUMN tel TO phone")
	before, _, err := must.Get(o.Carla.DB.State()).Show(t.Context(), "main")
	must.Do(err)
	if p := o.plan(o.Carla, tabletrail.EraseOptions{}, "17"); fmt.Sprint(p.Values, p.Files, p.Plain, p.Open) != "2 [large face.jpg] [farm id] false" {
		t.Errorf("%+v", p)
	}
	id := o.erase(17)
	o.wantHidden(o.Carla, "old", "new", "large face")
	o.wantIn("old", o.Host, o.ana.DB.Dir())
	if s := o.status(); len(s.Laptops) != 1 || fmt.Sprint(s.Laptops[0].Email, s.Laptops[0].Requests) != "ana@example.org["+id+"]" || len(s.Hosts[0].Left) == 0 {
		t.Errorf("%+v", s)
	}
	o.clean(o.Carla, "")
	wantSound(o.ana, "origin") // she has not heard
	o.ana.Lands("")
	for _, text := range []string{"old", "new", "large face"} {
		o.wantGone(text, o.Host, o.Carla.DB.Dir(), o.ana.DB.Dir())
	}
	clone := o.readersClone(o.Host)
	o.wantShown(clone, "neighbour", "weir")
	clone.WantAnswer("SELECT count(phone) || ' ' || count(reveal(phone)) FROM owners WHERE id = 17", "1 0")
	_, _, err = must.Get(clone.DB.State()).Show(t.Context(), before.Hash.String())
	must.Do(err)
	wantSound(clone, "origin")
	clone.WantNoWarningsAtAll()
	if s := o.status(); !s.IsDone() {
		t.Errorf("%+v", s)
	}
}

func TestNothingBringsItBack(t *testing.T) {
	o := newOffice(t, alone).withPast()
	o.erase(1)
	_, err := o.Carla.DB.Attach(t.Context(), "again.jpg", bytes.NewReader(photoOf("large face")))
	apitest.WantError(t, err, "has been erased")
	o.Carla.Exec("DELETE FROM trail_rules WHERE name LIKE 'erased/%'")
	_, err = o.Carla.DB.Commit(t.Context(), "Undo that")
	apitest.WantError(t, err, "list of erasures")
	must.Get(tabletrail.Repair(t.Context(), o.Carla.DB.Dir(), tabletrail.RepairOptions{}))
	o.wantHidden(o.Carla, "new")
	o.wantGone("new", o.Carla.DB.Dir())
}

func TestAnErasedCellIsNullInASheetAndAnOldSheetIsAskedAbout(t *testing.T) {
	o := newOffice(t, alone).withPast()
	export := func() string {
		path := filepath.Join(t.TempDir(), "owners.jsonl")
		must.Get(o.Carla.DB.Export(t.Context(), "owners", path, tabletrail.ExportOptions{Reveal: true}))
		return path
	}
	before := export()
	o.erase(1)
	after := export()
	if text := string(must.Get(os.ReadFile(after))); !strings.Contains(text, `"farm":"Low","phone":null`) {
		t.Errorf("the export has %s", text)
	}
	must.Get(o.Carla.DB.Import(t.Context(), "owners", after, tabletrail.ImportOptions{Mode: tabletrail.Update}))
	_, err := o.Carla.DB.Import(t.Context(), "owners", before, tabletrail.ImportOptions{Mode: tabletrail.Update})
	apitest.WantError(t, err, "some have been erased")
	must.Get(o.Carla.DB.Import(t.Context(), "owners", before, tabletrail.ImportOptions{Mode: tabletrail.Update, Private: "keep"}))
	const phone = "SELECT ifnull(phone, 'none') FROM owners WHERE id = 1"
	o.Carla.WantAnswer(phone, o.secrets["new"].cell)

	o.Carla.Lands("UPDATE owners SET phone = trim(reveal(phone))")
	o.Carla.WantAnswer(phone, "none")
}

func TestNoWriteOrSheetTakesAHiddenValueForNull(t *testing.T) {
	o := newOffice(t, withDev).withPast()
	o.Carla.Lands("ALTER TABLE owners ADD COLUMN tel PRIVATE(office, TEXT)")
	sheet := filepath.Join(t.TempDir(), "owners.jsonl")
	must.Get(o.Carla.DB.Export(t.Context(), "owners", sheet, tabletrail.ExportOptions{Reveal: true}))
	id := o.erase(1)
	const refusal = "hidden by a request to erase it"
	for _, statement := range []string{
		"UPDATE owners SET phone = trim(reveal(phone))", "UPDATE owners SET tel = phone", "DELETE FROM owners WHERE reveal(phone) IS NULL",
	} {
		_, err := o.Carla.DB.Exec(t.Context(), statement)
		apitest.WantError(t, err, refusal)
	}
	_, err := o.Carla.DB.Export(t.Context(), "owners", filepath.Join(t.TempDir(), "later.jsonl"), tabletrail.ExportOptions{Reveal: true})
	apitest.WantError(t, err, refusal)
	_, err = o.Carla.DB.Import(t.Context(), "owners", sheet, tabletrail.ImportOptions{Mode: tabletrail.Update})
	apitest.WantError(t, err, "some have been erased")
	o.Carla.Lands("UPDATE owners SET tel = reveal(phone) WHERE id <> 1")
	must.Get(o.Carla.DB.CancelErasure(t.Context(), id))
	o.Carla.WantAnswer("SELECT group_concat(reveal(phone)) || ' ' || group_concat(reveal(tel)) FROM owners", "new,neighbour neighbour")

	id = o.erase(1)
	o.Carla.Lands("UPDATE owners SET phone = NULL WHERE id = 1")
	must.Get(o.Carla.DB.CancelErasure(t.Context(), id))
	o.Carla.WantAnswer("SELECT phone IS NULL FROM owners WHERE id = 1", "1")
}

func TestACancellationThatComesTooLateLeavesTheRequestItsRow(t *testing.T) {
	o := newOffice(t, withDev).withPast()
	dev := o.Member(devName)
	o.Carla.Lands("")
	id := o.erase(1)
	dev.Lands("")
	must.Do(os.Rename(o.Host, o.Host+"-away"))
	must.Get(o.Carla.DB.CancelErasure(t.Context(), id))
	must.Do(os.Rename(o.Host+"-away", o.Host))
	must.Get(dev.DB.ConfirmErasure(t.Context(), id))
	o.Carla.Send("")
	o.write(o.ana, 1, "later")
	o.ana.Lands("")
	if q := o.status().Requests[0]; !q.Final || q.Row != "id = 1" || q.Later != 1 {
		t.Errorf("%+v", q)
	}
}

func TestAFormerHomeThatIsOutOfReachIsNotCalledClean(t *testing.T) {
	o := newOffice(t, alone).withPast()
	must.Get(o.Carla.DB.SetStandby(t.Context(), filepath.Join(t.TempDir(), "standby"), tabletrail.StandbyOptions{}))
	must.Do(os.Rename(o.Host, o.Host+"-away"))
	must.Do(o.Carla.DB.SetHome(t.Context(), "standby", tabletrail.HomeOptions{Force: true}))
	o.erase(1)
	o.wantIn("new", o.Host+"-away")
	if former := o.status().Hosts[0]; former.Name != "former" || len(former.Left) == 0 {
		t.Errorf("%+v", former)
	}
}

func TestAServersEditOfAnotherAnswerBringsNoErasedValueBack(t *testing.T) {
	o := newOffice(t, alone)
	path := filepath.Join(t.TempDir(), "form.csv")
	download := func(rows string, options tabletrail.ImportOptions) {
		must.Do(os.WriteFile(path, []byte("KEY,farm,phone,Edits\n"+rows), 0o600))
		options.Source = "form"
		must.Get(o.Carla.DB.Import(t.Context(), "visits", path, options))
		o.Carla.Lands("")
	}
	download("a,Low,one,0\nb,High,two,0\n", tabletrail.ImportOptions{Key: []string{"KEY"}, Types: map[string]string{"phone": "PRIVATE(office)"}})
	plan := must.Get(o.Carla.DB.PlanErasure(t.Context(), tabletrail.EraseOptions{Table: "visits", Key: []string{"a"}}))
	must.Get(o.Carla.DB.Erase(t.Context(), plan, "Asked for"))
	download("a,Low,one,0\nb,High,two,0\nc,Ford,three,0\n", tabletrail.ImportOptions{Private: "keep"})
	download("a,Lower,one,1\nb,High,twice,1\nc,Ford,three,0\n", tabletrail.ImportOptions{})
	o.Carla.WantAnswer("SELECT group_concat(farm || ' ' || ifnull(reveal(phone), 'none')) FROM visits", "Lower none,High twice,Ford three")
}

func TestOnlyACuratorErases(t *testing.T) {
	o := newOffice(t, alone).withPast()
	if _, err := o.ana.DB.PlanErasure(t.Context(), tabletrail.EraseOptions{Table: "owners", Key: []string{"1"}}); !errors.Is(err, tabletrail.ErrNotCurator) {
		t.Errorf("a member's plan: %v", err)
	}
	if _, err := o.ana.DB.Erase(t.Context(), o.plan(o.Carla, tabletrail.EraseOptions{}, "1"), "Mine"); !errors.Is(err, tabletrail.ErrNotCurator) {
		t.Errorf("a member's request: %v", err)
	}
	if _, err := o.Carla.DB.PlanErasure(t.Context(), tabletrail.EraseOptions{Table: "owners", Key: []string{"9"}}); !errors.Is(err, tabletrail.ErrNoRow) {
		t.Errorf("a row that never was: %v", err)
	}
}

func TestTheSecondCuratorConfirmsBeforeAnythingIsDestroyed(t *testing.T) {
	o := newOffice(t, withDev).withPast()
	dev := o.Member(devName)
	o.Carla.Lands("")
	id := o.erase(1)
	o.wantHidden(o.Carla, "new", "large face")
	_, err := o.Carla.DB.ConfirmErasure(t.Context(), id)
	apitest.WantError(t, err, "another curator must confirm")
	o.ana.Lands("")
	o.clean(o.Carla, "")
	o.wantIn("new", o.Host, o.Carla.DB.Dir(), o.ana.DB.Dir())
	if notes := fmt.Sprint(dev.Send("").Notes); !strings.Contains(notes, "confirm or cancel the request "+id) {
		t.Errorf("Dev hears %s", notes)
	}
	must.Get(dev.DB.CancelErasure(t.Context(), id))
	o.Carla.Lands("")
	o.wantShown(o.Carla, "old", "new", "large face")

	id = o.erase(1)
	dev.Lands("")
	if done := must.Get(dev.DB.ConfirmErasure(t.Context(), id)); !done.Destroyed {
		t.Errorf("%+v", done)
	}
	o.Carla.Lands("")
	o.wantGone("new", dev.DB.Dir(), o.Carla.DB.Dir())
	_, err = o.Carla.DB.CancelErasure(t.Context(), id)
	apitest.WantError(t, err, "is final already")
}

func TestWhatMayBeSomebodyElsesIsAskedAbout(t *testing.T) {
	o := newOffice(t, alone).withPast()
	o.Carla.Lands("UPDATE owners SET (phone, photo) = (SELECT phone, photo FROM owners WHERE id = 1) WHERE id = 3; DELETE FROM owners WHERE id = 2")
	o.Carla.Lands("INSERT INTO owners VALUES (2, 'Another', 'successor', NULL)")
	o.note(o.Carla, 2, "successor")

	open := o.plan(o.Carla, tabletrail.EraseOptions{}, "1")
	if fmt.Sprint(open.Shared, open.Sharers, open.Open) != "2 [owners, id = 3] true" {
		t.Errorf("%+v", open)
	}
	_, err := o.Carla.DB.Erase(t.Context(), open, "Asked for")
	apitest.WantError(t, err, "somebody else's")
	must.Get(o.Carla.DB.Erase(t.Context(), o.plan(o.Carla, tabletrail.EraseOptions{Shared: tabletrail.KeepThem}, "1"), "Asked for"))
	o.wantHidden(o.Carla, "old")
	o.wantShown(o.Carla, "new", "large face")
	if later := o.status().Requests[0].Later; later != 0 {
		t.Errorf("%d kept values count as later ones", later)
	}

	if open := o.plan(o.Carla, tabletrail.EraseOptions{}, "2"); open.Earlier != 1 || !open.Open {
		t.Errorf("%+v", open)
	}
	must.Get(o.Carla.DB.Erase(t.Context(), o.plan(o.Carla, tabletrail.EraseOptions{Earlier: tabletrail.KeepThem}, "2"), "Asked for"))
	o.wantHidden(o.Carla, "successor")
	o.wantShown(o.Carla, "neighbour", "weir")
	must.Get(o.Carla.DB.Erase(t.Context(), o.plan(o.Carla, tabletrail.EraseOptions{Earlier: tabletrail.EraseThem}, "2"), "Asked for"))
	o.wantHidden(o.Carla, "neighbour", "weir")
}

func TestARowIsFoundAfterItsTableHasGoneOrIfThatHasNoKey(t *testing.T) {
	o := newOffice(t, alone).withPast()
	o.Carla.Lands("DROP TABLE owners; CREATE TABLE calls (n INT, phone PRIVATE(office)); INSERT INTO calls VALUES (1, 'one'), (2, 'two')")
	o.erase(1)
	o.wantHidden(o.Carla, "old", "new")
	_, err := o.Carla.DB.PlanErasure(t.Context(), tabletrail.EraseOptions{Table: "calls", Where: "n > 0"})
	apitest.WantError(t, err, "2 rows of calls meet")
	must.Get(o.Carla.DB.Erase(t.Context(), must.Get(o.Carla.DB.PlanErasure(t.Context(), tabletrail.EraseOptions{Table: "calls", Where: "n = 1"})), "Asked for"))
	o.Carla.WantAnswer("SELECT group_concat(reveal(phone)) FROM calls", "two")
}

func TestOfflineWorkStillArrivesAndLaterValuesAreNamed(t *testing.T) {
	o := newOffice(t, alone).withPast()
	o.write(o.ana, 1, "slip")
	o.write(o.ana, 1, "late")
	o.write(o.ana, 3, "offline")
	o.ana.Commit("UPDATE owners SET farm = 'Lower' WHERE id = 1")
	o.write(o.ana, 4, "uncommitted")
	o.erase(1)
	o.clean(o.Carla, "")
	must.Get(o.ana.DB.Sync(t.Context(), tabletrail.SyncOptions{KeepEdits: true}))
	o.wantGone("new", o.ana.DB.Dir())
	o.ana.Lands("")
	must.Do(o.ana.DB.Close()) // Windows removes no file that is mapped
	o.wantGone("slip", o.ana.DB.Dir(), o.Host)
	o.Carla.Lands("")
	o.wantShown(o.Carla, "late", "offline", "uncommitted")
	if s := o.status(); s.Requests[0].Later != 1 || s.IsDone() {
		t.Errorf("%+v", s)
	}
	o.erase(1)
	o.wantHidden(o.Carla, "late")
}

func TestHeldAndRejectedValuesGoToo(t *testing.T) {
	o := newOffice(t, alone).withPast()
	o.write(o.ana, 1, "held")
	o.write(o.Carla, 1, "landed")
	o.Carla.Lands("")
	o.ana.WantHeld(1)
	o.erase(1)
	o.ana.Send("")
	o.clean(o.ana, "")
	o.wantGone("held", o.Host, o.ana.DB.Dir(), o.Carla.DB.Dir())
}

func TestALaptopThatHasNotHeardMayRefillALostHost(t *testing.T) {
	o := newOffice(t, alone).withPast()
	stale := o.readersClone(o.Host)
	stale.DB.Author = apitest.CarlaName
	o.wantShown(stale, "large face", "weir")
	o.erase(1)
	o.clean(o.Carla, "")
	must.Do(errors.Join(os.RemoveAll(o.Host), os.Mkdir(o.Host, 0o700)))
	must.Get(stale.DB.RecoverRemote(t.Context(), ""))
	stale.Send("")
	o.wantIn("new", o.Host)
	o.wantIn("large face", o.Host)
	o.Carla.Send("")
	if s := o.status(); len(s.Requests) != 1 || len(s.Hosts[0].Left) == 0 {
		t.Errorf("%+v", s)
	}
	o.ana.Send("")
	o.clean(o.Carla, "")
	o.wantGone("new", o.Host, o.ana.DB.Dir())
	o.wantGone("large face", o.Host, o.ana.DB.Dir())
	clone := o.readersClone(o.Host)
	o.wantShown(clone, "neighbour", "weir")
	wantSound(clone, "origin")
}

func TestARecoveryMissesNoErasedPhoto(t *testing.T) {
	o := newOffice(t, alone).withPast()
	o.erase(1)
	must.Do(errors.Join(os.RemoveAll(o.Host), os.Mkdir(o.Host, 0o700)))
	if done := must.Get(o.Carla.DB.RecoverRemote(t.Context(), "")); done.LostFiles != 1 {
		t.Errorf("%+v", done)
	}
}

func TestARequestDoesNotWaitWithTheLostWorkThatItFollows(t *testing.T) {
	o := newOffice(t, alone).withPast()
	backup := filepath.Join(t.TempDir(), "backup")
	must.Do(os.CopyFS(backup, os.DirFS(o.Host)))
	o.Carla.Lands("UPDATE owners SET farm = 'Upper' WHERE id = 3")
	id := o.erase(1)
	must.Do(errors.Join(os.RemoveAll(o.Host), os.CopyFS(o.Host, os.DirFS(backup))))
	must.Get(o.ana.DB.RecoverRemote(t.Context(), ""))
	o.ana.Lands("UPDATE owners SET farm = 'Lower' WHERE id = 3")
	must.Get(o.Carla.DB.RecoverRemote(t.Context(), ""))
	if s := o.status(); len(s.Requests) != 1 || s.Requests[0].ID != id || s.IsDone() {
		t.Errorf("%+v", s)
	}
	o.Carla.Send("")
	o.ana.Send("")
	o.clean(o.ana, "")
	o.wantGone("new", o.Host, o.ana.DB.Dir())
	if s := o.status(); !s.IsDone() || s.Requests[0].Message != "Asked for" {
		t.Errorf("%+v", s)
	}
}

func TestWhatIsSentAgainAfterACleaningIsFoundByTheNext(t *testing.T) {
	o := newOffice(t, alone).withPast()
	o.ana.Commit("INSERT INTO owners (id, phone) SELECT 5, phone FROM owners WHERE id = 1")
	o.erase(1)
	o.clean(o.Carla, "")
	o.ana.Lands("")
	o.wantIn("new", o.Host)
	if left := o.status().Hosts[0].Left; len(left) == 0 {
		t.Error("the host passes for clean")
	}
	o.clean(o.Carla, "")
	o.wantGone("new", o.Host)
}

func TestAnEncryptedHostIsCleanedToo(t *testing.T) {
	o := officeOf(apitest.NewEncryptedGuild(t, nil)).withPast()
	o.erase(1)
	o.clean(o.Carla, "")
	if s := o.status(); len(s.Hosts[0].Left) > 0 {
		t.Errorf("%+v", s)
	}
	wantSound(o.Carla, "origin")
	o.wantShown(o.Carla, "neighbour", "weir")
	o.wantGone("new", o.asRead("origin"))
	o.wantGone("large face", o.asRead("origin"))
	o.wantIn("neighbour", o.asRead("origin"))
}

func TestALinkedFileKeepsNothingThatWasTypedInIt(t *testing.T) {
	o := newOffice(t, alone)
	path := filepath.Join(t.TempDir(), "field.sqlite")
	must.Get(o.ana.DB.Link(t.Context(), path, tabletrail.LinkOptions{}))
	conn := must.Get(sqlite3.Open(path))
	must.Do(errors.Join(conn.Exec(`PRAGMA secure_delete = OFF; UPDATE owners SET phone = 'typed in ' || hex(zeroblob(9000)) || ' typed in' WHERE id = 1;
		UPDATE owners SET phone = 'typed in the file' WHERE id = 1`), conn.Close()))
	o.ana.Lands("")
	o.note(o.ana, 1, "typed in the file")
	wantNonePlain := func() {
		t.Helper()
		if found := append(apitest.FilesWith(filepath.Dir(path), "typed in"), apitest.FilesWith(o.ana.DB.Dir(), "typed in")...); len(found) > 0 {
			t.Errorf("a plain value is in %s", found)
		}
	}
	wantNonePlain()

	conn = must.Get(sqlite3.Open(path)) // this leaves what an earlier release would have
	must.Do(errors.Join(conn.Exec(`PRAGMA secure_delete = OFF; CREATE TABLE litter AS SELECT hex(zeroblob(9000)) || 'typed in'; DROP TABLE litter`), conn.Close()))
	o.Carla.Lands("")
	o.erase(1)
	o.ana.Lands("")
	o.wantGone("typed in the file", filepath.Dir(path), o.ana.DB.Dir())
	wantNonePlain()
}

func TestTheStandbyIsCleanedWithTheHome(t *testing.T) {
	o := newOffice(t, alone)
	standby := filepath.Join(t.TempDir(), "standby")
	must.Get(o.Carla.DB.SetStandby(t.Context(), standby, tabletrail.StandbyOptions{}))
	o.ana.Lands("")
	o.withPast().wantIn("large face", standby)
	o.wantIn("old", standby)
	o.erase(1)
	o.ana.Lands("")
	o.clean(o.Carla, "")
	for _, text := range []string{"old", "new", "large face"} {
		o.wantGone(text, standby, o.Host, o.ana.DB.Dir())
	}
	wantSound(o.Carla, "standby")
	if s := o.status(); !s.IsDone() || len(s.Hosts) != 2 {
		t.Errorf("%+v", s)
	}
}

func TestAPhotoInSlicesIsBlankedBesideItsNeighbour(t *testing.T) {
	o := newOffice(t, alone).withPast()
	for _, piece := range must.Get(filepath.Glob(filepath.Join(o.Host, "files", "*", "*"))) {
		data := must.Get(os.ReadFile(piece))
		must.Do(os.Remove(piece))
		for from := 0; from < len(data); from += 50_000 {
			to := min(from+50_000, len(data))
			must.Do(os.WriteFile(fmt.Sprintf("%s.%d-%d", piece, from, to), data[from:to], 0o600))
		}
	}
	o.erase(1)
	o.clean(o.Carla, "")
	o.wantGone("large face", o.Host)
	o.wantShown(o.readersClone(o.Host), "weir")
}

func TestABucketThatReplacesNoFileByAPutIsCleaned(t *testing.T) {
	_, handler := apitest.NewBucket(t)
	o := newOffice(t, alone).withPast()
	must.Do(o.Carla.DB.AddRemote(t.Context(), "bucket", "s3://surveys/rivers", apitest.Serve(t, handler)))
	o.Carla.SyncWith("bucket")
	must.Do(o.Carla.DB.SetHome(t.Context(), "bucket", tabletrail.HomeOptions{}))
	o.wantIn("large face", o.asRead("bucket"))
	o.erase(1)
	o.clean(o.Carla, "bucket")
	o.wantGone("large face", o.asRead("bucket"))
	o.wantGone("new", o.asRead("bucket"))
	wantSound(o.Carla, "bucket")
}
