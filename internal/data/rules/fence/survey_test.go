package fence_test

import (
	"fmt"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// Visit 1 is approved, and visits 2 and 3 are not.
const birds = `
CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT);
CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE,
	approved BOOLEAN NOT NULL DEFAULT false, note TEXT);
CREATE TABLE counts (visit INTEGER REFERENCES visits ON UPDATE CASCADE ON DELETE CASCADE, bird TEXT, n COUNTER, PRIMARY KEY (visit, bird));
CREATE TABLE rings (id INTEGER PRIMARY KEY, visit INTEGER, bird TEXT, colour TEXT,
	FOREIGN KEY (visit, bird) REFERENCES counts ON UPDATE CASCADE ON DELETE SET NULL);
CREATE TABLE notes (k TEXT PRIMARY KEY, v TEXT);
INSERT INTO sites VALUES ('weir', ''), ('ford', '');
INSERT INTO visits VALUES (1, 'weir', true, ''), (2, 'weir', false, ''), (3, 'ford', false, '');
INSERT INTO counts VALUES (1, 'coot', 5), (1, 'swan', 2), (2, 'coot', 7), (3, 'coot', 9);
INSERT INTO rings VALUES (1, 1, 'swan', 'red'), (2, 2, 'coot', 'blue');`

// A survey has a curator, Ines, and two volunteers.
type survey struct {
	*testing.T
	ines, ana, ben apitest.Person
	host           string
}

func newSurvey(t *testing.T) *survey {
	return surveyOf(t, birds, "visits.approved", "visits WHERE approved")
}

func surveyOf(t *testing.T, schema, locked, frozen string) *survey {
	host := t.TempDir() + "/host"
	s := &survey{T: t, host: host, ines: apitest.Person{T: t, DB: apitest.NewDB(t, schema)}}
	s.ines.DB.Author = "Ines <ines@example.org>"
	must.Do(s.ines.DB.SetRules(t.Context(), map[string]string{"curators": "ines@example.org", "locked": locked, "frozen": frozen}))
	s.ines.AddRemote("origin", host)
	send(s.ines, "")
	s.ana = apitest.CloneAs(t, "Ana", host, "")
	s.ben = apitest.CloneAs(t, "Ben", host, "")
	return s
}

// send syncs after a script, which may be empty.
func send(p apitest.Person, script string) tabletrail.SyncReport {
	p.Helper()
	if script != "" {
		p.Exec(script)
	}
	return p.SyncWith("origin")
}

func wantHeld(p apitest.Person, script string, rows int) tabletrail.SyncReport {
	p.Helper()
	report := send(p, script)
	if report.HeldRows != rows {
		p.Fatalf("%d rows wait, and not %d:\n%s", report.HeldRows, rows, ask(p, "SELECT table_name, row_key, reason FROM trail_held"))
	}
	return report
}

func (s *survey) setRule(name, value string) {
	must.Do(s.ines.DB.SetRule(s.Context(), name, value))
	send(s.ines, "")
}

// ask returns the rows of some queries, one to a line.
func ask(p apitest.Person, queries ...string) string {
	var lines []string
	for _, query := range queries {
		rows := must.Get(p.DB.Query(p.Context(), query))
		values := make([]any, len(must.Get(rows.Columns())))
		targets := make([]any, len(values))
		for i := range values {
			targets[i] = &values[i]
		}
		for rows.Next() {
			must.Do(rows.Scan(targets...))
			lines = append(lines, fmt.Sprint(values))
		}
		must.Do(rows.Err())
	}
	return strings.Join(lines, "\n")
}

// guarded returns, by plain SQL, all that the rules guard on the shared branch.
func (s *survey) guarded() string {
	send(s.ines, "")
	const approved = " WHERE visit IN (SELECT id FROM visits WHERE approved) ORDER BY 1, 2"
	return ask(s.ines, "SELECT * FROM visits WHERE approved ORDER BY 1", "SELECT * FROM counts"+approved, "SELECT * FROM rings"+approved)
}

func (s *survey) wantGuarded(want string) {
	s.Helper()
	if got := s.guarded(); got != want {
		s.Fatalf("the approved rows were\n%s\nand are\n%s", want, got)
	}
}

// answer has Ines review a branch, and take one side in all its conflict rows.
func (s *survey) answer(branch, side string) {
	must.Get(s.ines.DB.Review(s.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}))
	for round := 0; round < 10 && ask(s.ines, "SELECT 1 FROM trail_conflicts") != ""; round++ {
		must.Get(s.ines.DB.Exec(s.Context(), "UPDATE trail_conflicts SET take = ?", side))
	}
	wantHeld(s.ines, "", 0)
}
