package tabletrail_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail"
)

// sheet writes a file whose lines are divided by bars here.
func sheet(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "sheet.csv")
	check(os.WriteFile(path, []byte(strings.ReplaceAll(text, "|", "\n")+"\n"), 0o600))
	return path
}

func (p person) load(table, path string, o tabletrail.ImportOptions) {
	p.Helper()
	if _, err := p.db.Import(p.Context(), table, path, o); err != nil {
		p.Fatal(err)
	}
}

// settle reviews all that waits, for one side.
func (p person) settle(side tabletrail.Side) {
	_, _ = p.db.Review(p.Context(), tabletrail.ReviewOptions{}) // whose error says that there are conflict rows
	must(p.db.Resolve(p.Context(), tabletrail.ResolveOptions{Take: side.String()}))
	p.sync()
}

func TestWhatAFileHeldBeforeACorrectionNeverReachesTheHost(t *testing.T) {
	const correct = "UPDATE t SET note = 'fine' WHERE note LIKE '+44%'"
	update := tabletrail.ImportOptions{Mode: tabletrail.Update}
	imports := map[string]func(person){
		"an edited export": func(p person) { p.save(p.export(), "first", phone, "30", "31") },
		"a second save": func(p person) {
			path := p.export()
			p.save(path, "30", "31")
			p.save(path, "first", phone)
		},
		"a list of changes": func(p person) { p.load("t", sheet(p.T, "k,note|a,"+phone), update) },
		"a new key":         func(p person) { p.load("t", sheet(p.T, "k,note,n|d,"+phone+",1"), update) },
		"a file's name": func(p person) {
			path := filepath.Join(p.TempDir(), phone+".csv")
			check(os.Rename(p.export(), path))
			p.save(path, "30", "31")
		},
		"a clash that the file lost": func(p person) {
			path := p.export()
			p.commit("UPDATE t SET note = 'newer' WHERE k = 'a'")
			p.save(path, "first", phone, "30", "31")
			must(p.db.Resolve(p.Context(), tabletrail.ResolveOptions{Take: "ours"}))
			p.commit("")
		},
		"a clash that the file won": func(p person) {
			path := p.export()
			p.commit("UPDATE t SET note = 'newer' WHERE k = 'a'")
			p.save(path, "first", phone)
			must(p.db.Resolve(p.Context(), tabletrail.ResolveOptions{Take: "theirs"}))
			p.exec(correct)
			p.commit("")
		},
		"a clash that was abandoned": func(p person) {
			path := p.export()
			p.commit("UPDATE t SET note = 'newer' WHERE k = 'a'")
			p.save(path, "first", phone, "30", "31")
			check(p.db.AbortMerge(p.Context()))
		},
		"rows without a key": func(p person) {
			p.load("raw", sheet(p.T, "pond,tel|mill,"+phone+"|weir,none"), tabletrail.ImportOptions{})
			p.exec("UPDATE raw SET tel = NULL")
		},
		"part of a made-up key": func(p person) {
			p.commit("CREATE TABLE calls (tel TEXT, id UUID DEFAULT (uuid()), PRIMARY KEY (tel, id))")
			p.load("calls", sheet(p.T, "tel|"+phone+"|none"), tabletrail.ImportOptions{})
			p.exec("DELETE FROM calls WHERE tel <> 'none'")
		},
		"a table that is dropped": func(p person) {
			p.load("raw", sheet(p.T, "pond,"+phone+"|mill,"+phone), tabletrail.ImportOptions{HeaderLine: 1})
			p.exec("INSERT INTO t (k) SELECT pond FROM raw; DROP TABLE raw")
		},
	}
	endings := map[string]func(person){
		"corrected":        func(p person) { p.exec(correct) },
		"deleted":          func(p person) { p.exec("DELETE FROM t WHERE note LIKE '+44%'") },
		"without a column": func(p person) { p.exec("ALTER TABLE t DROP COLUMN note") },
		"restored":         func(p person) { check(p.db.Restore(p.Context(), "HEAD", "t")) },
		"undone": func(p person) {
			p.commit("UPDATE t SET n = n + 1")
			p.undo(1)
			p.exec(correct)
		},
	}
	for name, load := range imports {
		for ending, mend := range endings {
			t.Run(name+", "+ending, func(t *testing.T) {
				t.Parallel()
				ana, _ := newPair(t)
				load(ana)
				mend(ana)
				ana.exec("INSERT INTO t (k) VALUES ('the sign of this sync')")
				ana.sync()
				if ana.hostHas(phone) || !ana.hostHas("the sign of this sync") {
					t.Error("the host has the number, or can't be searched")
				}
			})
		}
	}
}

