package readers_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/apitest"
)

func wantQuestion(t *testing.T, err error, kind tabletrail.QuestionKind) {
	t.Helper()
	if q, asked := errors.AsType[*tabletrail.Question](err); !asked || q.Kind != kind {
		t.Fatalf("%v, want a question about %s", err, kind)
	}
}

func wantCounts(t *testing.T, done *tabletrail.Imported, addedChangedAndConflicts string) {
	t.Helper()
	if got := fmt.Sprint(done.Added, done.Changed, done.Conflicts); got != addedChangedAndConflicts || done.Deleted > 0 {
		t.Fatalf("%+v, want %s", done, addedChangedAndConflicts)
	}
}

func edit(path, pattern, replacement string) {
	must.Do(os.WriteFile(path, regexp.MustCompile(pattern).ReplaceAll(must.Get(os.ReadFile(path)), []byte(replacement)), 0o600))
}

func TestExportsComeBackUnchanged(t *testing.T) {
	o := newOffice(t)
	replace := tabletrail.ImportOptions{Mode: tabletrail.Replace}
	for _, format := range []string{"csv", "xlsx", "jsonl", "parquet", "sqlite", "gpkg"} {
		sealed, revealed := filepath.Join(t.TempDir(), "nests."+format), filepath.Join(t.TempDir(), "nests."+format)
		must.Get(o.Carla.DB.Export(t.Context(), "nests", sealed, tabletrail.ExportOptions{}))
		wantCounts(t, must.Get(o.ana.DB.Import(t.Context(), "nests", sealed, replace)), "0 0 0") // a plain value would be asked about
		must.Get(o.Carla.DB.Export(t.Context(), "nests", revealed, tabletrail.ExportOptions{Reveal: true}))
		wantCounts(t, must.Get(o.Carla.DB.Import(t.Context(), "nests", revealed, replace)), "0 0 0")
		_, err := o.ana.DB.Import(t.Context(), "nests", revealed, replace)
		wantQuestion(t, err, tabletrail.AskPrivate)
		_, err = o.ana.DB.Export(t.Context(), "nests", revealed+"."+format, tabletrail.ExportOptions{Reveal: true})
		apitest.WantError(t, err, "can't read all of nests.phone")
	}
}

func TestADamagedCellDoesNotStopARevealedExport(t *testing.T) {
	o := newOffice(t)
	lat := must.Get(tabletrail.ColumnOfType("PRIVATE(office, REAL)"))
	loose, _, err := o.ana.DB.Seal(t.Context(), lat, must.Get(tabletrail.ValueOf(51.5)))
	must.Do(err)
	cell, _ := value.SealedOf(value.Value(loose))
	cell.Box[len(cell.Box)/2] ^= 1
	o.ana.Lands(fmt.Sprintf("INSERT INTO nests VALUES (2, 'ash', 'SECRET-two', '%s')", cell.Value().Bytes()))
	o.Carla.Lands("")
	dir := t.TempDir()
	for _, format := range []string{"csv", "xlsx", "parquet", "sqlite"} {
		done := must.Get(o.Carla.DB.Export(t.Context(), "nests", filepath.Join(dir, "nests."+format), tabletrail.ExportOptions{Reveal: true, Plain: true}))
		if !strings.Contains(fmt.Sprint(done.Notes), "nests.lat has damaged cells") {
			t.Errorf("the export as %s says %s", format, done.Notes)
		}
	}
	rows := strings.Fields(string(must.Get(os.ReadFile(filepath.Join(dir, "nests.csv")))))
	if got := fmt.Sprint(rows[1:]); got != "[1,oak,SECRET-one,51.5 2,ash,SECRET-two,]" {
		t.Errorf("the file has %s", got)
	}
}

func editSQLite(path, script string) {
	conn := must.Get(sqlite3.Open(path))
	must.Do(errors.Join(conn.Exec(script), conn.Close()))
}

func TestARevealedDatabaseComesBackWithOnlyItsEdits(t *testing.T) {
	o := newOffice(t)
	path := filepath.Join(t.TempDir(), "all.sqlite")
	cell := fmt.Sprint(apitest.One(o.Carla.DB.SQL(), "SELECT phone FROM nests"))
	must.Get(o.Carla.DB.ExportAll(t.Context(), path, tabletrail.ExportOptions{Reveal: true}))
	editSQLite(path, "UPDATE nests SET lat = lat + 1 WHERE phone = 'SECRET-one'")
	must.Get(o.Carla.DB.ImportAll(t.Context(), path, tabletrail.ImportOptions{}))
	apitest.WantAnswers(t, o.Carla.DB, map[string]string{"SELECT reveal(lat) FROM nests": "52.5", "SELECT phone FROM nests": cell})
}

func TestALinkedFileKeepsNoTypedValue(t *testing.T) {
	o := newOffice(t)
	path := filepath.Join(o.ana.DB.Dir(), "survey.sqlite")
	must.Get(o.ana.DB.Link(t.Context(), path, tabletrail.LinkOptions{}))
	editSQLite(path, "UPDATE nests SET phone = 'SECRET-typed'; INSERT INTO nests (id, note, phone) VALUES (2, 'OPEN', 'SECRET-added')")
	o.ana.Lands("")
	o.wantNothingPlain("OPEN")
	o.Carla.Lands("")
	o.Carla.WantAnswer(phones, "SECRET-typed SECRET-added")
}

