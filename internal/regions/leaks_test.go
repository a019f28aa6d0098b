package regions_test

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/store"
)

// Whatever is written for one region has a mark with that region's name, and so has the name of one of its people.

var marks = regexp.MustCompile(`_(north|south)_[a-z]+\d+_|(ana|ben|cy)@example`)

func isOf(region, mark string) bool {
	name, _, _ := strings.Cut(mark, "@")
	return homes[name] == region || strings.HasPrefix(mark, "_"+region)
}

// marksAt returns those in every file and chunk of a region's host, and in every chunk of some of its laptops.
func (w *world) marksAt(region string, people ...string) map[string]bool {
	found := map[string]bool{}
	search := func(data []byte) {
		for _, mark := range marks.FindAll(data, -1) {
			found[string(mark)] = true
		}
	}
	searchPack := func(data []byte) error {
		chunks, err := pack.Decode(data, pack.Max, "a pack")
		for _, c := range chunks {
			search(c.Data)
		}
		return err
	}
	host := os.DirFS(filepath.Join(w.home, "regions", region))
	w.check(fs.WalkDir(host, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data := must.Get(fs.ReadFile(host, path))
		search(data)
		if _, notPack := format.PackBody(data, path); notPack == nil {
			return searchPack(data)
		}
		for _, inline := range format.PacksInside(data) {
			_ = searchPack(inline) // other bytes may look like the start of one
		}
		return nil
	}))
	for _, name := range people {
		w.sync(name)
		chunks := must.Get(store.Open(disk.OS, repo.StoreDir(filepath.Join(w.dir, name))))
		eachChunk(chunks, chunks.Root(), map[chunk.Hash]bool{}, search)
		must.Do(chunks.Close())
	}
	return found
}

func eachChunk(chunks chunk.Reader, h chunk.Hash, seen map[chunk.Hash]bool, visit func([]byte)) {
	if h.IsZero() || seen[h] {
		return
	}
	seen[h] = true
	data := must.Get(chunks.Get(h))
	visit(data)
	_, refs, _, err := chunk.Split(data)
	must.Do(err)
	for i := range refs.Len() {
		eachChunk(chunks, refs.At(i), seen, visit)
	}
}

// wantNoLeak wants each region to have its own marks, and of the other's only those that it has been given.
func (w *world) wantNoLeak(given map[string]bool) {
	w.Helper()
	for region, people := range map[string][]string{"north": {"ana", "ben"}, "south": {"cy", "di"}} {
		found := slices.Sorted(maps.Keys(w.marksAt(region, people...)))
		if !slices.ContainsFunc(found, func(mark string) bool { return isOf(region, mark) }) {
			w.Errorf("the search finds none of the %s's own marks", region)
		}
		if leaks := slices.DeleteFunc(found, func(mark string) bool { return isOf(region, mark) || given[region+mark] }); len(leaks) > 0 {
			w.Errorf("the %s has %s", region, leaks)
		}
	}
}

const markedTables = `CREATE TABLE samples (label TEXT PRIMARY KEY, visit TEXT REFERENCES visits ON UPDATE CASCADE ON DELETE CASCADE, note TEXT);
UPDATE sites SET name = '_' || region || '_site' || id || '_';
UPDATE visits SET note = (SELECT '_' || region || '_note' || site || '_' FROM sites WHERE id = site);
INSERT INTO samples SELECT v.id || '_' || region || '_key' || substr(v.id, 2) || '_', v.id, NULL FROM visits v JOIN sites s ON s.id = site`

func plantMarks(w *world) {
	w.do("office", markedTables)
	w.exchange()
	w.sync("ana", "ben", "cy", "di", "tom")
}

// A markedDay is one in which keys and unique values often clash across the border.
type markedDay struct {
	*day
	// given has, after a region's name, each mark that its part of the whole has had.
	given map[string]bool
}

