package checks_test

import (
	"fmt"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestMain(m *testing.M) { apitest.Main(m) }

const rodents = `
CREATE TABLE species (code TEXT PRIMARY KEY, maxwgt REAL);
CREATE TABLE plots (id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE UNIQUE, open BOOLEAN);
CREATE TABLE visits (id INTEGER PRIMARY KEY, plot INTEGER REFERENCES plots, day DATE);
CREATE TABLE captures (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits ON UPDATE CASCADE, kind TEXT REFERENCES species ON UPDATE CASCADE,
	wgt REAL, note TEXT DEFAULT '', ticks COUNTER DEFAULT 0);
CREATE TABLE notes (k TEXT PRIMARY KEY, v TEXT);
INSERT INTO species VALUES ('PP', 30), ('DM', 70);
INSERT INTO plots VALUES (1, 'Wash', true), (2, 'Ridge', false);
INSERT INTO visits VALUES (1, 1, '2026-03-01'), (2, 2, '2026-03-01'), (9, 1, '2025-05-01');
INSERT INTO captures (id, visit, kind, wgt) VALUES (1, 1, 'PP', 20), (2, 1, 'DM', 60), (3, 9, 'PP', 21)`

// A survey has a curator, Ines, and two volunteers.
type survey struct {
	*testing.T
	ines, ana, ben apitest.Person
	host           string
}

func newSurvey(t *testing.T) *survey {
	s := &survey{T: t, host: t.TempDir() + "/host", ines: apitest.Person{T: t, DB: apitest.NewDB(t, rodents)}}
	s.ines.DB.Author = "Ines <ines@example.org>"
	must.Do(s.ines.DB.SetRules(t.Context(), map[string]string{
		"curators":    "ines@example.org",
		"check/heavy": "captures WHERE wgt > species.maxwgt -- Weigh it again; or say why",
		"check/shut":  "captures WHERE NOT visit.plot.open",
		"check/ticks": "captures WHERE ticks > 10",
	}))
	s.ines.AddRemote("origin", s.host)
	send(s.ines, "")
	s.ana = apitest.CloneAs(t, "Ana", s.host, "")
	s.ben = apitest.CloneAs(t, "Ben", s.host, "")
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

// wantHeld syncs after a script, and wants these rows to wait by then, as in "captures[4] visits[3]".
func wantHeld(p apitest.Person, script, want string) tabletrail.SyncReport {
	p.Helper()
	report := send(p, script)
	if got := ask(p, "SELECT table_name || row_key FROM trail_held ORDER BY 1"); strings.Join(got, " ") != want {
		p.Fatalf("after %s, these wait, and not %q:\n%s", script, want, ask(p, "SELECT table_name, row_key, reason FROM trail_held"))
	}
	return report
}

func (s *survey) setRules(namesAndValues ...string) {
	for i := 0; i < len(namesAndValues); i += 2 {
		must.Do(s.ines.DB.SetRule(s.Context(), namesAndValues[i], namesAndValues[i+1]))
	}
	send(s.ines, "")
}

// ask returns the rows of a query, with spaces between their cells.
func ask(p apitest.Person, query string) (lines []string) {
	rows := must.Get(p.DB.Query(p.Context(), query))
	values := make([]any, len(must.Get(rows.Columns())))
	targets := make([]any, len(values))
	for i := range values {
		targets[i] = &values[i]
	}
	for rows.Next() {
		must.Do(rows.Scan(targets...))
		lines = append(lines, strings.TrimSpace(fmt.Sprintln(values...)))
	}
	must.Do(rows.Err())
	return lines
}

// answerAll has Ines review all that waits, and take one side in each conflict row.
func (s *survey) answerAll(side string) {
	send(s.ines, "")
	for range 10 {
		waiting := must.Get(s.ines.DB.Waiting(tabletrail.ReviewOptions{}))
		if len(waiting) == 0 {
			return
		}
		must.Get(s.ines.DB.Review(s.Context(), tabletrail.ReviewOptions{Branches: []string{waiting[0].Branch}}))
		for round := 0; round < 10 && ask(s.ines, "SELECT 1 FROM trail_conflicts") != nil; round++ {
			must.Get(s.ines.DB.Exec(s.Context(), "UPDATE trail_conflicts SET take = ?", side))
		}
		send(s.ines, "")
	}
	s.Fatal("work still waits")
}

// capture returns SQL for a new one.
func capture(id, visit int, kind string, wgt float64) string {
	return fmt.Sprintf("INSERT INTO captures (id, visit, kind, wgt) VALUES (%d, %d, '%s', %g);", id, visit, kind, wgt)
}
