package files

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
)

const mice = `CREATE TABLE visits (id TEXT PRIMARY KEY, plot INTEGER, day DATE, UNIQUE (plot, day));
	CREATE TABLE species (id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE UNIQUE);
	CREATE TABLE mice (id INTEGER PRIMARY KEY, visit TEXT REFERENCES visits, species INTEGER REFERENCES species, wgt REAL CHECK (wgt > 0),
		tag TEXT UNIQUE, mother INTEGER REFERENCES mice, born DATE);
	INSERT INTO visits VALUES ('a', 1, '2026-03-04'), ('b', 1, '2026-04-03'), ('c', 2, '2026-03-25');
	INSERT INTO species VALUES (1, 'PP'), (2, 'DM')`

func (d *db) rejecting(name string, o ImportOptions) ImportOptions {
	o.Rejects = d.path(name)
	return o
}

func (d *db) wantFile(name, want string) {
	d.Helper()
	if got := d.read(name); got != want {
		d.Fatalf("%s is\n%s", name, got)
	}
}

func TestRejectsHaveTheirReasonsAndComeBack(t *testing.T) {
	d := newDB(t, mice)
	d.write("in.csv", lines("id,wgt,tag,mother|1,20,A,|2,heavy,B,|3,-1,=1+1,|4,20,A,|1,21,C,|5,20,D,2|6,20,E,5|7,20|8,20,F,,extra|9,20,G,1"))
	done := d.load("mice", "in.csv", d.rejecting("bad.csv", ImportOptions{}))
	if done.Added != 2 || done.Rejected != 8 || len(done.RejectedRows) != mostShown {
		t.Fatalf("%+v", done)
	}
	d.expect("SELECT id, wgt FROM mice", "1,20.0 9,20.0")
	bad := d.read("bad.csv")
	for _, want := range []string{"id,wgt,tag,mother,trail_reason,", "2,heavy,B,,\"line 3, column wgt", "3,-1,\"'=1+1\",,", "lines 2 and 5: UNIQUE", "lines 2 and 6 have the same key",
		"6,20,E,5,\"line 8: FOREIGN KEY", "empty this cell once the row is whole: extra"} {
		if !strings.Contains(bad, want) {
			t.Fatalf("%s is not in\n%s", want, bad)
		}
	}
	if again := d.load("mice", "bad.csv", d.rejecting("worse.csv", ImportOptions{})); again.Added != 0 || again.Rejected != 8 || strings.Count(d.read("worse.csv"), reasonHeading) != 1 {
		t.Fatalf("%+v\n%s", again, d.read("worse.csv"))
	}
	d.write("bad.csv", strings.NewReplacer("heavy,B", "22,B", "3,-1", "3,1", "4,20,A", "4,20,H", "1,21,C", "10,21,C",
		`"empty this cell once the row is whole: extra"`, "", "empty this cell once the row is whole: extra", "", "empty this cell once the row is whole", "").Replace(bad))
	d.load("mice", "bad.csv", ImportOptions{})
	d.expect("SELECT count(*), min(tag) FROM mice", "10,'=1+1'")
}

func TestRejectsAreReadAsTheirFileWas(t *testing.T) {
	for _, name := range []string{"bad.csv", "bad.tsv", "bad.xlsx", "bad.jsonl"} {
		d := newDB(t, mice)
		d.write("in.csv", lines("id;wgt;born;species;tag|1;2,5;25/03/2026;1;|2;1.234;03/04/2026;3;007"))
		d.load("mice", "in.csv", d.rejecting(name, ImportOptions{Decimal: "comma"}))
		d.sql("INSERT INTO species VALUES (3, 'OT')")
		d.load("mice", name, ImportOptions{})
		d.expect("SELECT wgt, born, tag FROM mice WHERE id = 2", "1234.0,'2026-04-03','007'")
	}
}

