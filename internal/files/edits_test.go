package files

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
)

const plants = `CREATE TABLE t (site TEXT, species TEXT, n INTEGER, PRIMARY KEY (site, species));
	INSERT INTO t VALUES ('weir', 'sedge', 13), ('weir', 'flag', 2), ('marsh', 'rush', 1)`

func TestACorrectedKeyIsNoSecondRow(t *testing.T) {
	for _, name := range []string{"t.csv", "mailed.csv"} {
		for _, corrected := range []string{"reed,13", "reed,14"} {
			d := exported(t, plants)
			d.load("t", d.save("t.csv", name, "sedge,13", corrected), update)
			d.expect("SELECT species || ',' || n FROM t WHERE n > 2", "'"+corrected+"'")
		}
	}
}

func TestAnExportIsNotAddedToItsOwnTable(t *testing.T) {
	for _, name := range []string{"t.csv", "mailed.csv"} {
		d := exported(t, "CREATE TABLE t (sp TEXT, n INTEGER); INSERT INTO t VALUES ('a', 1), ('b', 2)")
		d.refuse("t", d.save("t.csv", name, "b,2\n", "b,2\nc,3\n"), ImportOptions{}, "--replace", "--ignore trail_row")
		d.load("t", name, ImportOptions{Ignore: []string{"trail_row"}})
		d.load("t", d.write(name, "sp,n\nd,4\ne,5\nf,6\n"), ImportOptions{})
		d.expect("SELECT count(*) FROM t", "8")
	}
}

func TestANewRowThatWasEditedInManyCells(t *testing.T) {
	for _, edited := range []string{",2,egret,weir,dusk", ",2,egret,mill,dusk"} {
		d := exported(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, sp TEXT, site TEXT, at TEXT);
			INSERT INTO t VALUES (1, 5, 'coot', 'pond', 'noon')`)
		o := ImportOptions{Mode: Update, Base: "HEAD"}
		d.load("t", d.save("t.csv", "first.csv", "noon\n", "noon\n,1,heron,weir,dawn\n"), o)
		o = d.choose(d.ask("t", d.save("first.csv", "second.csv", ",1,heron,weir,dawn", edited), o, AskRepeat), o, "later save")
		d.load("t", "second.csv", o)
		d.expect("SELECT sp FROM t ORDER BY sp", "'coot' 'egret'")
	}
}

func TestRemovedRowsAreShown(t *testing.T) {
	d := exported(t, plants)
	done := d.load("t", d.save("t.csv", "t.csv", "marsh,rush,1\n", "", "flag,2", "flag,3"), update)
	if done.Kept != 1 || !strings.Contains(fmt.Sprint(done.KeptRows), "'rush'") {
		t.Fatalf("%+v", done)
	}
	d.expect("SELECT count(*) FROM t", "3")
	d.load("t", "t.csv", ImportOptions{Mode: Update, Removed: DeleteRemoved})
	d.expect("SELECT n FROM t", "3 13")
}

func TestAKeylessSheet(t *testing.T) {
	d := exported(t, "CREATE TABLE t (n INTEGER, note TEXT); INSERT INTO t VALUES (1, 'twin'), (1, 'twin'), (2, 'b'), (3, 'c')")
	d.colleague("UPDATE t SET note = 'newer' WHERE n = 2; INSERT INTO t VALUES (4, 'd')")
	d.load("t", d.save("t.csv", "copy.csv", "3,c", "1,twin"), replace)
	for range 2 {
		d.expect(sheetRows+" ORDER BY n", "1,'twin' 1,'twin' 1,'twin' 2,'newer' 4,'d'")
		d.load("t", "copy.csv", replace)
	}
}

func TestAKeylessRowMergesCellByCell(t *testing.T) {
	d := exported(t, `CREATE TABLE t (site TEXT, sp TEXT, n COUNTER, note TEXT);
		INSERT INTO t VALUES ('ford', 'mayfly', 10, NULL), ('ford', 'snail', 11, NULL), ('weir', 'leech', 30, NULL)`)
	d.colleague("UPDATE t SET note = 'checked', n = n + 100 WHERE site = 'ford'")
	labels := d.labels("t.csv")
	d.load("t", d.write("t.csv", withLabels("site,sp,n,note\nweir,leech,30,\nford,mayfly,11,\nford,snail,12,\n", []string{labels[2], labels[0], labels[1]})), replace)
	d.addUp(2)
	d.expect(sheetRows, "'ford','mayfly',111,'checked' 'ford','snail',112,'checked' 'weir','leech',30,NULL")
}

// exportedBase returns options that name the first commit of the table as the base.
func (d *db) exportedBase(mode Mode) ImportOptions {
	return ImportOptions{Mode: mode, Base: must.Get(must.Get(d.repo.View()).Resolve("HEAD~1")).Hash.Short()}
}

func TestWhatASpreadsheetDropsIsNoEdit(t *testing.T) {
	d := exported(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT, x REAL, at TIMESTAMP, note TEXT);
		INSERT INTO t VALUES (1, '007', 1.0/3, '2024-01-31 10:00:30', ''), (2, '007', 1.0/3, '2024-01-31 10:00:30', 'a')`)
	d.rewrite("t.csv", "id,code,x,at,note\r\n1,7,0.333333333,1/31/2024 10:00,\r\n2,800,0.33,1/31/2024 10:01,\r\n")
	if done := d.load("t", "t.csv", ImportOptions{Mode: Update, Respelled: KeepRespelled, DryRun: true}); !strings.Contains(strings.Join(done.Notes, " "), "kept 4 cells") {
		t.Fatal(done.Notes)
	}
	d.answer("t", "t.csv", update, AskRespelled, "A program did")
	d.expect(sheetRows, "1,'007',0.3333333333333333,'2024-01-31 10:00:30','' 2,'800',0.33,'2024-01-31 10:01:00',NULL")
	o := update
	o.Verbatim = true
	d.load("t", "t.csv", o)
	d.expect(sheetRows+" WHERE id = 1", "1,'7',0.333333333,'2024-01-31 10:00:00',NULL")
}

