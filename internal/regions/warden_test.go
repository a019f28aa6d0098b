package regions_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/members"
	"tabletrail/internal/query"
	"tabletrail/internal/repo"
)

func (w *world) wantRefused(err error, words string) {
	w.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		w.Errorf("got %v, and want a refusal with %q", err, words)
	}
}

func (w *world) wantClean(name string) {
	w.Helper()
	if _, err := w.db(name).Commit(w.Context(), "Nothing"); !errors.Is(err, tabletrail.ErrNothingToCommit) {
		w.Errorf("a refusal has left something to commit: %v", err)
	}
}

func (w *world) importText(name, table, text string) error {
	_, err := w.db(name).ImportFrom(w.Context(), table, strings.NewReader(text), tabletrail.ImportOptions{Format: "csv"})
	return err
}

func TestARegionRefusesWhatTheExchangeCannotCarry(t *testing.T) {
	withRegions(t, func(w *world) {
		const ask = "this takes a full copy of the survey, so ask one of its curators (hub@example.org"
		for script, words := range map[string]string{
			"ALTER TABLE visits ADD COLUMN mine TEXT":                        `the region "north" can't change the definition of visits: ` + ask,
			"CREATE TABLE mine (id INTEGER PRIMARY KEY)":                     ask,
			"CREATE INDEX deep ON visits (depth)":                            ask,
			"CREATE VIEW deep AS SELECT * FROM visits":                       "the view deep",
			"DROP TABLE counts":                                              ask,
			"DELETE FROM trail_rules WHERE name = 'region'":                  "can't change the rules",
			"UPDATE sites SET region = NULL WHERE id = 1":                    `the row of sites with id = 1 would be in no region, and so leave this copy: give it the region "north"`,
			"INSERT INTO sites VALUES (9, 'pond', '')":                       "would be in no region",
			"INSERT INTO visits (id) VALUES ('a')":                           "the row of visits with id = 'a' would be in no region, and so leave this copy: have it refer, by site,",
			"UPDATE visits SET depth = 1; INSERT INTO jots VALUES (NULL, 1)": "a row of jots would be in no region",
		} {
			_, err := w.db("rita").Exec(w.Context(), script)
			w.wantRefused(err, words)
		}
		w.wantRefused(w.db("rita").SetRule(w.Context(), "most-rows", "5"), ask)
		w.wantRefused(w.importText("rita", "mine", "id\n1\n"), ask)
		w.wantRefused(w.importText("rita", "visits", "id,site\na,\n"), "would be in no region")
		w.wantClean("rita")

		w.do("office", "ALTER TABLE visits ADD COLUMN year INTEGER")
		w.exchange()
		w.edit("rita", fmt.Sprintf(addToCount, 1))
		must.Get(w.db("rita").Pull(w.Context(), "", "")) // a merge may bring definitions
		_, err := w.db("rita").Revert(w.Context(), w.ask("rita", "SELECT commit_hash FROM trail_log WHERE message = 'Work of office'"), 0)
		w.wantRefused(err, ask)
		w.wantClean("rita")
		w.sync("rita")
	})
}

func TestALinkedFilesStrayRowStopsNoSync(t *testing.T) {
	withRegions(t, func(w *world) {
		var problems string
		w.db("rita").Linked = func(l tabletrail.Link) { problems += l.Problem }
		path := filepath.Join(w.dir, "rita.sqlite")
		must.Get(w.db("rita").Link(w.Context(), path, tabletrail.LinkOptions{}))
		file := must.Get(sqlite3.Open(path))
		w.check(errors.Join(file.Exec("INSERT INTO sites (id, name) VALUES (9, 'pond')"), file.Close()))
		must.Get(w.db("rita").Exec(w.Context(), fmt.Sprintf(addToCount, 1)))
		w.sync("rita")
		w.wantRefused(errors.New(problems), "would be in no region")
		w.want("ana", mayflies, "11")
	})
}

func TestANewRowBelongsToItsWritersRegion(t *testing.T) {
	withRegions(t, func(w *world) {
		w.do("office", "ALTER TABLE sites ALTER COLUMN region SET NOT NULL")
		w.exchange()
		w.sync("ana", "cy")
		w.check(w.importText("cy", "sites", "id,name\n8,lake\n"))
		w.do("ana", "INSERT INTO sites (id, name) VALUES (9, 'pond')")
		w.sync("cy")
		w.exchange()
		w.want("tom", "SELECT name, region FROM sites WHERE id > 4", "lake south, pond north")
		_, err := w.db("tom").Exec(w.Context(), "INSERT INTO sites (id) VALUES (10)")
		w.wantRefused(err, "region")
	})
}