func TestRejectsOfJSONLeaveOutTheSameMembers(t *testing.T) {
	d := newDB(t, mice+"; INSERT INTO mice (id, wgt, tag) VALUES (1, 20, 'A'), (2, 21, 'B')")
	d.write("in.jsonl", `{"id": 1, "species": 3}`+"\n"+`{"id": 2, "tag": null, "wgt": 1.5}`+"\n")
	update := ImportOptions{Mode: Update, Base: BaseNow}
	d.refuse("mice", "in.jsonl", d.rejecting("bad.csv", update), "ends in .jsonl")
	d.load("mice", "in.jsonl", d.rejecting("bad.jsonl", update))
	d.sql("INSERT INTO species VALUES (3, 'OT')")
	d.load("mice", "bad.jsonl", update)
	d.expect("SELECT species, wgt, tag FROM mice", "3,20.0,'A' NULL,1.5,NULL")
}

func TestAnExportsBadEditsComeBackLater(t *testing.T) {
	d := newDB(t, mice+"; INSERT INTO mice (id, wgt, tag) VALUES (1, 20, 'A'), (2, 21, 'B'), (3, 22, 'C'), (4, 23, 'D')")
	d.commit()
	d.export("mice", "out.csv")
	d.colleague("UPDATE mice SET born = '2026-01-01' WHERE id = 2")
	d.write("out.csv", strings.NewReplacer(",A,", ",D,", "21.0,", "-21,", "22.0,", "32,").Replace(d.read("out.csv")))
	done := d.load("mice", "out.csv", d.rejecting("bad.csv", ImportOptions{Mode: Update}))
	if done.Changed != 1 || done.Rejected != 2 || done.Kept != 0 {
		t.Fatalf("%+v", done)
	}
	d.commit()
	d.write("bad.csv", strings.NewReplacer(",D,", ",E,", ",-21,", ",31,").Replace(d.read("bad.csv")))
	d.load("mice", "bad.csv", ImportOptions{Mode: Update})
	d.expect("SELECT wgt, tag, born FROM mice", "20.0,'E',NULL 31.0,'B','2026-01-01' 32.0,'C',NULL 23.0,'D',NULL")
}

func TestRejectsDestroyNothing(t *testing.T) {
	d := newDB(t, mice)
	d.write("in.csv", lines("id,wgt|1,20|2,-1"))
	d.refuse("mice", "in.csv", d.rejecting("in.csv", ImportOptions{}), "a file of its own")
	d.refuse("mice", "in.csv", d.rejecting("bad.parquet", ImportOptions{}), "ends in .csv")
	d.refuse("mice", "in.csv", d.rejecting("bad.csv", ImportOptions{Mode: Replace}), "would count as deleted")
	d.refuse("mice", "in.csv", d.rejecting(filepath.Join("nowhere", "bad.csv"), ImportOptions{}), "can't write")
	d.refuse("mice", d.write("other.csv", lines("id,mass|1,20")), d.rejecting("bad.csv", ImportOptions{}), "has no column")
	if done := d.load("mice", "in.csv", d.rejecting("bad.csv", ImportOptions{DryRun: true})); done.Rejected != 1 {
		t.Fatalf("%+v", done)
	}
	if _, err := os.Stat(d.path("bad.csv")); err == nil {
		t.Fatal("a dry run has written the rejects")
	}
	d.write("bad.csv", "corrections")
	d.load("mice", "in.csv", d.rejecting("bad.csv", ImportOptions{}))
	d.wantFile(must.Get(filepath.Glob(d.path("bad-edited-*.csv")))[0], "corrections")
	d.refuse("mice", "bad.csv", ImportOptions{Skip: []int64{2}}, "leave out --skip")
	d.load("mice", d.write("good.csv", lines("id,wgt|3,20")), d.rejecting("none.csv", ImportOptions{}))
	d.wantFile("none.csv", "id,wgt,trail_reason\n")
}