func TestAKeyThatLostItsZerosIsTheSameRow(t *testing.T) {
	for _, o := range []ImportOptions{updateKeeping, replaceKeeping} {
		d := exported(t, `CREATE TABLE t (year INTEGER, plot TEXT, n INTEGER, PRIMARY KEY (year, plot));
			INSERT INTO t VALUES (2024, '007', 1), (2024, '1.10', 2), (2024, '12', 3), (2024, '3-4', 4)`)
		done := d.load("t", d.rewrite("t.csv", "year,plot,n\n2024,7,9\n2024,1.1,2\n2024,12,3\n2024,4-Mar,4\n2024,812,5\n"), o)
		d.expect("SELECT plot, n FROM t", "'007',9 '1.10',2 '12',3 '3-4',4 '812',5")
		if done.Counts != (Counts{Rows: 5, Added: 1, Changed: 1}) {
			t.Errorf("%+v", done.Counts)
		}
	}
}

func TestAKeyThatMayBeRespelledOrNew(t *testing.T) {
	d := exported(t, "CREATE TABLE t (plot TEXT PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('007', 1), ('07', 2), ('008', 3), ('a', 4)")
	d.ask("t", d.write("t.csv", "plot,n\n7,1\n"), update, AskKeys, "'007'", "'07'")
	d.ask("t", d.write("t.csv", "plot,n\n8,9\n"), update, AskKeys, "'8'", "'008'")
}

func TestAFileFromR(t *testing.T) {
	d := exported(t, `CREATE TABLE t (k TEXT PRIMARY KEY, n INTEGER, big INTEGER, note TEXT);
		INSERT INTO t VALUES ('NA', NULL, 9007199254740993, 'NA'), ('b', 2, 9007199254740993, NULL), ('c', 3, NULL, 'goes')`)
	const file = "k,n,big,note\nNA,NA,9007199254740992,NA\nb,5,9.00719925474099e+15,NA\nc,NA,NA,NA\nd,NA,NA,NA\n"
	d.refuse("t", d.rewrite("t.csv", file), update, "line 4, column note has NA")
	d.load("t", d.rewrite("t.csv", strings.Replace(file, "c,NA,NA,NA\nd,NA,NA,NA", "c,NA,NA,goes", 1)), update)
	d.expect(sheetRows, "'NA',NULL,9007199254740993,'NA' 'b',5,9007199254740993,NULL 'c',NULL,NULL,'goes'")

	d = exported(t, `CREATE TABLE t (k TEXT PRIMARY KEY, n INTEGER, big INTEGER, note TEXT);
		INSERT INTO t VALUES ('NA', NULL, 9007199254740993, 'n/a'), ('b', 2, 9007199254740993, NULL), ('c', 3, NULL, 'goes')`)
	d.load("t", d.rewrite("t.csv", file), updateKeeping)
	d.expect(sheetRows, "'NA',NULL,9007199254740993,'n/a' 'b',5,9007199254740993,NULL 'c',NULL,NULL,NULL 'd',NULL,NULL,NULL")
}

func TestARespellingInAFileOfUnknownOrigin(t *testing.T) {
	const codes = "CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT); INSERT INTO t VALUES (1, '007')"
	for choice, want := range map[string]string{"A program did": "'007'", "are edits": "'7'"} {
		d := exported(t, codes)
		d.answer("t", d.write("other.csv", "id,code\n1,7\n"), update, AskRespelled, choice)
		d.expect("SELECT code FROM t", want)
	}
	d := newDB(t, codes) // which has never been exported
	d.load("t", d.write("other.csv", "id,code\n1,7\n"), update)
	d.expect("SELECT code FROM t", "'7'")
}

