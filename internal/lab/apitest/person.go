package apitest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/pack"
)

// People makes the table that a Person works on, and AllRows reads it. Phone is a text that should stay private.
const (
	Phone  = "+44 7700 900123"
	People = `CREATE TABLE t (k TEXT PRIMARY KEY, note TEXT, n COUNTER);
		INSERT INTO t VALUES ('a', 'first', 10), ('b', 'second', 20), ('c', 'third', 30)`
	AllRows = "SELECT group_concat(k || ' ' || ifnull(note, '-') || ' ' || n, ', ') FROM t"
)

// A Person does things on one laptop, and stops the test at any error.
type Person struct {
	*testing.T
	DB *tabletrail.DB
}

// NewPair returns two who share the table of People.
func NewPair(t *testing.T) (ana, ben Person) {
	team := NewTeam(t, 2, People)
	return Person{t, team[0]}, Person{t, team[1]}
}

// Exec runs a script.
func (p Person) Exec(script string) { must.Get(p.DB.Exec(p.Context(), script)) }

// Commit commits after a script, which may be empty.
func (p Person) Commit(script string) {
	if script != "" {
		p.Exec(script)
	}
	must.Get(p.DB.Commit(p.Context(), "Work"))
}

// Undo takes back the last n commits.
func (p Person) Undo(n int) tabletrail.UndoResult {
	return must.Get(p.DB.Undo(p.Context(), tabletrail.UndoOptions{Commits: n}))
}

// Sync commits and syncs. Nothing may wait for review.
func (p Person) Sync() {
	p.Helper()
	report := must.Get(p.DB.Sync(p.Context(), tabletrail.SyncOptions{Message: "Work"}))
	if report.Outcome == tabletrail.InReview || report.Behind != nil {
		p.Fatalf("%+v", report)
	}
}

// WantHeld syncs, and demands that some rows wait for review.
func (p Person) WantHeld(rows int) {
	p.Helper()
	report := must.Get(p.DB.Sync(p.Context(), tabletrail.SyncOptions{Message: "Work"}))
	if report.HeldRows != rows {
		p.Fatalf("%d rows should be held: %+v", rows, report)
	}
}

// Export writes the table of People to a file, and returns its path.
func (p Person) Export() string {
	path := filepath.Join(p.TempDir(), "t.csv")
	must.Get(p.DB.Export(p.Context(), "t", path, tabletrail.ExportOptions{Verbatim: true}))
	return path
}

// Save edits a file, and imports it as the export that it is.
func (p Person) Save(path string, oldAndNew ...string) {
	text := strings.NewReplacer(oldAndNew...).Replace(string(must.Get(os.ReadFile(path))))
	must.Do(os.WriteFile(path, []byte(text), 0o600))
	o := tabletrail.ImportOptions{Mode: tabletrail.Update}
	_, err := p.DB.Import(p.Context(), "t", path, o)
	for range 2 {
		question, asked := errors.AsType[*tabletrail.Question](err)
		if !asked {
			break
		}
		own := slices.IndexFunc(question.Choices, func(c tabletrail.Choice) bool { return strings.HasPrefix(c.Answer.Base, "export:") })
		o.Answer(question.Choices[max(own, 0)].Answer)
		_, err = p.DB.Import(p.Context(), "t", path, o)
	}
	must.Do(err)
}

// WantRows wants an answer to AllRows.
func (p Person) WantRows(want string) {
	p.Helper()
	WantAnswers(p.T, p.DB, map[string]string{AllRows: want})
}

// HostHas looks for some text in every pack on the host, whether or not the log names it.
func (p Person) HostHas(text string) bool {
	host := must.Get(p.DB.Remotes())[0].URL
	var packs [][]byte
	for _, record := range must.Get(format.DecodeManifest(must.Get(os.ReadFile(filepath.Join(host, "manifest"))))).Tail {
		packs = append(packs, record.Inline)
	}
	for _, pattern := range []string{"packs/*", "packs/*/*"} {
		for _, path := range must.Get(filepath.Glob(filepath.Join(host, pattern))) {
			if !must.Get(os.Stat(path)).IsDir() {
				packs = append(packs, must.Get(os.ReadFile(path)))
			}
		}
	}
	for _, data := range packs {
		if len(data) == 0 {
			continue
		}
		for _, c := range must.Get(pack.Decode(data, pack.Max, "a pack")) {
			if bytes.Contains(c.Data, []byte(text)) {
				return true
			}
		}
	}
	return false
}

// Founder returns the first laptop of a survey whose home is at an address.
func Founder(t *testing.T, url, endpoint string) Person {
	ana := Person{t, NewDB(t, People)}
	ana.DB.Author = "ana <ana@example.org>"
	must.Do(ana.DB.AddRemote(t.Context(), "origin", url, endpoint))
	ana.WantRole("origin", true)
	return ana
}

// CloneAs returns a new clone, which signs with a name.
func CloneAs(t *testing.T, name, url, endpoint string) Person {
	db := must.Get(tabletrail.Clone(t.Context(), url, t.TempDir(), tabletrail.CloneOptions{Endpoint: endpoint}))
	db.Author = name + " <" + name + "@example.org>"
	t.Cleanup(func() { must.Do(db.Close()) })
	return Person{t, db}
}

// NameAddress says that a remote is the home under another address.
func (p Person) NameAddress(remote string) {
	must.Do(p.DB.SetHome(p.Context(), remote, tabletrail.HomeOptions{Also: true}))
}

// AddRemote names a host.
func (p Person) AddRemote(name, url string) { must.Do(p.DB.AddRemote(p.Context(), name, url, "")) }

// SyncWith commits, and syncs with a remote. The laptop must end up to date.
func (p Person) SyncWith(remote string) tabletrail.SyncReport {
	p.Helper()
	report, err := p.DB.Sync(p.Context(), tabletrail.SyncOptions{Remote: remote, Message: "Work"})
	if err != nil || report.Behind != nil {
		p.Fatalf("%v: %+v", err, report)
	}
	return report
}

// RowsAdded numbers the rows that tests add, so that no two share a key.
var RowsAdded atomic.Int64

// WantRole syncs a new row with a remote, which must be the home or a carrier.
func (p Person) WantRole(remote string, home bool) {
	p.Helper()
	p.Exec(fmt.Sprintf("INSERT INTO t (k) VALUES ('row %d')", RowsAdded.Add(1)))
	if got := p.SyncWith(remote).Home; got != home {
		p.Errorf("%s takes %s for the home: %v", p.DB.Author, remote, got)
	}
}

// WantAnswer wants a query's only value.
func (p Person) WantAnswer(query, want string) {
	p.Helper()
	WantAnswers(p.T, p.DB, map[string]string{query: want})
}

// Attach returns the cell of a new file.
func (p Person) Attach(content string) []byte {
	return must.Get(json.Marshal(must.Get(p.DB.Attach(p.Context(), "photo.jpg", strings.NewReader(content)))))
}
