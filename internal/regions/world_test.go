package regions_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestMain(m *testing.M) { apitest.Main(m) }

const survey = `
CREATE TABLE species (id INTEGER PRIMARY KEY, name TEXT, seen COUNTER);
CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, region TEXT);
CREATE TABLE visits (id TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, note TEXT, depth INTEGER, jar TEXT UNIQUE);
CREATE TABLE counts (visit TEXT REFERENCES visits ON UPDATE CASCADE ON DELETE CASCADE, species INTEGER REFERENCES species ON UPDATE CASCADE,
  n COUNTER, PRIMARY KEY (visit, species));
CREATE TABLE jots (site INTEGER REFERENCES sites ON UPDATE CASCADE, birds INTEGER);
INSERT INTO species VALUES (1, 'mayfly', 0), (2, 'midge', 0), (3, 'leech', 0), (4, 'snail', 0);
INSERT INTO sites VALUES (1, 'weir', 'north'), (2, 'marsh', 'north'), (3, 'ford', 'south'), (4, 'tarn', 'south');
INSERT INTO visits SELECT 'v' || s.id || k.id, s.id, NULL, 10, 'J' || s.id || k.id FROM sites s, species k WHERE k.id < 3;
INSERT INTO counts SELECT v.id, k.id, 10 FROM visits v, species k WHERE k.id < 3 OR k.id = 3 AND v.site = 3`

// homes has the region of each person who has one. The others have full copies.
var homes = map[string]string{"ana": "north", "ben": "north", "rita": "north", "cy": "south", "di": "south"}

// A world is a survey and its people. Without regions all of them have full copies, and an exchange does nothing.
// The exchange runs on the copy of "hub". Ana, Ben, Cy and the office have copies from the start, and others from when they are named.
type world struct {
	*testing.T
	hasRegions bool
	dir        string
	// home and endpoint are the address of the whole survey's host.
	home, endpoint string
	people         map[string]*tabletrail.DB
	// provesNames says that each person is invited, and has a key of their own.
	provesNames bool
}

func newWorld(t *testing.T, hasRegions bool) *world {
	return newWorldAt(t, hasRegions, filepath.Join(t.TempDir(), "host"), "")
}

func newWorldAt(t *testing.T, hasRegions bool, home, endpoint string) *world {
	w := &world{T: t, hasRegions: hasRegions, dir: t.TempDir(), home: home, endpoint: endpoint, people: map[string]*tabletrail.DB{}}
	hub := w.keep("hub", must.Get(tabletrail.Init(t.Context(), filepath.Join(w.dir, "hub"))))
	must.Get(hub.Exec(t.Context(), survey))
	must.Do(hub.SetRule(t.Context(), "curators", "hub@example.org,office@example.org,tom@example.org,rita@example.org,di@example.org"))
	must.Do(hub.AddRemote(t.Context(), "origin", home, endpoint))
	w.divide()
	for _, name := range []string{"ana", "ben", "cy", "office"} {
		w.db(name)
	}
	return w
}

// earlyStory is the one in which "early" has cloned the survey before it had regions. A copy is most of a world's cost.
const earlyStory = "a laptop from before the regions goes on working"

// divide shares the hub's survey, and makes its regions.
func (w *world) divide() {
	if strings.HasSuffix(w.Name(), strings.ReplaceAll(earlyStory, " ", "_")) {
		w.do("hub", "")
		w.db("early")
	}
	if w.hasRegions {
		must.Get(w.db("hub").DeclareRegions(w.Context(), "sites.region"))
	}
	w.do("hub", "UPDATE sites SET name = 'Tarn' WHERE id = 4")
	w.exchange()
}

func (w *world) keep(name string, db *tabletrail.DB) *tabletrail.DB {
	db.Author = fmt.Sprintf("%s <%[1]s@example.org>", name)
	w.people[name] = db
	w.Cleanup(func() { must.Do(db.Close()) })
	return db
}

