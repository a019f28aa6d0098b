package linking_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/base/progress"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

// In a week, Quinn writes as QGIS does, Rae as R does, and Pat as the page does. Each value is larger than all before it,
// and people settle a clash for the larger. So a cell must end with the last value that anyone wrote in it. Each other
// value must have been seen by whoever wrote over it, or have been in a conflict row.

const weekSurvey = `
CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, lon REAL, lat REAL);
CREATE TABLE visits (id INTEGER PRIMARY KEY, tag INTEGER, site INTEGER REFERENCES sites ON UPDATE CASCADE, a INTEGER, b INTEGER);
INSERT INTO sites VALUES (1, 'weir', 1, 2), (2, 'marsh', 3, 4);
INSERT INTO visits SELECT value, value, 1, 0, 0 FROM generate_series(1, 5)`

type cell struct{ tag, column string }

type week struct {
	*testing.T
	*rand.Rand
	quinn, rae, pat *tabletrail.DB
	layers, frames  string
	// last is the last value or tag that was made up.
	last int
	// sites has the name of each visit's site, by tag, and written has all the values of each cell.
	sites   map[string]string
	written map[cell][]string
	// seen has the values that somebody knowingly wrote over.
	seen map[string]bool
	// editor is Quinn's connection while she edits, and buffer has what she has yet to save.
	editor  *sqlite3.Conn
	buffer  []func()
	unsaved map[cell]string
	// frame has the visits as Rae read them.
	frame          [][]string
	kills, clashes int
}

// It runs alone, since a process that is being started holds the file locks of all tests for a moment.
func TestAWeekEndsWithEveryCellRight(t *testing.T) {
	seeds := long.Size(1, 8)
	if more, err := strconv.Atoi(os.Getenv("TABLETRAIL_WEEKS")); err == nil {
		seeds = more
	}
	days := 7
	if testing.Short() {
		days = 2
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			team := apitest.NewTeam(t, 3, weekSurvey)
			w := &week{
				T: t, Rand: rand.New(rand.NewPCG(uint64(seed), 0)), quinn: team[0], rae: team[1], pat: team[2], last: 100,
				layers: filepath.Join(t.TempDir(), "survey.gpkg"), frames: filepath.Join(t.TempDir(), "survey.sqlite"),
				sites: map[string]string{"1": "weir", "2": "weir", "3": "weir", "4": "weir", "5": "weir"}, written: map[cell][]string{}, seen: map[string]bool{},
			}
			for _, db := range team {
				db.Linked = func(l tabletrail.Link) { t.Log(l.Lines()) }
			}
			must.Get(w.quinn.Link(t.Context(), w.layers, tabletrail.LinkOptions{}))
			must.Get(w.rae.Link(t.Context(), w.frames, tabletrail.LinkOptions{}))
			acts := []func(){w.editInQGIS, w.editInQGIS, w.saveInQGIS, w.workInR, w.workInR, w.editOnPage, func() { w.sync(team[w.IntN(3)]) }}
			for range days {
				for range 8 {
					acts[w.IntN(len(acts))]()
				}
				for _, i := range w.Perm(3) {
					w.sync(team[i])
				}
			}
			w.saveInQGIS()
			for _, db := range slices.Concat(team, team) {
				w.sync(db)
			}
			w.check(team)
		})
	}
}

func (w *week) next() string {
	w.last++
	return fmt.Sprint(w.last)
}

// write returns a new value for a cell, from somebody who has seen another there.
func (w *week) write(at cell, saw string) string {
	w.seen[saw] = true
	w.written[at] = append(w.written[at], w.next())
	w.Logf("%v goes from %s to %d", at, saw, w.last)
	return fmt.Sprint(w.last)
}

func (w *week) column() string { return []string{"a", "b"}[w.IntN(2)] }

// anyOf returns the cells of one of some rows, as ask and answer give them.
func (w *week) anyOf(rows string) []string {
	all := strings.Split(rows, ", ")
	return strings.Fields(all[w.IntN(len(all))])
}

// newVisit returns a statement that adds one, with NULL for its key.
func (w *week) newVisit() string {
	tag := w.next()
	w.sites[tag] = []string{"weir", "marsh"}[w.IntN(2)]
	return fmt.Sprintf("INSERT INTO visits (id, tag, site, a, b) VALUES (NULL, %s, (SELECT id FROM sites WHERE name = '%s'), 0, 0);", tag, w.sites[tag])
}