func TestLookups(t *testing.T) {
	d := newDB(t, mice)
	by := func(lookups map[string][]string) ImportOptions { return ImportOptions{Lookups: lookups} }
	both := by(map[string][]string{"visit": {"plot", "day"}, "species": {"name"}})
	d.write("in.csv", lines("id,Plot,day,species|1,1,04/03/2026,pp|2,2,25/03/2026,DM|3,,,|4,2,04/03/2026,PP|5,1,,PP|6,x,04/03/2026,PP|7,1,03/04/2026,OT"))
	d.refuse("mice", "in.csv", both, `line 5, column visit: no row of visits has plot = "2" and day = "2026-03-04"`, "line 7, column Plot", `name = "OT"`)
	d.load("mice", "in.csv", d.rejecting("bad.csv", both))
	d.expect("SELECT id, visit, species FROM mice", "1,'a',1 2,'c',2 3,NULL,NULL")
	d.sql("INSERT INTO species VALUES (3, 'OT')")
	d.load("mice", "bad.csv", d.rejecting("worse.csv", both))
	d.expect("SELECT visit, species FROM mice WHERE id > 3", "'b',3")

	d.refuse("mice", "in.csv", by(map[string][]string{"visit": {"plot"}}), "several rows of visits may have one plot")
	d.refuse("mice", "in.csv", by(map[string][]string{"wgt": {"plot"}}), "no column wgt that refers")
	d.refuse("mice", "in.csv", by(map[string][]string{"visit": {"plot", "hour"}}), "hour")
	d.refuse("rats", "in.csv", both, "no such table")
	d.refuse("mice", d.write("short.csv", lines("id,plot|1,1")), by(map[string][]string{"visit": {"plot", "day"}}), "the file has no column day")
	d.refuse("mice", d.write("twice.csv", lines("id,plot,day,visit|1,1,,")), by(map[string][]string{"visit": {"plot", "day"}}), "has a column visit already")
}

var dirtySeeds = flag.Int("dirty-seeds", 12, "how many random dirty files to import")

// Each row of a file is imported or rejected, and never both. The corrected rejects complete the table.
func TestRandomDirtyFiles(t *testing.T) {
	for seed := range uint64(*dirtySeeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := newDB(t, mice)
		var rows []string
		bad := map[int]bool{}
		for id := 1; id <= 1+random.IntN(400); id++ {
			cells := []string{fmt.Sprint(id), "1", "2026-03-04", "20.5", fmt.Sprint("T", id), ""}
			if mother := 1 + random.IntN(id); mother < id && random.IntN(3) == 0 {
				cells[5], bad[id] = fmt.Sprint(mother), bad[mother]
			}
			if fault := random.IntN(16); fault < 4 && id > 1 {
				cells[1+fault], bad[id] = []string{"999", "2026-02-30", "-20.5", "T1"}[fault], true
			}
			rows = append(rows, strings.Join(cells, ","))
		}
		random.Shuffle(len(rows)-1, func(i, j int) { rows[i+1], rows[j+1] = rows[j+1], rows[i+1] })
		maps.DeleteFunc(bad, func(_ int, isBad bool) bool { return !isBad })
		o := ImportOptions{Lookups: map[string][]string{"visit": {"plot", "day"}}}
		o.Verbatim = true // or a mother's number that is the sum of those above it is asked about
		done := d.load("mice", d.write("in.csv", lines("id,plot,day,wgt,tag,mother|"+strings.Join(rows, "|"))), d.rejecting("bad.csv", o))
		corrected := strings.Split(strings.TrimSpace(d.read("bad.csv")), "\n")
		var rejected []int
		for n, line := range corrected[1:] {
			var id int
			must.Get(fmt.Sscanf(line, "%d,", &id))
			rejected = append(rejected, id)
			corrected[n+1] = strings.NewReplacer(",999,", ",1,", "02-30,", "03-04,", ",-20.5,", ",20.5,", ",T1,", fmt.Sprintf(",T%d,", id)).Replace(line[len(fmt.Sprint(id)):])
			corrected[n+1] = fmt.Sprint(id) + corrected[n+1]
		}
		slices.Sort(rejected)
		if !slices.Equal(rejected, slices.Sorted(maps.Keys(bad))) || int(done.Added) != len(rows)-len(bad) {
			t.Fatalf("seed %d: %d rows came in, and the rejects are\n%s\nand not %v", seed, done.Added, d.read("bad.csv"), slices.Sorted(maps.Keys(bad)))
		}
		d.load("mice", d.write("bad.csv", strings.Join(corrected, "\n")+"\n"), o)
		d.expect("SELECT count(*) FROM mice WHERE visit = 'a' AND wgt = 20.5 AND tag = 'T' || id", fmt.Sprint(len(rows)))
	}
}