// db returns somebody's copy, which is cloned when it is first asked for.
func (w *world) db(name string) *tabletrail.DB {
	if w.people[name] == nil && w.provesNames {
		return w.join(name, w.invite(name, homes[name]))
	}
	if w.people[name] == nil {
		url := w.home
		if w.hasRegions && homes[name] != "" {
			url += "/regions/" + homes[name]
		}
		w.keep(name, must.Get(tabletrail.Clone(w.Context(), url, filepath.Join(w.dir, name), tabletrail.CloneOptions{Endpoint: w.endpoint})))
	}
	return w.people[name]
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// edit commits a script, if it changes anything, and returns the commit.
func (w *world) edit(name, script string) string {
	w.Helper()
	_, err := w.db(name).Exec(w.Context(), script)
	w.check(err)
	if _, err = w.db(name).Commit(w.Context(), "Work of "+name); !errors.Is(err, tabletrail.ErrNothingToCommit) {
		w.check(err)
	}
	return w.ask(name, "SELECT commit_hash FROM trail_log LIMIT 1")
}

func (w *world) sync(names ...string) (last tabletrail.SyncReport) {
	w.Helper()
	for _, name := range names {
		var err error
		last, err = w.db(name).Sync(w.Context(), tabletrail.SyncOptions{Message: "Work of " + name})
		w.check(errors.Join(err, last.Behind))
	}
	return last
}

func (w *world) do(name, script string) tabletrail.SyncReport {
	w.Helper()
	w.edit(name, script)
	return w.sync(name)
}

func (w *world) exchange() (report tabletrail.ExchangeReport) {
	w.Helper()
	if w.hasRegions {
		var err error
		report, err = w.db("hub").Exchange(w.Context())
		w.check(err)
	}
	return report
}

// ask returns a query's rows, with spaces between the cells and commas between the rows.
func (w *world) ask(name, query string) string {
	w.Helper()
	rows, err := w.db(name).Query(w.Context(), query)
	w.check(err)
	defer rows.Close()
	cells := make([]any, len(must.Get(rows.Columns())))
	var lines []string
	for rows.Next() {
		for i := range cells {
			cells[i] = &cells[i]
		}
		w.check(rows.Scan(append([]any{}, cells...)...))
		lines = append(lines, strings.TrimSpace(fmt.Sprintln(cells...)))
	}
	w.check(rows.Err())
	return strings.Join(lines, ", ")
}

// want syncs somebody, and wants an answer on their copy.
func (w *world) want(name, query, want string) {
	w.Helper()
	w.sync(name)
	if got := w.ask(name, query); got != want {
		w.Errorf("on the copy of %s, with regions %v, %s\n got %s\nwant %s", name, w.hasRegions, query, got, want)
	}
}

const heldRows = "SELECT table_name, row_key, substr(author, 1, instr(author, ' ') - 1) FROM trail_held ORDER BY 1, 2, 3"

// review opens all that waits, answers it with one side as far as that goes, and syncs.
func (w *world) review(name, side string, branches ...string) {
	w.Helper()
	w.sync(name)
	_, err := w.db(name).Review(w.Context(), tabletrail.ReviewOptions{Branches: branches})
	w.check(err)
	w.answerAll(name, side)
	w.sync(name)
}

// answerAll settles the conflict rows of an open merge with one side, as far as that goes.
func (w *world) answerAll(name, side string) {
	w.Helper()
	for try := 0; w.ask(name, "SELECT count(*) FROM trail_conflicts") != "0"; try++ {
		if try == 10 {
			w.Fatalf("the review doesn't end: %s", w.ask(name, "SELECT * FROM trail_conflicts"))
		}
		_, err := w.db(name).Resolve(w.Context(), tabletrail.ResolveOptions{Take: side})
		w.check(err)
		side = "ours"
	}
}

// waiting returns the branches that wait, as somebody's host has them now.
func (w *world) waiting(name string) (branches []string) {
	for _, r := range must.Get(w.db(name).FetchWaiting(w.Context(), tabletrail.ReviewOptions{})) {
		branches = append(branches, r.Branch)
	}
	return branches
}

// end exchanges once more, checks every host, and returns the whole survey's rows and held rows.
func (w *world) end() string {
	w.Helper()
	w.exchange()
	if again := w.exchange(); !again.IsIdle() {
		w.Errorf("the exchange has not come to rest: %+v", again)
	}
	w.sync("tom", "ben")
	hosts, err := w.db("tom").VerifyRemote(w.Context(), "", false) // the regions' too
	w.check(err)
	w.check(errors.Join(hosts.Damage...))
	if w.hasRegions {
		if hosts.Regions < 2 {
			w.Errorf("%d regions' hosts were checked", hosts.Regions)
		}
		v, err := w.db("tom").VerifyRegions(w.Context()) // on clones that are new
		w.check(errors.Join(err, errors.Join(v.Faults...)))
		for name, region := range map[string]string{"ben": "north", "cy": "south"} {
			const counts = "SELECT c.*, v.* FROM counts c JOIN visits v ON v.id = visit JOIN sites s ON s.id = site WHERE %s ORDER BY 1, 2"
			w.want(name, fmt.Sprintf(counts, "true"), w.ask("tom", fmt.Sprintf(counts, "region = '"+region+"'")))
		}
	}
	all := "held: " + w.ask("tom", heldRows)
	for _, name := range []string{"species", "sites", "visits", "counts"} {
		all += "\n" + name + ": " + w.ask("tom", "SELECT * FROM "+name+" ORDER BY 1, 2")
	}
	return all
}

// bothWays plays something with regions and on full copies, and wants the same rows and held rows in the end.
func bothWays(t *testing.T, play func(*world)) {
	t.Parallel()
	var ends []string
	for _, hasRegions := range []bool{false, true} {
		w := newWorld(t, hasRegions)
		play(w)
		ends = append(ends, w.end())
	}
	if ends[0] != ends[1] {
		t.Errorf("on full copies\n%s\n\nwith regions\n%s", ends[0], ends[1])
	}
}

// withRegions plays something that full copies have no like of.
func withRegions(t *testing.T, play func(*world)) {
	t.Parallel()
	w := newWorld(t, true)
	play(w)
	w.end()
}