func (w *week) editInQGIS() {
	if w.editor == nil {
		w.unsaved = map[cell]string{}
		w.editor = must.Get(sqlite3.Open(w.layers))
		must.Do(w.editor.Exec("PRAGMA busy_timeout = 20000; PRAGMA journal_mode = WAL; PRAGMA foreign_keys = ON"))
	}
	var script func() string
	column := w.column()
	switch w.IntN(7) {
	case 0:
		script = w.newVisit
	case 1:
		script = func() string { return "UPDATE sites SET id = " + w.next() + " WHERE name = 'marsh'" }
	default:
		row := w.anyOf(ask(w.layers, "SELECT tag, fid, "+column+" FROM visits WHERE tag > 0 ORDER BY tag"))
		at := cell{row[0], column}
		w.unsaved[at] = w.write(at, cmp.Or(w.unsaved[at], row[2]))
		script = func() string {
			if now := rowsOf(w.editor, "SELECT tag FROM visits WHERE fid = "+row[1]); now != nil && now[0] != row[0] {
				w.Fatalf("the feature id of visit %s has gone to %v", row[0], now)
			}
			return fmt.Sprintf("UPDATE visits SET %s = %s WHERE tag = %s", column, w.unsaved[at], row[0])
		}
	}
	w.buffer = append(w.buffer, func() { must.Do(w.editor.Exec(script())) })
}

func (w *week) saveInQGIS() {
	if w.editor == nil {
		return
	}
	for _, save := range w.buffer {
		save()
	}
	must.Do(w.editor.Exec("PRAGMA journal_mode = DELETE"))
	must.Do(w.editor.Close())
	w.editor, w.buffer = nil, nil
}

// workInR reads the visits, or else changes a cell of those that it read, and writes them back in one of three ways.
func (w *week) workInR() {
	if w.frame == nil {
		if w.IntN(3) == 0 {
			edit(w.frames, w.newVisit())
			w.sync(w.rae)
		}
		for row := range strings.SplitSeq(ask(w.frames, "SELECT CAST(id AS INT), tag, site, CAST(a AS INT), CAST(b AS INT) FROM visits ORDER BY tag < 0, tag"), ", ") {
			w.frame = append(w.frame, strings.Fields(row))
		}
		return
	}
	lasting := slices.DeleteFunc(slices.Clone(w.frame), func(row []string) bool { return row[1][0] == '-' })
	row, column := lasting[w.IntN(len(lasting))], w.column()
	at := 3 + int(column[0]-'a')
	row[at] = w.write(cell{row[1], column}, row[at])
	var rows []string
	for _, row := range w.frame {
		rows = append(rows, "("+strings.Join(row, ", ")+")")
	}
	all := "INSERT INTO visits VALUES " + strings.Join(rows, ", ")
	script := []string{
		fmt.Sprintf("UPDATE visits SET %s = %s WHERE id = %s", column, row[at], row[0]),
		"DELETE FROM visits;" + all,
		"DROP TABLE visits; CREATE TABLE visits (id REAL, tag INTEGER, site INTEGER, a REAL, b REAL);" + all,
	}[w.IntN(3)]
	w.Log("R runs", script)
	edit(w.frames, "PRAGMA foreign_keys = OFF;"+script)
	w.frame = nil
}

// editOnPage may also add a visit by mistake, with a tag below zero, and delete it later.
func (w *week) editOnPage() {
	var script string
	column := w.column()
	switch w.IntN(5) {
	case 0:
		script = w.newVisit()
	case 1:
		script = "DELETE FROM visits WHERE tag < 0; INSERT INTO visits (tag, site, a, b) VALUES (-" + w.next() + ", 1, 0, 0)"
		maps.DeleteFunc(w.sites, func(tag, _ string) bool { return tag[0] == '-' })
		w.sites[fmt.Sprint(-w.last)] = "weir"
	default:
		row := w.anyOf(answer(w.pat, "tag, "+column, "visits WHERE tag > 0"))
		script = fmt.Sprintf("UPDATE visits SET %s = %s WHERE tag = %s", column, w.write(cell{row[0], column}, row[1]), row[0])
	}
	must.Get(w.pat.Exec(w.Context(), script))
}

// exchange is what a person does to sync. It ends early if there are conflict rows.
func exchange(ctx context.Context, db *tabletrail.DB, step func()) error {
	if _, err := db.Commit(ctx, "Work"); err != nil && !errors.Is(err, tabletrail.ErrNothingToCommit) {
		return err
	}
	pulled, err := db.Pull(ctx, "origin", "")
	if err := errors.Join(err, pulled.Err()); err != nil {
		return err
	}
	report, err := db.Sync(ctx, tabletrail.SyncOptions{Saved: func(tabletrail.SyncReport) { step() }})
	if err == nil && (report.Outcome == tabletrail.InReview || report.Behind != nil) {
		return fmt.Errorf("%+v", report)
	}
	return err
}