var sightingTables = map[string]string{
	"no key":        "CREATE TABLE seen (site TEXT, species TEXT, n INTEGER)",
	"a serial key":  "CREATE TABLE seen (id INTEGER PRIMARY KEY, site TEXT, species TEXT, n COUNTER)",
	"a random key":  "CREATE TABLE seen (id UUID PRIMARY KEY DEFAULT (uuid()), site TEXT, species TEXT, n INTEGER)",
	"half a key":    "CREATE TABLE seen (site TEXT, id UUID DEFAULT (uuid()), species TEXT, n INTEGER, PRIMARY KEY (site, id))",
	"no such table": "CREATE TABLE other (a INTEGER)",
}

const (
	monday    = "site,species,n|ford,heron,1|mill,egret,20"
	countSeen = "SELECT count(*) FROM seen WHERE site IN ('ford', 'mill')"
)

// Both import before either syncs. A curator who takes either side gets the rows once.
func TestOneFileOnTwoLaptopsIsNotAddedTwice(t *testing.T) {
	for kind, schema := range sightingTables {
		for name, c := range map[string]struct{ second, before string }{
			"the same file":  {second: monday},
			"another order":  {second: "n,species,site|20,egret,mill|1,heron,ford"},
			"a later save":   {second: "site,species,n|ford,heron,1|mill,egret,2|weir,coot,7"},
			"a correction":   {second: monday, before: "UPDATE seen SET n = 2 WHERE n = 20"},
			"all corrected":  {second: monday, before: "UPDATE seen SET n = n + 100"},
			"among own rows": {second: monday, before: "INSERT INTO seen (site, species, n) SELECT 'bay', 'sp' || value, 100 + value FROM json_each('[1,2,3,4,5,6]')"},
		} {
			for _, side := range []tabletrail.Side{tabletrail.Ours, tabletrail.Theirs} {
				t.Run(fmt.Sprint(kind, ", ", name, ", ", side), func(t *testing.T) {
					t.Parallel()
					team := newTeam(t, 2, schema)
					ana, ben := person{t, team[0]}, person{t, team[1]}
					ana.load("seen", sheet(t, monday), tabletrail.ImportOptions{})
					ana.exec(c.before)
					ben.load("seen", sheet(t, c.second), tabletrail.ImportOptions{})
					ana.sync()
					if report, _ := ben.db.Sync(t.Context(), tabletrail.SyncOptions{Message: "Work"}); report.Outcome == tabletrail.InReview {
						ana.settle(side)
					}
					ana.sync()
					wantAnswers(t, ana.db, map[string]string{countSeen: "2"})
				})
			}
		}
	}
}

func TestDifferentFilesOfNewRowsDoNotClash(t *testing.T) {
	for _, schema := range sightingTables {
		team := newTeam(t, 2, schema)
		ana, ben := person{t, team[0]}, person{t, team[1]}
		ana.load("seen", sheet(t, monday+"|ford,teal,3"), tabletrail.ImportOptions{})
		ben.load("seen", sheet(t, "site,species,n|ford,heron,1|mill,egret,21|mill,coot,5"), tabletrail.ImportOptions{})
		ana.sync()
		ben.sync()
		wantAnswers(t, ben.db, map[string]string{countSeen: "6"})
	}
}

