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
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
)

// sheet writes a file whose lines are divided by bars here.
func sheet(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "sheet.csv")
	check(os.WriteFile(path, []byte(strings.ReplaceAll(text, "|", "\n")+"\n"), 0o600))
	return path
}

func load(p apitest.Person, table, path string, o tabletrail.ImportOptions) {
	p.Helper()
	if _, err := p.DB.Import(p.Context(), table, path, o); err != nil {
		p.Fatal(err)
	}
}

// settle reviews all that waits, for one side.
func settle(p apitest.Person, side tabletrail.Side) {
	_, _ = p.DB.Review(p.Context(), tabletrail.ReviewOptions{}) // whose error says that there are conflict rows
	must(p.DB.Resolve(p.Context(), tabletrail.ResolveOptions{Take: side.String()}))
	p.Sync()
}

func TestWhatAFileHeldBeforeACorrectionNeverReachesTheHost(t *testing.T) {
	const correct = "UPDATE t SET note = 'fine' WHERE note LIKE '+44%'"
	update := tabletrail.ImportOptions{Mode: tabletrail.Update}
	imports := map[string]func(apitest.Person){
		"an edited export": func(p apitest.Person) { p.Save(p.Export(), "first", apitest.Phone, "30", "31") },
		"a second save": func(p apitest.Person) {
			path := p.Export()
			p.Save(path, "30", "31")
			p.Save(path, "first", apitest.Phone)
		},
		"a list of changes": func(p apitest.Person) { load(p, "t", sheet(p.T, "k,note|a,"+apitest.Phone), update) },
		"a new key":         func(p apitest.Person) { load(p, "t", sheet(p.T, "k,note,n|d,"+apitest.Phone+",1"), update) },
		"a file's name": func(p apitest.Person) {
			path := filepath.Join(p.TempDir(), apitest.Phone+".csv")
			check(os.Rename(p.Export(), path))
			p.Save(path, "30", "31")
		},
		"a clash that the file lost": func(p apitest.Person) {
			path := p.Export()
			p.Commit("UPDATE t SET note = 'newer' WHERE k = 'a'")
			p.Save(path, "first", apitest.Phone, "30", "31")
			must(p.DB.Resolve(p.Context(), tabletrail.ResolveOptions{Take: "ours"}))
			p.Commit("")
		},
		"a clash that the file won": func(p apitest.Person) {
			path := p.Export()
			p.Commit("UPDATE t SET note = 'newer' WHERE k = 'a'")
			p.Save(path, "first", apitest.Phone)
			must(p.DB.Resolve(p.Context(), tabletrail.ResolveOptions{Take: "theirs"}))
			p.Exec(correct)
			p.Commit("")
		},
		"a clash that was abandoned": func(p apitest.Person) {
			path := p.Export()
			p.Commit("UPDATE t SET note = 'newer' WHERE k = 'a'")
			p.Save(path, "first", apitest.Phone, "30", "31")
			check(p.DB.AbortMerge(p.Context()))
		},
		"rows without a key": func(p apitest.Person) {
			load(p, "raw", sheet(p.T, "pond,tel|mill,"+apitest.Phone+"|weir,none"), tabletrail.ImportOptions{})
			p.Exec("UPDATE raw SET tel = NULL")
		},
		"part of a made-up key": func(p apitest.Person) {
			p.Commit("CREATE TABLE calls (tel TEXT, id UUID DEFAULT (uuid()), PRIMARY KEY (tel, id))")
			load(p, "calls", sheet(p.T, "tel|"+apitest.Phone+"|none"), tabletrail.ImportOptions{})
			p.Exec("DELETE FROM calls WHERE tel <> 'none'")
		},
		"a table that is dropped": func(p apitest.Person) {
			load(p, "raw", sheet(p.T, "pond,"+apitest.Phone+"|mill,"+apitest.Phone), tabletrail.ImportOptions{HeaderLine: 1})
			p.Exec("INSERT INTO t (k) SELECT pond FROM raw; DROP TABLE raw")
		},
	}
	endings := map[string]func(apitest.Person){
		"corrected":        func(p apitest.Person) { p.Exec(correct) },
		"deleted":          func(p apitest.Person) { p.Exec("DELETE FROM t WHERE note LIKE '+44%'") },
		"without a column": func(p apitest.Person) { p.Exec("ALTER TABLE t DROP COLUMN note") },
		"restored":         func(p apitest.Person) { check(p.DB.Restore(p.Context(), "HEAD", "t")) },
		"undone": func(p apitest.Person) {
			p.Commit("UPDATE t SET n = n + 1")
			p.Undo(1)
			p.Exec(correct)
		},
	}
	for name, load := range imports {
		for ending, mend := range endings {
			t.Run(name+", "+ending, func(t *testing.T) {
				long.Sample(t)
				t.Parallel()
				ana, _ := apitest.NewPair(t)
				load(ana)
				mend(ana)
				ana.Exec("INSERT INTO t (k) VALUES ('the sign of this sync')")
				ana.Sync()
				if ana.HostHas(apitest.Phone) || !ana.HostHas("the sign of this sync") {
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
					long.Sample(t)
					t.Parallel()
					team := apitest.NewTeam(t, 2, schema)
					ana, ben := apitest.Person{T: t, DB: team[0]}, apitest.Person{T: t, DB: team[1]}
					load(ana, "seen", sheet(t, monday), tabletrail.ImportOptions{})
					ana.Exec(c.before)
					load(ben, "seen", sheet(t, c.second), tabletrail.ImportOptions{})
					ana.Sync()
					if report, _ := ben.DB.Sync(t.Context(), tabletrail.SyncOptions{Message: "Work"}); report.Outcome == tabletrail.InReview {
						settle(ana, side)
					}
					ana.Sync()
					apitest.WantAnswers(t, ana.DB, map[string]string{countSeen: "2"})
				})
			}
		}
	}
}

