package linking_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestMain(m *testing.M) {
	if steps, err := strconv.ParseInt(os.Getenv(doomed), 10, 64); err == nil {
		exchangeUntilKilled(steps)
		return
	}
	apitest.Main(m)
}

const survey = `
CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT UNIQUE, basin TEXT, longitude REAL, latitude REAL);
CREATE TABLE visits (
  site INTEGER REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, day DATE, depth REAL CHECK (depth >= 0),
  at TIMESTAMP, seen COUNTER, PRIMARY KEY (site, day));
CREATE TABLE notes (note TEXT, n INTEGER);
CREATE VIEW deep AS SELECT name, depth FROM sites JOIN visits ON id = site WHERE depth > 1;
INSERT INTO sites VALUES (1, 'weir', 'Gila', -110.5, 33.25), (2, 'marsh', 'Gila', -111, 34), (3, 'ford', 'Salt', NULL, NULL);
INSERT INTO visits VALUES (1, '2026-03-01', 1.5, '2026-03-01 09:00:00.123456', 5), (2, '2026-03-02', 0.5, NULL, 7), (3, '2026-03-03', 2, NULL, 9);
INSERT INTO notes VALUES ('dry', 1), ('dry', 1), ('wet', 9007199254740993)`

// An office is Ana, who has a linked file, and Ben.
type office struct {
	*testing.T
	ana, ben apitest.Person
	path     string
	// told has all that Ana was told of her files.
	told []string
}

func newOffice(t *testing.T, name string, o tabletrail.LinkOptions) *office {
	team := apitest.NewTeam(t, 2, survey)
	at := &office{T: t, ana: apitest.Person{T: t, DB: team[0]}, ben: apitest.Person{T: t, DB: team[1]}, path: filepath.Join(t.TempDir(), name)}
	at.ana.DB.Linked = func(l tabletrail.Link) { at.told = append(at.told, l.Lines()...) }
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("Ana was told %q", at.told)
			for _, db := range team {
				t.Log("conflict rows:", answer(db, "kind, table_name, row_key, base, ours, theirs", "trail_conflicts"))
			}
		}
	})
	must.Get(at.ana.DB.Link(t.Context(), at.path, o))
	return at
}

// inBoth runs a test on each kind of file.
func inBoth(t *testing.T, test func(*office)) {
	t.Parallel()
	for _, name := range []string{"survey.gpkg", "survey.sqlite"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newOffice(t, name, tabletrail.LinkOptions{}))
		})
	}
}

// edit runs a script in a file, as another program.
func edit(path, script string) {
	conn := must.Get(sqlite3.Open(path))
	defer conn.Close()
	must.Do(conn.Exec(script))
}

// ask returns the rows of a query of a file, as in "1 weir, 2 marsh".
func ask(path, query string) string {
	conn := must.Get(sqlite3.Open(path))
	defer conn.Close()
	return strings.Join(rowsOf(conn, query), ", ")
}

func rowsOf(conn *sqlite3.Conn, query string) (rows []string) {
	stmt, _, err := conn.Prepare(query)
	must.Do(err)
	defer stmt.Close()
	for stmt.Step() {
		var cells []string
		for i := range stmt.ColumnCount() {
			cells = append(cells, stmt.ColumnText(i))
		}
		rows = append(rows, strings.Join(cells, " "))
	}
	must.Do(stmt.Err())
	return rows
}

// rewrite returns a script that replaces a table by a query's rows, as R and pandas do.
func rewrite(name, query string) string {
	return fmt.Sprintf("CREATE TEMP TABLE frame AS %s; DROP TABLE %s; CREATE TABLE %[2]s AS SELECT * FROM frame; DROP TABLE frame;", query, name)
}

func (o *office) edit(script string) { edit(o.path, script) }

func (o *office) copyOf(path string) string {
	to := filepath.Join(o.TempDir(), filepath.Base(path))
	must.Do(os.WriteFile(to, must.Get(os.ReadFile(path)), 0o600))
	return to
}