func (d *db) wantPassedOver(want string) {
	d.Helper()
	if got := fmt.Sprint(must.Get(PassedOver(d.Context(), must.Get(d.repo.View())))["people"]); got != want {
		d.Fatalf("%s are passed over, and not %s", got, want)
	}
}

const people = "CREATE TABLE jobs (name TEXT PRIMARY KEY); INSERT INTO jobs VALUES ('cook'); CREATE TABLE people (KEY TEXT PRIMARY KEY, job TEXT REFERENCES jobs, n INTEGER)"

func TestABadSubmissionStopsNoDownloadAndIsNotForgotten(t *testing.T) {
	d := newDB(t, people)
	d.refuse("", d.write("first.csv", lines("KEY,job,n|a,cook,1|b,poet,1")), fromServer, "line 3")
	d.download("KEY,job,n a,cook,1 x,cook,1", fromServer)
	replacing := ImportOptions{Source: "people", Mode: Replace}
	if done := d.download("KEY,job,n a,cook,many b,poet,1 c,cook,1", replacing); done.Rejected != 2 {
		t.Fatalf("%+v", done)
	}
	d.expect("SELECT KEY, n FROM people", "'a',1 'c',1 'x',1")
	d.wantPassedOver("[a b]")
	d.refuse("", d.write("cut.csv", "KEY,job,n\nc,cook,1\nd,cook"), fromServer, "line 3 has 2 fields")

	d.download("KEY,job,n a,cook,2 c,cook,1", fromServer)
	d.expect("SELECT KEY, n FROM people", "'a',2 'c',1")
	d.wantPassedOver("[b]")
	d.colleague("INSERT INTO jobs VALUES ('poet')")
	d.download("KEY,job,n a,cook,2 b,poet,1 c,cook,1 e,spy,1", d.rejecting("bad.csv", fromServer))
	d.expect("SELECT KEY FROM people", "'a' 'b' 'c'")
	d.wantPassedOver("[e]")
	if bad := d.read("bad.csv"); !strings.HasPrefix(bad, "KEY,job,n,trail_reason\ne,spy,1,\"e: line 5: FOREIGN KEY") {
		t.Fatal(bad)
	}
	d.download("KEY,job,n a,cook,2 b,poet,1 c,cook,1", answering(answerGone))
	d.wantPassedOver("[]")
}

func TestABadRepeatPassesOverItsWholeSubmission(t *testing.T) {
	d := newDB(t, "SELECT 1")
	typed := ImportOptions{Source: "people", Types: map[string]string{"member.age": "INTEGER"}}
	night := func(form, members string) *Imported {
		defer d.commit()
		return d.load("", d.zipped(map[string]string{"h.csv": "KEY,n,Edits " + form, "h-member.csv": memberHeadings + members}), typed)
	}
	night("a,1,0", ada+bo)
	d.colleague("UPDATE people_member SET age = 40 WHERE name = 'Ada'")
	const di = " Di,7,c,c/member[1]"
	if done := night("a,2,1 c,1,0", " Bo,old,a,a/member[1]"+di); done.Rejected != 1 || !strings.Contains(done.RejectedRows[0], "a: the repeat member: line 2") {
		t.Fatalf("%+v", done)
	}
	d.expect("SELECT KEY, n FROM people", "'a',1 'c',1")
	d.expect(allMembers, "'Ada',40 'Bo',8 'Di',7")
	d.wantPassedOver("[a]")
	night("a,2,2 c,1,0", ada+" Bo,9,a,a/member[2]"+di)
	d.expect("SELECT KEY, n FROM people", "'a',2 'c',1")
	d.expect(allMembers, "'Ada',40 'Bo',9 'Di',7")
	d.wantPassedOver("[]")
}