// doomed names the variable that has the test's program exchange in its folder, and kill itself at a step.
const doomed = "TABLETRAIL_TEST_KILL_AT"

func exchangeUntilKilled(steps int64) {
	var taken atomic.Int64
	step := func() {
		if taken.Add(1) == steps {
			fmt.Print("killed")
			must.Do(must.Get(os.FindProcess(os.Getpid())).Kill())
			select {}
		}
	}
	db := must.Get(tabletrail.Open("."))
	db.Linked = func(tabletrail.Link) { step() }
	ctx := progress.Watch(context.Background(), func(*progress.Task) { step() })
	if err := exchange(ctx, db, step); !errors.Is(err, tabletrail.ErrConflicts) {
		must.Do(err)
	}
}

func (w *week) sync(db *tabletrail.DB) {
	if w.IntN(2) == 0 {
		child := exec.Command(must.Get(os.Executable()))
		child.Dir = db.Dir()
		child.Env = append(os.Environ(), fmt.Sprint(doomed, "=", 1+w.IntN(7)))
		if out, err := child.CombinedOutput(); string(out) == "killed" {
			w.kills++
		} else if err != nil {
			w.Fatalf("%v: %s", err, out)
		}
		for _, path := range []string{w.layers, w.frames} { // the system may free a killed program's locks a moment after it has ended
			edit(path, "PRAGMA busy_timeout = 60000; BEGIN IMMEDIATE; COMMIT")
		}
		if db == w.quinn {
			w.editInQGIS()
			w.saveInQGIS()
		}
	}
	for range 5 {
		err := exchange(w.Context(), db, func() {})
		if !errors.Is(err, tabletrail.ErrConflicts) {
			must.Do(err)
			return
		}
		w.settle(db)
	}
	w.Fatal("the clashes don't end")
}

func (w *week) settle(db *tabletrail.DB) {
	w.clashes++
	w.Log("conflict rows:", answer(db, "kind, row_key, column_name, ours, theirs", "trail_conflicts"))
	const values = " WHERE kind = 'cell' AND column_name IN ('a', 'b')"
	for lost := range strings.SplitSeq(answer(db, "min(ours, theirs)", "trail_conflicts"+values), ", ") {
		w.seen[lost] = true
	}
	rows := answer(db, "v.value ->> 'tag', v.value ->> 'a', v.value ->> 'b'", "trail_conflicts, json_each(theirs, '$.visits') v WHERE kind = 'tangle'")
	must.Get(db.Exec(w.Context(), "UPDATE trail_conflicts SET value = max(ours, theirs)"+values+"; UPDATE trail_conflicts SET take = 'ours'"))
	for _, row := range strings.FieldsFunc(rows, func(r rune) bool { return r == ',' }) {
		theirs := strings.Fields(row)
		w.retype(db, cell{theirs[0], "a"}, theirs[1])
		w.retype(db, cell{theirs[0], "b"}, theirs[2])
	}
}

// retype gives a cell the larger of its own value and the one that a tangle showed.
func (w *week) retype(db *tabletrail.DB, at cell, shown string) {
	row := fmt.Sprintf(" WHERE tag = %s AND %s", at.tag, at.column)
	w.seen[answer(db, "min("+at.column+", "+shown+")", "visits"+row+" <> "+shown)] = true
	must.Get(db.Exec(w.Context(), "UPDATE visits SET "+at.column+" = "+shown+row+" < "+shown))
}

func (w *week) check(team []*tabletrail.DB) {
	var want []string
	for tag, site := range w.sites {
		row := tag + " " + site
		for _, column := range []string{"a", "b"} {
			values := append([]string{"0"}, w.written[cell{tag, column}]...)
			row += " " + values[len(values)-1]
			if at := slices.IndexFunc(values[:len(values)-1], func(v string) bool { return v != "0" && !w.seen[v] }); at >= 0 {
				w.Errorf("%s of visit %s was %s, which was overwritten in silence", column, tag, values[at])
			}
		}
		want = append(want, row)
	}
	slices.Sort(want)
	for _, db := range team {
		if got := answer(db, "tag, name, a, b", "visits LEFT JOIN sites ON sites.id = site"); got != strings.Join(want, ", ") {
			w.Fatalf("the visits are\n%s\nand should be\n%s", got, strings.Join(want, ", "))
		}
	}
	wantFresh(w.T, w.quinn, w.layers)
	wantFresh(w.T, w.rae, w.frames)
	w.Logf("%d values, %d merges with conflict rows, %d kills", w.last-100, w.clashes, w.kills)
}