func (o *office) wantInFile(query, want string) {
	o.Helper()
	if got := ask(o.path, query); got != want {
		o.Fatalf("in the file, %s gives %q, want %q", query, got, want)
	}
}

// answer returns an expression for each row of a table, sorted.
func answer(db *tabletrail.DB, expression, from string) string {
	return apitest.One(db.SQL(), fmt.Sprintf("SELECT ifnull(group_concat(x, ', ' ORDER BY x), '') FROM (SELECT concat_ws(' ', %s) AS x FROM %s)", expression, from)).(string)
}

func (o *office) want(p apitest.Person, columns, from, want string) {
	o.Helper()
	if got := answer(p.DB, columns, from); got != want {
		o.Fatalf("%s of %s are %q, want %q", columns, from, got, want)
	}
}

func (o *office) wantTold(text string) {
	o.Helper()
	if !strings.Contains(strings.Join(o.told, "\n"), text) {
		o.Fatalf("nothing said %q: %q", text, o.told)
	}
	o.told = nil
}

// share syncs both laptops, and wants the file to be what a new one would be.
func (o *office) share() {
	o.Helper()
	o.ana.Sync()
	o.ben.Sync()
	o.ana.Sync()
	o.wantFresh()
}

func (o *office) wantFresh() {
	o.Helper()
	wantFresh(o.T, o.ana.DB, o.path)
}

func wantFresh(t *testing.T, db *tabletrail.DB, path string) {
	t.Helper()
	links := must.Get(db.Links(t.Context()))
	link := links[slices.IndexFunc(links, func(l tabletrail.Link) bool { return filepath.Base(l.Path) == filepath.Base(path) })]
	if !link.UpToDate || link.Edits != (tabletrail.RowCounts{}) || link.Waiting > 0 || ask(path, "SELECT count(*) FROM trail_edits") != "0" {
		_, err := db.Link(t.Context(), path, tabletrail.LinkOptions{})
		t.Fatalf("the file is not fresh: %+v: %v", link, err)
	}
	fresh := filepath.Join(t.TempDir(), "fresh"+filepath.Ext(path))
	must.Get(db.Link(t.Context(), fresh, tabletrail.LinkOptions{Only: link.Only, Without: link.Without}))
	must.Get(db.Unlink(t.Context(), fresh))
	for name := range strings.SplitSeq(ask(fresh, "SELECT name FROM sqlite_schema WHERE type IN ('table', 'view') AND NOT instr(name, '_')"), ", ") {
		columns := ask(fresh, fmt.Sprintf(`SELECT 'quote("' || name || '")' FROM pragma_table_info('%s') WHERE name <> 'fid'`, name))
		query := fmt.Sprintf("SELECT %s FROM %s ORDER BY %[1]s", columns, name)
		if got, want := ask(path, query), ask(fresh, query); got != want {
			t.Fatalf("the file's %s has\n%s\nand a new one's has\n%s", name, got, want)
		}
	}
}

// wantClash wants Ana's commit to leave these conflict rows, and answers them.
func (o *office) wantClash(want, take string) {
	o.Helper()
	if _, err := o.ana.DB.Commit(o.Context(), "Work"); !errors.Is(err, tabletrail.ErrConflicts) {
		o.Fatalf("the commit gave %v", err)
	}
	o.settle(o.ana, want, take)
}

func (o *office) settle(p apitest.Person, want, take string) {
	o.Helper()
	o.want(p, "kind, table_name, row_key, column_name", "trail_conflicts", want)
	must.Get(p.DB.Resolve(o.Context(), tabletrail.ResolveOptions{Take: take}))
	p.Commit("")
}

func (o *office) importAll(p apitest.Person, path string) *tabletrail.Imported {
	return must.Get(p.DB.ImportAll(o.Context(), path, tabletrail.ImportOptions{}))
}