func TestAMembersMoveToANewRegionWaits(t *testing.T) {
	const slip = "UPDATE sites SET region = iif(id = 1, 'soutth', region), name = 'checked' WHERE id < 3"
	for _, name := range []string{"ana", "fay"} {
		t.Run(name, func(t *testing.T) {
			withRegions(t, func(w *world) {
				w.sync(name)
				w.do(name, slip)
				if report := w.exchange(); len(report.Made) > 0 {
					w.Errorf("%+v", report)
				}
				w.review("tom", "theirs")
				w.want("tom", heldRows, "sites [1] "+name)
				w.want("ben", "SELECT name, (SELECT count(*) FROM visits) FROM sites", "weir 4, checked 4")
				w.review("tom", "theirs", w.waiting("tom")...)
				if report := w.exchange(); fmt.Sprint(report.Made) != "[soutth]" {
					w.Errorf("%+v", report)
				}
			})
		})
	}
}

// unwarded commits a script as a changed program could.
func (w *world) unwarded(name, script string) {
	var o repo.Options
	if w.provesNames {
		o.Signer = members.Signer{Key: sync.OnceValues(members.UsersKey), Version: tabletrail.Version}
		w.asUser(name, func() { must.Get(o.Signer.Key()) })
	}
	r := must.Get(repo.Open(filepath.Join(w.dir, name), o))
	defer r.Close()
	session := query.NewSession(r, query.Options{})
	defer session.Close()
	must.Get(session.Exec(w.Context(), script))
	w.check(r.Edit(w.Context(), func(work *repo.Work) error {
		return work.Commit(w.Context(), repo.Authorship{Author: w.db(name).Author, Time: time.Now()}, "Work of "+name)
	}))
}

func TestWhatARegionShouldHaveRefusedWaitsAndStopsNothing(t *testing.T) {
	for script, held := range map[string]string{
		"ALTER TABLE visits ADD COLUMN mine TEXT":        "visits <nil> rita",
		"DELETE FROM trail_rules WHERE name = 'regions'": `trail_rules ["regions"] rita`,
		"UPDATE sites SET region = NULL WHERE id = 1":    "sites [1] rita",
		"INSERT INTO visits (id) VALUES ('a')":           `visits ["a"] rita`,
	} {
		t.Run(script, func(t *testing.T) {
			withRegions(t, func(w *world) {
				w.sync("rita")
				w.unwarded("rita", script+"; "+fmt.Sprintf(addToCount, 5))
				w.sync("rita", "ben")
				w.do("ben", fmt.Sprintf(addToCount, 100))
				w.exchange()
				w.review("tom", "theirs")
				w.want("tom", heldRows, held)
				w.want("ana", "SELECT v.*, n FROM visits v JOIN counts ON visit = id WHERE id = 'v11' AND species = 1", "v11 1 <nil> 10 J11 115")
			})
		})
	}
}

// rebuildCounts takes a foreign key, or none.
const rebuildCounts = `CREATE TABLE fresh (visit TEXT %s, species INTEGER REFERENCES species, n COUNTER, PRIMARY KEY (visit, species));
	INSERT INTO fresh SELECT * FROM counts; DROP TABLE counts; ALTER TABLE fresh RENAME TO counts`

func TestAFullCopyKeepsTheSurveyDivided(t *testing.T) {
	withRegions(t, func(w *world) {
		for script, words := range map[string]string{
			"ALTER TABLE sites DROP COLUMN region":                               "sites.region names the survey's regions",
			"DELETE FROM trail_rules WHERE name = 'regions'":                     "sites.region names the survey's regions",
			"UPDATE trail_rules SET value = 'sites.name' WHERE name = 'regions'": "sites.region names the survey's regions",
			"DELETE FROM trail_rules WHERE name = 'regions/north'":               `the region "north" has been made`,
			"INSERT INTO trail_rules VALUES ('region', 'north')":                 "only an exchange writes",
			fmt.Sprintf(rebuildCounts, ""):                                       "every region would get all rows of counts",
		} {
			_, err := w.db("office").Exec(w.Context(), script)
			w.check(err)
			_, err = w.db("office").Commit(w.Context(), "Undo the division")
			w.wantRefused(err, words)
			w.check(w.db("office").Restore(w.Context(), "HEAD"))
		}
		w.do("office", fmt.Sprintf(rebuildCounts, "REFERENCES visits"))
	})
}

func TestAChainThatAMergeHasLostStopsTheExchangeUntilItIsBack(t *testing.T) {
	withRegions(t, func(w *world) {
		plantMarks(w)
		w.unwarded("office", `CREATE TABLE fresh (label TEXT PRIMARY KEY, visit TEXT, note TEXT); INSERT INTO fresh SELECT * FROM samples;
			DROP TABLE samples; ALTER TABLE fresh RENAME TO samples; `+fmt.Sprintf(addToCount, 100))
		w.sync("office")
		w.do("ana", fmt.Sprintf(addToCount, 1))
		_, err := w.db("hub").Exchange(w.Context())
		w.wantRefused(err, "every region would get all rows of samples")
		w.do("office", "DROP TABLE samples")
		w.exchange()
		w.want("ben", mayflies, "111")
		w.wantNoLeak(nil)
	})
}