var markedWork = []string{
	"UPDATE visits SET note = '{cell}' WHERE id = '{visit}'",
	"UPDATE visits SET note = '{cell}' WHERE site = {site}",
	"INSERT OR IGNORE INTO visits VALUES ('{key}', {site}, '{cell}', 1, NULL); INSERT INTO samples SELECT '{turn}{label}', id, '{cell}' FROM visits WHERE id = '{key}' AND site = {site}",
	"INSERT OR IGNORE INTO sites VALUES ({turn} % 6, '{cell}', '{region}')",
	"INSERT INTO visits VALUES ('{turn}{label}', {site}, '{cell}', 1, NULL); UPDATE OR IGNORE visits SET jar = '{jar}' WHERE id = '{turn}{label}'",
	"UPDATE OR IGNORE visits SET jar = '{jar}', note = '{cell}' WHERE id = '{visit}'",
	"UPDATE OR IGNORE visits SET id = '{key}' WHERE id = '{visit}'",
	"INSERT INTO samples VALUES ('{turn}{label}', '{visit}', '{cell}')",
	"DELETE FROM visits WHERE id = '{visit}'",
	"UPDATE species SET seen = seen + 1 WHERE id = 1; UPDATE counts SET n = n + 1 WHERE visit = '{visit}'",
	"UPDATE species SET name = 'name {turn}' WHERE id = 2",
	"DELETE FROM counts WHERE species = 3; DELETE FROM species WHERE id = 3",
}

func mark(region, what string, turn int) string { return fmt.Sprintf("_%s_%s%d_", region, what, turn) }

// markedEdit commits work for one region. A full copy's touches no shared row, since its message would rightly go to all.
func (d markedDay) markedEdit(name, region string, turn int) {
	rows := strings.Split(d.ask(name, "SELECT v.id, site FROM visits v JOIN sites s ON s.id = site WHERE region = '"+region+"' ORDER BY 1"), ", ")
	visit, site, found := strings.Cut(oneOf(d.day, rows...), " ")
	script := oneOf(d.day, markedWork...)
	if !found || homes[name] == "" && strings.Contains(script, "species") {
		return
	}
	_, err := d.db(name).Exec(d.Context(), strings.NewReplacer(
		"{visit}", visit, "{site}", site, "{region}", region, "{turn}", fmt.Sprint(turn), "{cell}", mark(region, "cell", turn), "{label}", mark(region, "key", turn),
		"{key}", oneOf(d.day, "k1", "k2", "v11", "v31"), "{jar}", oneOf(d.day, "X", "J11", "J31"),
	).Replace(script))
	d.check(err)
	if d.chance.IntN(4) == 0 {
		file := filepath.Join(d.dir, mark(region, "file", turn)+".csv")
		must.Do(os.WriteFile(file, fmt.Appendf(nil, "label,visit\n%d%s,%s\n", turn, mark(region, "imported", turn), visit), 0o600))
		_, _ = d.db(name).Import(d.Context(), "samples", file, tabletrail.ImportOptions{Source: mark(region, "source", turn)}) // the visit may be gone
	}
	if _, err = d.db(name).Commit(d.Context(), mark(region, "message", turn)); !errors.Is(err, tabletrail.ErrNothingToCommit) {
		d.check(err)
	}
}

// decide has Tom settle one branch of a region's work, with a message for that region.
func (d markedDay) decide(region string, turn int) {
	d.sync("tom")
	people := map[string]string{"north": "'ana', 'ben'", "south": "'cy ', 'di '"}[region]
	branch := d.ask("tom", "SELECT branch FROM trail_held WHERE substr(author, 1, 3) IN ("+people+") ORDER BY table_name, row_key LIMIT 1")
	if branch == "" {
		return
	}
	db, why := d.db("tom"), mark(region, "why", turn)
	if d.chance.IntN(3) == 0 {
		_, _ = db.Reject(d.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}, why) // it may include another
		return
	}
	if _, err := db.Review(d.Context(), tabletrail.ReviewOptions{Branches: []string{branch}, Why: why}); err == nil {
		_, _ = db.Resolve(d.Context(), tabletrail.ResolveOptions{Take: oneOf(d.day, "ours", "theirs")}) // a row may refuse theirs
		d.answerAll("tom", "ours")
		_, _ = db.Commit(d.Context(), why) // one without conflict rows is committed already
	}
}