func TestALinkedCopyFromBeforeAColumnWasPrivateLeavesNoPlainValue(t *testing.T) {
	o := newOffice(t)
	path := filepath.Join(t.TempDir(), "survey.sqlite")
	tablet := filepath.Join(t.TempDir(), "tablet.sqlite")
	must.Get(o.ana.DB.Link(t.Context(), path, tabletrail.LinkOptions{}))
	must.Do(o.ana.DB.CopyLink(t.Context(), path, tablet))
	o.Carla.Lands("ALTER TABLE nests ALTER COLUMN note TYPE PRIVATE(office)")
	o.ana.Lands("")
	editSQLite(tablet, "INSERT INTO nests (id, note) VALUES (2, 'SECRET-copy')")
	must.Get(o.ana.DB.ImportAll(t.Context(), tablet, tabletrail.ImportOptions{}))
	o.ana.Lands(apitest.Note("OPEN"))
	o.wantNothingPlain("OPEN")
	o.Carla.Lands("")
	o.Carla.WantAnswer("SELECT reveal(note) FROM nests WHERE id = 2", "SECRET-copy")
}

func TestASealedExportIsTypedOver(t *testing.T) {
	o := newOffice(t)
	path := filepath.Join(t.TempDir(), "nests.csv")
	must.Get(o.ana.DB.Export(t.Context(), "nests", path, tabletrail.ExportOptions{}))
	edit(path, `1,oak,sealed:[^,]*`, "1,OPEN,SECRET-typed")
	edit(path, `$`, "8,new,SECRET-added,50.25,\n")
	o.Carla.Lands("UPDATE nests SET lat = 52")
	o.ana.Lands("")
	wantCounts(t, must.Get(o.ana.DB.Import(t.Context(), "nests", path, tabletrail.ImportOptions{Mode: tabletrail.Update})), "1 1 0")
	o.ana.Lands("")
	o.Carla.Lands("")
	o.Carla.WantAnswer("SELECT group_concat(id || reveal(phone) || reveal(lat)) FROM nests", "1SECRET-typed52.0,8SECRET-added50.25")
	o.wantNothingPlain("OPEN")
}

func TestARevealedExportIsSavedTwice(t *testing.T) {
	o := newOffice(t)
	o.Carla.Lands("INSERT INTO nests (id, phone) VALUES (2, '0123')")
	path := filepath.Join(t.TempDir(), "nests.csv")
	must.Get(o.Carla.DB.Export(t.Context(), "nests", path, tabletrail.ExportOptions{Reveal: true}))
	update := tabletrail.ImportOptions{Mode: tabletrail.Update}
	edit(path, "SECRET-one", "SECRET-new")
	wantCounts(t, must.Get(o.Carla.DB.Import(t.Context(), "nests", path, update)), "0 1 0")
	edit(path, ",0123,", ",123,")
	_, err := o.Carla.DB.Import(t.Context(), "nests", path, update)
	wantQuestion(t, err, tabletrail.AskRespelled)
	update.Respelled = "keep"
	wantCounts(t, must.Get(o.Carla.DB.Import(t.Context(), "nests", path, update)), "0 0 0")
	o.Carla.WantAnswer(phones, "SECRET-new 0123")
}

// download imports rows as the zip of a form server, from a stream. It searches the laptop while the import's temporary files are there.
func download(l apitest.Laptop, rows, private string) (*tabletrail.Imported, error) {
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	must.Get(must.Get(archive.CreateHeader(&zip.FileHeader{Name: "form.csv", Method: zip.Store})).Write([]byte("KEY,note,phone\n" + rows)))
	must.Do(archive.Close())
	from := &watchedReader{Reader: bytes.NewReader(data.Bytes()), atEnd: func() {
		if folderHas(l.DB.Dir(), "SECRET-") {
			l.Error("a temporary file has a private value")
		}
	}}
	o := tabletrail.ImportOptions{Source: "form", Name: "form.zip", Types: map[string]string{"phone": "PRIVATE(office)"}, Private: private}
	return l.DB.ImportFrom(l.Context(), "", from, o)
}

type watchedReader struct {
	Reader *bytes.Reader
	atEnd  func()
}

func (r *watchedReader) Read(p []byte) (int, error) {
	if r.Reader.Len() == 0 {
		r.atEnd()
	}
	return r.Reader.Read(p)
}

func TestASourceRemembersNoPlainValue(t *testing.T) {
	o := newOffice(t)
	const all = "SELECT group_concat(reveal(phone), ' ') FROM form"
	rows := "a,OPEN,SECRET-a\nb,OPEN,SECRET-b\n"
	wantCounts(t, must.Get(download(o.Carla, rows, "")), "2 0 0")
	o.Carla.Lands("")
	o.Carla.Lands("UPDATE form SET phone = 'SECRET-corrected' WHERE KEY = 'a'")
	o.ana.Lands("")

	rows = "a,OPEN,SECRET-a\nb,OPEN,SECRET-edited\nc,OPEN,SECRET-c\n"
	_, err := download(o.ana, rows, "")
	wantQuestion(t, err, tabletrail.AskPrivate)
	wantCounts(t, must.Get(download(o.ana, rows, "keep")), "1 0 0")
	o.ana.Lands("")
	rows += "d,OPEN,SECRET-d\n"
	_, err = download(o.ana, rows, "") // it has no mark of edits, so the answer is not remembered
	wantQuestion(t, err, tabletrail.AskPrivate)
	wantCounts(t, must.Get(download(o.ana, rows, "keep")), "1 0 0")
	o.ana.Lands("")

	o.Carla.Lands("")
	o.Carla.WantAnswer(all, "SECRET-corrected SECRET-b SECRET-c SECRET-d")
	wantCounts(t, must.Get(download(o.Carla, rows, "")), "0 1 0")
	o.Carla.Lands("")
	o.Carla.WantAnswer(all, "SECRET-corrected SECRET-edited SECRET-c SECRET-d")
	o.ana.Lands("")
	o.wantNothingPlain("OPEN")
}