func TestMembersThatAreLeftOutAreNoEdit(t *testing.T) {
	d := exported(t, tallies)
	d.colleague("UPDATE t SET n = 6 WHERE id = 1")
	d.load("t", d.write("u.jsonl", `{"id":1,"note":"x"}`+"\n"+`{"id":2,"n":7}`+"\n"+`{"id":3,"note":null}`+"\n"+`{"id":4}`), update)
	d.expect(sheetRows, "1,6,'x' 2,7,'b' 3,5,NULL 4,NULL,NULL")
}

// However rows are paired, a table that nobody else has changed becomes the file, and stays so.
func TestPairingChangesNoCell(t *testing.T) {
	for seed := range uint64(long.Size(8, 40)) {
		random := rand.New(rand.NewPCG(seed, 3))
		key := []string{"", ", PRIMARY KEY (a, b)"}[seed%2]
		d := newDB(t, "CREATE TABLE t (a INTEGER, b INTEGER, n COUNTER"+key+")")
		rows := func() string {
			var lines []string
			for place := range 30 {
				if random.IntN(3) > 0 {
					lines = append(lines, fmt.Sprint(place/6, ",", place%6, ",", random.IntN(3)))
				}
			}
			return strings.Join(lines, "\n")
		}
		d.load("t", d.write("first.csv", "a,b,n\n"+rows()), ImportOptions{})
		d.commit()
		d.export("t", "t.csv")
		for range 3 {
			file := rows()
			for range 2 {
				o := ImportOptions{Mode: Replace, Base: "HEAD", Respelled: "edited:a,edited:b,edited:n"}
				_, err := ImportFile(t.Context(), d.repo, "t", d.path(d.write("t.csv", "a,b,n\n"+file)), o)
				if q, ok := errors.AsType[*Question](err); ok {
					d.load("t", "t.csv", d.choose(q.Choices, o, "later save"))
				}
				d.expect(sheetRows+" ORDER BY a, b", strings.ReplaceAll(file, "\n", " "))
			}
		}
	}
}

func TestCodesThatWereSavedWithDecimalCommas(t *testing.T) {
	d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, plot TEXT); INSERT INTO t VALUES (1, '1.10'), (2, '2.5'), (3, '3.5')")
	d.load("t", d.rewrite("t.csv", "id;plot\n1;1,1\n2;2,5\n3;3,6\n"), updateKeeping)
	d.expect("SELECT plot FROM t", "'1.10' '2.5' '3,6'")
}

func TestACorrectedRowKeepsWhatTheFileDoesNotGive(t *testing.T) {
	const table = `CREATE TABLE t (site TEXT, species TEXT, code TEXT, n INTEGER, note TEXT, PRIMARY KEY (site, species));
		INSERT INTO t VALUES ('weir', 'sedge', '007', 13, 'wet'), ('marsh', 'rush', 'x', 1, 'dry')`
	d := exported(t, table)
	d.load("t", d.rewrite("t.csv", "site,species,code,n\nmarsh,rush,x,1\nweir,reed,7,13\n"), replaceKeeping)
	d.expect(sheetRows, "'marsh','rush','x',1,'dry' 'weir','reed','007',13,'wet'")
}

// The last row is edited in the file and deleted in the table. The file may also lack its first row.
func TestEveryRowOfALargeSheetStaysOneRow(t *testing.T) {
	long.Only(t)
	const rows = 200_100
	text := func(from, n int) string {
		lines := []byte("place,site,n\n")
		for i := from; i < rows; i++ {
			lines = fmt.Appendf(lines, "%d,s%[1]d,%d\n", i, n)
		}
		return string(lines)
	}
	for from := range 2 {
		d := newDB(t, "CREATE TABLE t (place INTEGER, site TEXT, n INTEGER)")
		d.load("t", d.write("first.csv", text(0, 1)), ImportOptions{})
		d.commit()
		d.colleague(fmt.Sprint("DELETE FROM t WHERE place = ", rows-1))
		o := d.exportedBase(Replace)
		o.Respelled = "edited:n"
		if done := d.load("t", d.write("t.csv", text(from, 2)), o); done.Conflicts != 1 {
			t.Errorf("%+v", done)
		}
	}
}

func TestARowThatMayBeCorrectedPastRecognitionKeepsItsOtherCells(t *testing.T) {
	d := exported(t, "CREATE TABLE t (sp TEXT PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO t VALUES ('rail', 13, 'x'), ('ibis', 3, 'y')")
	d.refuse("t", d.write("t.csv", lines("sp,note|crake,z|ibis,y")), ImportOptions{Mode: Replace, Base: "HEAD"}, "may be a correction", "whose n the file doesn't give")
}