// noteGiven is for the rows that change region, as when a review gives a key to the other region's row.
func (d markedDay) noteGiven(name string) {
	for _, region := range []string{"north", "south"} {
		rows := d.ask(name, "SELECT * FROM sites s LEFT JOIN visits v ON site = s.id LEFT JOIN samples ON visit = v.id WHERE region = '"+region+"'")
		for _, mark := range marks.FindAllString(rows, -1) {
			d.given[region+mark] = true
		}
	}
}

func TestARegionLearnsNothingOfAnother(t *testing.T) {
	for seed := range uint64(long.Costly(2, 40)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, true)
			plantMarks(w)
			if seed%4 == 3 {
				holdBacklogs(w)
			}
			d := markedDay{newDay(w, seed), map[string]bool{}}
			for turn := range 70 {
				name := oneOf(d.day, "ana", "ben", "cy", "cy", "office")
				region := cmp.Or(homes[name], oneOf(d.day, "north", "south"))
				switch dice := d.chance.Float64(); {
				case dice < 0.12:
					d.exchange()
				case dice < 0.4:
					d.sync(name)
				case dice < 0.5:
					d.decide(region, turn)
				default:
					d.markedEdit(name, region, turn)
					continue
				}
				d.sync("tom")
				d.noteGiven("tom")
			}
			d.sync(workers...)
			d.exchange()
			d.sync("tom")
			d.noteGiven("tom")
			d.wantNoLeak(d.given)
			v, err := w.db("tom").VerifyRegions(w.Context())
			w.check(errors.Join(err, errors.Join(v.Faults...)))
		})
	}
}

// reviewAfterMove has the office move a site to the south and then review Cy's work, and send neither.
func reviewAfterMove(w *world) {
	w.sync("cy", "tom")
	w.edit("cy", "UPDATE visits SET depth = 1 WHERE id = 'v31'")
	w.do("tom", "UPDATE visits SET depth = 2 WHERE id = 'v31'")
	w.sync("cy")
	w.exchange()
	w.sync("office", "tom")
	w.edit("office", moveSouth)
	must.Get(w.db("office").Review(w.Context(), tabletrail.ReviewOptions{}))
	w.answerAll("office", "theirs")
	w.edit("office", "")
}

var leakStories = map[string]func(*world){
	"a second hold on top of a key that another region has": func(w *world) {
		w.do("ana", "INSERT INTO sites VALUES (3, 'mine', 'north')")
		w.edit("ana", "UPDATE visits SET depth = 14 WHERE id = 'v11'")
		w.do("office", "UPDATE visits SET depth = 15 WHERE id = 'v11'")
		w.sync("ana")
	},
	"a move that its own sync takes back": func(w *world) {
		w.edit("office", moveSouth+"; UPDATE counts SET n = n + 1 WHERE visit = 'v31'")
		w.edit("office", "UPDATE counts SET n = n + 1 WHERE visit = 'v31'")
		w.do("office", moveNorth)
	},
	"one that is taken back after a pull": func(w *world) {
		w.edit("office", "UPDATE counts SET n = n + 1 WHERE visit = 'v31'")
		w.edit("office", moveSouth)
		w.do("cy", "UPDATE counts SET n = n + 10 WHERE visit = 'v31'")
		w.exchange()
		w.pull("office")
		w.do("office", moveNorth)
		w.exchange()
		w.want("cy", "SELECT DISTINCT n FROM counts WHERE visit = 'v31'", "21")
	},
	"or after a merge of main into her own work": func(w *world) {
		w.edit("office", "UPDATE counts SET n = n + 1 WHERE visit = 'v31'")
		w.edit("office", moveSouth)
		w.do("cy", "UPDATE counts SET n = n + 10 WHERE visit = 'v31'")
		w.exchange()
		must.Get(w.db("office").Fetch(w.Context(), ""))
		must.Get(w.db("office").Merge(w.Context(), "origin/main"))
		w.do("office", moveNorth)
		w.exchange()
		w.want("cy", "SELECT DISTINCT n FROM counts WHERE visit = 'v31'", "21")
	},
	"one that a review lets in, and its sync takes back": func(w *world) {
		w.edit("office", moveSouth)
		w.do("tom", "UPDATE sites SET region = NULL WHERE id = 1")
		w.sync("office", "tom")
		must.Get(w.db("tom").Review(w.Context(), tabletrail.ReviewOptions{}))
		w.answerAll("tom", "theirs")
		w.edit("tom", "")
		w.do("tom", moveNorth)
	},
	"one that its sync takes back after a review of that region's work": func(w *world) {
		reviewAfterMove(w)
		w.edit("office", "UPDATE visits SET depth = 3 WHERE id = 'v11'")
		w.edit("office", "UPDATE counts SET n = n + 1 WHERE visit = 'v31'")
		w.do("office", moveNorth)
		w.exchange()
		w.want("cy", "SELECT DISTINCT depth, n FROM visits JOIN counts ON visit = id WHERE id = 'v31'", "1 11")
		w.want("cy", heldRows, "")
	},
	"or that waits after such a review": func(w *world) {
		reviewAfterMove(w)
		w.do("tom", "UPDATE sites SET region = NULL WHERE id = 1")
		w.sync("office")
	},
	"a key that another region has used for a while": func(w *world) {
		w.do("office", "INSERT INTO visits VALUES ('k', 1, NULL, 1, NULL)")
		w.exchange()
		w.sync("ana")
		w.edit("ana", "UPDATE visits SET depth = 2 WHERE id = 'k'")
		w.do("office", "DELETE FROM visits WHERE id = 'k'")
		w.do("cy", "INSERT INTO visits VALUES ('k', 3, NULL, 1, NULL)")
		w.do("cy", "DELETE FROM visits WHERE id = 'k'")
		w.sync("ana")
		w.exchange()
		w.review("tom", "ours")
	},
	"a move that waits": func(w *world) {
		w.edit("office", moveSouth+"; UPDATE counts SET n = n + 1 WHERE visit = 'v31'")
		w.do("tom", "UPDATE sites SET region = 'west' WHERE id = 1")
		w.sync("office")
		w.exchange()
		w.do("office", "UPDATE counts SET n = n + 1 WHERE visit = 'v31'")
	},
}