func TestDifferentFilesOfNewRowsDoNotClash(t *testing.T) {
	for _, schema := range sightingTables {
		team := apitest.NewTeam(t, 2, schema)
		ana, ben := apitest.Person{T: t, DB: team[0]}, apitest.Person{T: t, DB: team[1]}
		load(ana, "seen", sheet(t, monday+"|ford,teal,3"), tabletrail.ImportOptions{})
		load(ben, "seen", sheet(t, "site,species,n|ford,heron,1|mill,egret,21|mill,coot,5"), tabletrail.ImportOptions{})
		ana.Sync()
		ben.Sync()
		apitest.WantAnswers(t, ben.DB, map[string]string{countSeen: "6"})
	}
}

// withNewRows returns an export of the table seen with more rows, which are written as for sheet.
func withNewRows(p apitest.Person, export, rows string) string {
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
func exportSeen(p apitest.Person) string {
	p.Commit("INSERT INTO seen (site, species, n) VALUES ('bay', 'rail', 4)")
	var text strings.Builder
	must(p.DB.ExportTo(p.Context(), "seen", &text, tabletrail.ExportOptions{Name: "seen.csv"}))
	return text.String()
}

func TestAFileThatAnotherLaptopHasImported(t *testing.T) {
	long.Only(t)
	for kind, schema := range sightingTables {
		for second, want := range map[string]string{
			monday:                  "2",
			monday + "|mill,coot,7": "3",
			"site,species,n|ford,heron,1|mill,egret,2": "2",
		} {
			team := apitest.NewTeam(t, 2, schema)
			ana, ben := apitest.Person{T: t, DB: team[0]}, apitest.Person{T: t, DB: team[1]}
			if kind == "no such table" {
				continue
			}
			export := exportSeen(ana)
			o := tabletrail.ImportOptions{Mode: tabletrail.Update}
			load(ana, "seen", withNewRows(ana, export, monday), o)
			ana.Sync()
			ben.Sync()
			path := withNewRows(ben, export, second)
			_, err := ben.DB.Import(t.Context(), "seen", path, o)
			q, asks := errors.AsType[*tabletrail.Question](err)
			if !asks || q.Kind != tabletrail.AskRepeat || (q.Choices[0].Overwrites == 0) != strings.HasPrefix(second, monday) {
				t.Fatalf("%s, %s: %v", kind, second, err)
			}
			o.Answer(q.Choices[0].Answer)
			load(ben, "seen", path, o)
			ben.Sync()
			apitest.WantAnswers(t, ben.DB, map[string]string{countSeen: want})
		}
	}
}

func TestAFileIsImportedAgainOnItsOwnLaptop(t *testing.T) {
	ana, ben := apitest.NewPair(t)
	path := ana.Export()
	ana.Save(path, "10", "15")
	ana.Sync()
	ben.Sync()
	ben.Exec("UPDATE t SET n = n + 100 WHERE k = 'a'")
	ben.Sync()
	ana.Sync()
	ana.Save(path)
	ana.Save(path, "20", "21")
	ana.WantRows("a first 115, b second 21, c third 30")

	ana.Commit("")
	must(ana.DB.Revert(t.Context(), "HEAD", 0))
	ana.WantRows("a first 115, b second 20, c third 30")
	ana.Save(path)
	ana.WantRows("a first 115, b second 21, c third 30")

	ana.Commit("")
	check(ana.DB.Restore(t.Context(), "HEAD~1", "t"))
	ana.Save(path)
	ana.WantRows("a first 115, b second 21, c third 30")
}

func TestAFileWhoseRowsWereAllCorrectedElsewhere(t *testing.T) {
	team := apitest.NewTeam(t, 2, sightingTables["a serial key"])
	ana, ben := apitest.Person{T: t, DB: team[0]}, apitest.Person{T: t, DB: team[1]}
	update := tabletrail.ImportOptions{Mode: tabletrail.Update}
	path := withNewRows(ana, exportSeen(ana), "site,species,n|ford,heron,150")
	load(ana, "seen", path, update)
	ana.Exec("UPDATE seen SET n = 15 WHERE n = 150")
	ana.Sync()
	ben.Sync()
	if _, err := ben.DB.Import(t.Context(), "seen", path, update); err == nil || !strings.Contains(err.Error(), "may be a later save") {
		t.Errorf("the same file gave %v", err)
	}
}

// A file adds 5 to 10, and a decision then goes against what the reverts of its import come to.
func TestAFileWhoseCountADecisionOverruledClashesWhenImportedAgain(t *testing.T) {
	for _, c := range []struct {
		reverts, decided, saved int
		// isTaken says that the import is in effect again, and the file has no edit beyond it. If it has one, it asks.
		isTaken, asks bool
	}{
		{reverts: 1, decided: 115, saved: 15},
		{reverts: 1, decided: 115, saved: 17},
		{reverts: 2, decided: 110, saved: 15, isTaken: true},
		{reverts: 2, decided: 110, saved: 17, asks: true},
	} {
		ctx := t.Context()
		db := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 20)")
		path := filepath.Join(t.TempDir(), "t.csv")
		base := must(db.Status(ctx)).Head.String()
		importSave := func(n int, asks bool) {
			check(os.WriteFile(path, fmt.Appendf(nil, "k,n\n1,%d\n2,21\n", n), 0o600))
			o := tabletrail.ImportOptions{Mode: tabletrail.Update, Base: base}
			if asks {
				_, err := db.Import(ctx, "t", path, o)
				question, isAsked := errors.AsType[*tabletrail.Question](err)
				if !isAsked {
					t.Fatalf("a later save gave %v", err)
				}
				o.Answer(question.Choices[0].Answer)
			}
			must(db.Import(ctx, "t", path, o))
		}
		commit := func(sql string) {
			must(db.Exec(ctx, sql))
			must(db.Commit(ctx, "Work"))
		}
		must(db.Export(ctx, "t", path, tabletrail.ExportOptions{}))
		importSave(15, false)
		must(db.Commit(ctx, "Import"))
		check(db.Switch(ctx, "undone", true))
		for range c.reverts {
			must(db.Revert(ctx, "HEAD", 0))
		}
		commit("UPDATE t SET n = n + 100 WHERE k = 1")
		check(db.Switch(ctx, "main", false))
		commit("UPDATE t SET n = NULL WHERE k = 1")
		must(db.Merge(ctx, "", "undone"))
		commit(fmt.Sprint("UPDATE trail_conflicts SET value = ", c.decided))

		importSave(c.saved, c.asks)
		if c.isTaken {
			apitest.WantAnswers(t, db, map[string]string{"SELECT count(*) FROM trail_conflicts": "0", "SELECT group_concat(n) FROM t": "110,21"})
			continue
		}
		apitest.WantAnswers(t, db, map[string]string{
			"SELECT ours || ' or ' || theirs FROM trail_conflicts": fmt.Sprint(c.decided, " or ", c.saved),
			"SELECT n FROM t WHERE k = 2":                          "21",
		})
	}
}
