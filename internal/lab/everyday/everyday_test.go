package everyday

import (
	"database/sql"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

// A merge could be safe by asking about everything, so these cases say where it may not.
//
// Each line of a story is what one person does: SQL, which is committed, or one of the [verbs]. At the end everyone
// syncs. Nothing may then be held or wait for review, and the query must give the same rows on every laptop.
var cases = []struct{ name, story, query, want string }{
	{
		name: "different cells of one row",
		story: `ana: UPDATE sites SET name = 'old weir' WHERE id = 1
			ben: UPDATE sites SET note = 'dry' WHERE id = 1`,
		query: "SELECT name, note FROM sites WHERE id = 1", want: "old weir,dry",
	},
	{
		name: "the same value in a plain cell",
		story: `ana: UPDATE sites SET note = 'dry' WHERE id = 1
			ben: UPDATE sites SET note = 'dry' WHERE id = 1`,
		query: "SELECT note FROM sites WHERE id = 1", want: "dry",
	},
	{
		name: "additions to a count",
		story: `ana: UPDATE sites SET herons = herons + 3 WHERE id = 1
			ben: UPDATE sites SET herons = herons + 3 WHERE id = 1`,
		query: "SELECT herons FROM sites WHERE id = 1", want: "16",
	},
	{
		name: "additions beside a typed value that is held",
		story: `ana: UPDATE sites SET herons = herons + 3 WHERE id = 1
			ana: sync
			ben: UPDATE sites SET herons = 50 WHERE id = 1
			ben: sync and be held
			cy: UPDATE sites SET herons = herons + 2 WHERE id = 1
			cy: sync
			office: review and take ours`,
		query: "SELECT herons FROM sites WHERE id = 1", want: "15",
	},
	{
		name: "additions beside a typed value that was turned down",
		story: `ana: UPDATE sites SET herons = herons + 3 WHERE id = 1
			ana: sync
			ben: UPDATE sites SET herons = 50 WHERE id = 1
			ben: sync and be held
			office: review and take ours
			office: sync
			cy: UPDATE sites SET herons = herons + 2 WHERE id = 1`,
		query: "SELECT herons FROM sites WHERE id = 1", want: "15",
	},
	{
		name: "new rows with made-up keys",
		story: `ana: INSERT INTO sites (name) VALUES ('ford')
			ben: INSERT INTO sites (name) VALUES ('bay')`,
		query: "SELECT name FROM sites ORDER BY name", want: "bay ford marsh weir",
	},
	{
		name: "a key corrected on one side",
		story: `ana: UPDATE sites SET id = 3 WHERE id = 1
			ben: UPDATE sites SET note = 'wet' WHERE id = 2`,
		query: "SELECT id, name, note FROM sites", want: "2,marsh,wet 3,weir,",
	},
	{
		name: "new children under a key that cascades",
		story: `ana: UPDATE sites SET id = 3 WHERE id = 1
			ben: INSERT INTO counts VALUES (1, 'snail', 4)`,
		query: "SELECT species FROM counts WHERE site = 3", want: "midge snail",
	},
	{
		name: "deletions under different parents, however alike the rows",
		story: `ana: DELETE FROM counts WHERE site = 1
			ben: DELETE FROM counts WHERE site = 2`,
		query: "SELECT count(*) FROM counts", want: "0",
	},
	{
		name: "a column added beside edits",
		story: `ana: ALTER TABLE sites ADD COLUMN depth INTEGER DEFAULT 5
			ben: UPDATE sites SET note = 'dry' WHERE id = 1; INSERT INTO sites (id, name) VALUES (3, 'ford')`,
		query: "SELECT name, note, depth FROM sites", want: "weir,dry,5 marsh,,5 ford,,5",
	},
	{
		name: "a column renamed beside edits",
		story: `ana: ALTER TABLE sites RENAME COLUMN note TO remark
			ben: UPDATE sites SET note = 'dry' WHERE id = 1`,
		query: "SELECT remark FROM sites WHERE id = 1", want: "dry",
	},
	{
		name: "a table added beside edits",
		story: `ana: CREATE TABLE visits (day TEXT PRIMARY KEY, site INTEGER REFERENCES sites); INSERT INTO visits VALUES ('Monday', 1)
			ben: UPDATE sites SET note = 'dry' WHERE id = 1`,
		query: "SELECT day, note FROM visits JOIN sites ON site = id", want: "Monday,dry",
	},
	{
		name: "a table renamed beside edits",
		story: `ana: ALTER TABLE sites RENAME TO places
			ben: UPDATE sites SET note = 'dry' WHERE id = 1; INSERT INTO counts VALUES (1, 'snail', 4)`,
		query: "SELECT species, note FROM counts JOIN places ON site = id WHERE id = 1", want: "midge,dry snail,dry",
	},
	{
		name: "a stale laptop's rows after a plain rebuild",
		story: `ana: ` + rebuildSites + `
			ana: sync
			ben: UPDATE sites SET note = 'dry', herons = herons + 1 WHERE id = 1; INSERT INTO sites (id, name) VALUES (3, 'ford')
			ben: INSERT INTO counts VALUES (2, 'snail', 4)`,
		query: "SELECT name, note, herons, count(site) FROM sites LEFT JOIN counts ON site = id GROUP BY id",
		want:  "weir,dry,11,1 marsh,,20,2 ford,,,0",
	},
	{
		name: "an export imported again",
		story: `ana: export and correct the weir's name
			ana: import
			ana: sync
			ben: UPDATE sites SET note = 'dry', herons = herons + 1 WHERE id = 1
			ben: sync
			ana: sync
			ana: import`,
		query: "SELECT name, note, herons FROM sites", want: "old weir,dry,11 marsh,,20",
	},
	{
		name: "two curators who decide alike",
		story: `ana: UPDATE sites SET note = 'dry' WHERE id = 1
			ana: sync
			ben: UPDATE sites SET note = 'flooded' WHERE id = 1
			ben: sync and be held
			office: review and take theirs
			cy: review and take theirs`,
		query: "SELECT note FROM sites WHERE id = 1", want: "flooded",
	},
}

const firstTables = `
	CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT, herons COUNTER);
	CREATE TABLE counts (site INTEGER REFERENCES sites ON UPDATE CASCADE, species TEXT, n INTEGER, PRIMARY KEY (site, species));
	INSERT INTO sites VALUES (1, 'weir', NULL, 10), (2, 'marsh', NULL, 20);
	INSERT INTO counts VALUES (1, 'midge', 30), (2, 'midge', 30)`

// rebuildSites is SQLite's recipe for changing a table.
const rebuildSites = "PRAGMA foreign_keys = OFF; " +
	"CREATE TABLE fresh (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT, herons COUNTER); " +
	"INSERT INTO fresh SELECT * FROM sites; DROP TABLE sites; ALTER TABLE fresh RENAME TO sites; " +
	"PRAGMA foreign_keys = ON"

var verbs = map[string]func(laptop){
	"sync":                               func(l laptop) { l.sync(false) },
	"sync and be held":                   func(l laptop) { l.sync(true) },
	"review and take ours":               func(l laptop) { l.review("ours") },
	"review and take theirs":             func(l laptop) { l.review("theirs") },
	"export and correct the weir's name": laptop.exportAndCorrect,
	"import":                             laptop.importSheet,
}

func TestEverydayWorkNeverClashes(t *testing.T) {
	for _, work := range cases {
		t.Run(work.name, func(t *testing.T) {
			laptops := newLaptops(t)
			for line := range strings.Lines(work.story) {
				who, deed, _ := strings.Cut(strings.TrimSpace(line), ": ")
				laptops[who].do(deed)
			}
			for _, who := range people {
				laptops[who].sync(false)
			}
			for who, l := range laptops {
				l.sync(false)
				if waiting := must.Get(l.Waiting(tabletrail.ReviewOptions{})); len(waiting) > 0 {
					t.Errorf("%s waits for review", waiting[0].Branch)
				}
				if got := l.rows(work.query); got != work.want {
					t.Errorf("%s has %q, want %q", who, got, work.want)
				}
			}
		})
	}
}

var people = []string{"office", "ana", "ben", "cy"}

type laptop struct {
	*tabletrail.DB
	t *testing.T
}

// newLaptops gives everyone a copy of a new survey.
func newLaptops(t *testing.T) map[string]laptop {
	dir := t.TempDir()
	host := filepath.Join(dir, "host")
	laptops := map[string]laptop{}
	add := func(who string, db *tabletrail.DB) laptop {
		t.Cleanup(func() { db.Close() })
		db.Author = who + " <" + who + "@example.org>"
		laptops[who] = laptop{db, t}
		return laptops[who]
	}
	office := add("office", must.Get(tabletrail.Init(t.Context(), filepath.Join(dir, "office"))))
	office.do(firstTables)
	must.Do(office.AddRemote(t.Context(), tabletrail.Origin, host, ""))
	office.sync(false)
	for _, who := range people[1:] {
		add(who, must.Get(tabletrail.Clone(t.Context(), host, filepath.Join(dir, who), tabletrail.CloneOptions{})))
	}
	return laptops
}

func (l laptop) do(deed string) {
	if verb := verbs[deed]; verb != nil {
		verb(l)
		return
	}
	must.Get(l.Exec(l.t.Context(), deed))
	must.Get(l.Commit(l.t.Context(), "Work"))
}

func (l laptop) sync(isHeld bool) {
	report := must.Get(l.Sync(l.t.Context(), tabletrail.SyncOptions{}))
	if (report.Outcome == tabletrail.InReview) != isHeld {
		l.t.Fatalf("the sync of %s has ended as %s", l.Author, report.Outcome)
	}
}

func (l laptop) review(take string) {
	l.sync(false)
	must.Get(l.Review(l.t.Context(), tabletrail.ReviewOptions{}))
	must.Get(l.Resolve(l.t.Context(), tabletrail.ResolveOptions{Take: take}))
	must.Get(l.Commit(l.t.Context(), "Decided"))
}

func (l laptop) sheet() string { return l.Dir() + "-sites.csv" }

func (l laptop) exportAndCorrect() {
	must.Get(l.Export(l.t.Context(), "sites", l.sheet(), tabletrail.ExportOptions{}))
	text := string(must.Get(os.ReadFile(l.sheet())))
	must.Do(os.WriteFile(l.sheet(), []byte(strings.Replace(text, "weir", "old weir", 1)), 0o600))
}

func (l laptop) importSheet() {
	must.Get(l.Import(l.t.Context(), "sites", l.sheet(), tabletrail.ImportOptions{Mode: tabletrail.Update}))
	if state := must.Get(l.State()); state.Merging() {
		l.t.Fatal("the import has clashed")
	} else if !state.Clean() {
		must.Get(l.Commit(l.t.Context(), "From the sheet"))
	}
}

// rows returns those of a query with spaces between, and commas between their cells.
func (l laptop) rows(query string) string {
	rows := must.Get(l.Query(l.t.Context(), query))
	defer rows.Close()
	var lines []string
	for rows.Next() {
		cells := make([]sql.NullString, len(must.Get(rows.Columns())))
		var targets []any
		for i := range cells {
			targets = append(targets, &cells[i])
		}
		must.Do(rows.Scan(targets...))
		var texts []string
		for _, cell := range cells {
			texts = append(texts, cell.String)
		}
		lines = append(lines, strings.Join(texts, ","))
	}
	must.Do(rows.Err())
	return strings.Join(lines, " ")
}