func TestWorkThatWaitsShowsARegionNothing(t *testing.T) {
	for name, play := range leakStories {
		t.Run(name, func(t *testing.T) {
			withRegions(t, func(w *world) {
				plantMarks(w)
				w.do("cy", "UPDATE samples SET note = 'seen'")
				play(w)
				w.exchange()
				w.wantNoLeak(nil)
			})
		})
	}
}

func TestAMoveThatEndsItsSyncArrivesUnderItsAuthorsName(t *testing.T) {
	withRegions(t, func(w *world) {
		w.do("office", moveSouth)
		w.sync("tom")
		w.do("tom", "UPDATE visits SET depth = 1 WHERE site = 1")
		w.exchange()
		w.want("cy", "SELECT message FROM trail_log LIMIT 2", "Work of tom, Work of office")
	})
}

// Tom has the review from a side branch, and merges it only once the region has its image and the rows.
func TestRowsThatAReviewWithholdsArriveAsTheyAreAtTheEndOfItsSync(t *testing.T) {
	withRegions(t, func(w *world) {
		w.do("office", "UPDATE visits SET note = '_north_earlier1_' WHERE id = 'v11'")
		reviewAfterMove(w)
		must.Get(w.db("office").AddBranch(t.Context(), "side", "main"))
		must.Get(w.db("office").Push(t.Context(), "", "side"))
		must.Get(w.db("tom").Pull(t.Context(), "", "side"))
		w.do("office", "UPDATE visits SET note = 'later' WHERE id = 'v11'; UPDATE counts SET n = n + 1")
		w.edit("cy", "UPDATE counts SET n = n + 10 WHERE visit = 'v31'")
		w.exchange()
		w.edit("tom", "UPDATE counts SET n = n + 100")
		w.pull("tom")
		w.sync("tom", "cy")
		w.exchange()
		w.want("cy", "SELECT DISTINCT note, n FROM visits JOIN counts ON visit = id WHERE id IN ('v11', 'v31') ORDER BY n", "later 111, <nil> 121")
		if w.marksAt("south")["_north_earlier1_"] {
			t.Error("the south has a value from before the site was its own")
		}
	})
}