// withNewRows returns an export of the table seen with more rows, which are written as for sheet.
func (p person) withNewRows(export, rows string) string {
	lines := strings.Split(rows, "|")
	head, _, _ := strings.Cut(export, "\n")
	for _, row := range lines[1:] {
		for _, heading := range strings.Split(head, ",") {
			if at := slices.Index(strings.Split(lines[0], ","), heading); at >= 0 {
				export += strings.Split(row, ",")[at]
			}
			export += ","
		}
		export = strings.TrimSuffix(export, ",") + "\n"
	}
	path := filepath.Join(p.TempDir(), "seen.csv")
	check(os.WriteFile(path, []byte(export), 0o600))
	return path
}

// exportSeen adds one sighting, and returns the text of an export.
func (p person) exportSeen() string {
	p.commit("INSERT INTO seen (site, species, n) VALUES ('bay', 'rail', 4)")
	var text strings.Builder
	must(p.db.ExportTo(p.Context(), "seen", &text, tabletrail.ExportOptions{Name: "seen.csv"}))
	return text.String()
}

func TestAFileThatAnotherLaptopHasImported(t *testing.T) {
	for kind, schema := range sightingTables {
		for second, want := range map[string]string{
			monday:                  "2",
			monday + "|mill,coot,7": "3",
			"site,species,n|ford,heron,1|mill,egret,2": "2",
		} {
			team := newTeam(t, 2, schema)
			ana, ben := person{t, team[0]}, person{t, team[1]}
			if kind == "no such table" {
				continue
			}
			export := ana.exportSeen()
			o := tabletrail.ImportOptions{Mode: tabletrail.Update}
			ana.load("seen", ana.withNewRows(export, monday), o)
			ana.sync()
			ben.sync()
			path := ben.withNewRows(export, second)
			_, err := ben.db.Import(t.Context(), "seen", path, o)
			q, asks := errors.AsType[*tabletrail.Question](err)
			if !asks || q.Kind != tabletrail.AskRepeat || (q.Choices[0].Overwrites == 0) != strings.HasPrefix(second, monday) {
				t.Fatalf("%s, %s: %v", kind, second, err)
			}
			o.Answer(q.Choices[0].Answer)
			ben.load("seen", path, o)
			ben.sync()
			wantAnswers(t, ben.db, map[string]string{countSeen: want})
		}
	}
}

func TestAFileIsImportedAgainOnItsOwnLaptop(t *testing.T) {
	ana, ben := newPair(t)
	path := ana.export()
	ana.save(path, "10", "15")
	ana.sync()
	ben.sync()
	ben.exec("UPDATE t SET n = n + 100 WHERE k = 'a'")
	ben.sync()
	ana.sync()
	ana.save(path)
	ana.save(path, "20", "21")
	ana.wantRows("a first 115, b second 21, c third 30")

	ana.commit("")
	must(ana.db.Revert(t.Context(), "HEAD", 0))
	ana.wantRows("a first 115, b second 20, c third 30")
	ana.save(path)
	ana.wantRows("a first 115, b second 21, c third 30")

	ana.commit("")
	check(ana.db.Restore(t.Context(), "HEAD~1", "t"))
	ana.save(path)
	ana.wantRows("a first 115, b second 21, c third 30")
}

func TestAFileWhoseRowsWereAllCorrectedElsewhere(t *testing.T) {
	team := newTeam(t, 2, sightingTables["a serial key"])
	ana, ben := person{t, team[0]}, person{t, team[1]}
	update := tabletrail.ImportOptions{Mode: tabletrail.Update}
	path := ana.withNewRows(ana.exportSeen(), "site,species,n|ford,heron,150")
	ana.load("seen", path, update)
	ana.exec("UPDATE seen SET n = 15 WHERE n = 150")
	ana.sync()
	ben.sync()
	if _, err := ben.db.Import(t.Context(), "seen", path, update); err == nil || !strings.Contains(err.Error(), "may be a later save") {
		t.Errorf("the same file gave %v", err)
	}
}
