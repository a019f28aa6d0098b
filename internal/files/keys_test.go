package files

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
)

func TestAKeyThatLooksLikeAnotherIsRefused(t *testing.T) {
	for old, written := range map[string]string{
		"Étang":     "E\u0301tang",
		"E\u0301re": "Ére",
		"mill":      "mill ",
		" weir":     "weir",
		"old ford":  "old\u00a0ford",
		"new  cut":  " new cut",
		"bay":       "\u200bbay",
		"A1":        "Ａ１",
	} {
		for _, o := range []ImportOptions{{}, update} {
			d := newDB(t, "CREATE TABLE t (year INTEGER, name TEXT, n INTEGER, PRIMARY KEY (year, name)); INSERT INTO t VALUES (1, '"+old+"', 1), (1, 'Mare', 2)")
			d.load("t", d.write("other-year.csv", "year,name,n\n2,"+written+",5\n"), o)
			d.answer("t", d.write("f.csv", "year,name,n\n1,"+written+",5\n"), o, AskKeys, "different things")
			d.expect("SELECT count(*) FROM t", "4")
			d.load("t", d.write("f.csv", "year,name,n\n1,"+written+",6\n1,lake,1\n"), update) // both are in the table by now
		}
	}
}

func TestKeysThatLookAlikeInOneFile(t *testing.T) {
	d := newDB(t, "")
	d.ask("t", d.write("f.csv", "name,n\nmill,1\nmill ,2\nweir,4\n"), ImportOptions{Key: []string{"name"}}, AskKeys, `"mill" looks like "mill "`)
}

func TestAKeyMayBePutRightInAnExport(t *testing.T) {
	d := exported(t, "CREATE TABLE t (name TEXT PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('E\u0301tang', 1), ('Mare', 2)")
	d.load("t", d.save("t.csv", "t.csv", "E\u0301", "É"), replace)
	d.expect("SELECT name FROM t", "'Mare' 'Étang'")
}

func TestAKeyThatLooksLikeAColleaguesNewOne(t *testing.T) {
	d := exported(t, "CREATE TABLE t (name TEXT PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('Mare', 2)")
	d.colleague("INSERT INTO t VALUES ('mill', 1)")
	d.ask("t", d.write("t.csv", d.read("t.csv")+"mill ,7\n"), replace, AskKeys)
}

const numberedSites = `CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, habitat TEXT, n INTEGER);
	INSERT INTO t VALUES (1, 'weir', 'wet', 1), (2, 'marsh', 'wet', 2), (3, 'ford', 'dry', 3)`

func TestKeysThatPassBetweenRowsAreRefused(t *testing.T) {
	for name, rows := range map[string]string{
		"a swap":               "2,weir,wet,1|1,marsh,wet,2|3,ford,dry,3",
		"a swap with edits":    "2,weir,wet,7|1,marsh,wet,9|3,ford,dry,3",
		"closing up a gap":     "1,marsh,wet,2|2,ford,dry,3",
		"making room":          "1,bay,dry,8|2,weir,wet,1|3,marsh,wet,2|4,ford,dry,3",
		"a key that is reused": "9,weir,wet,1|1,bay,dry,8|2,marsh,wet,2|3,ford,dry,3",
		"taking a deleted key": "1,ford,dry,3|2,marsh,wet,2",
	} {
		t.Run(name, func(t *testing.T) {
			d := exported(t, numberedSites)
			d.answer("t", d.write("t.csv", lines("id,name,habitat,n|"+rows)), replace, AskKeys, "kept its key")
		})
	}
}

func TestEditsThatPassNoKeyAreTaken(t *testing.T) {
	for name, rows := range map[string]string{
		"counts that take each other's values": "1,weir,wet,2|2,marsh,wet,3|3,ford,dry,1",
		"a text that goes to another row":      "1,weir,dry,1|2,marsh,wet,2|3,ford,wet,3",
		"a corrected key":                      "9,weir,wet,1|2,marsh,wet,2|3,ford,dry,3",
	} {
		t.Run(name, func(t *testing.T) {
			d := exported(t, numberedSites)
			d.load("t", d.write("t.csv", lines("id,name,habitat,n|"+rows)), replace)
			d.expect("SELECT count(*) FROM t", "3")
		})
	}
}

func TestASwapOfValuesThatOtherRowsReferTo(t *testing.T) {
	d := exported(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT UNIQUE, name TEXT, n INTEGER); INSERT INTO t VALUES (1, 'A', 'weir', 1), (2, 'B', 'marsh', 2);
		CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT REFERENCES t (code))`)
	d.ask("t", d.save("t.csv", "t.csv", ",A,", ",B,", ",B,", ",A,"), replace, AskKeys, "swapped")
}

func TestCopiesOfOneFileMakeUpDifferentKeys(t *testing.T) {
	inBothFormats(t, survey, func(w whole) {
		const add = "INSERT INTO sites (name) VALUES ('%s'); INSERT OR REPLACE INTO sites (name) VALUES ('%s two'), ('%s three'); SELECT id FROM sites WHERE id > 2"
		keys := map[string]bool{}
		for _, name := range []string{"ann", "bob"} {
			copied := w.copyAs(name)
			for key := range strings.FieldsSeq(copied.inFile(strings.ReplaceAll(add, "%s", name))) {
				keys[key] = len(key) == 15
			}
			copied.importAll(ImportOptions{SameAs: SameAsNone})
		}
		w.expect("SELECT count(*) FROM sites", "8")
		for key, isLong := range keys {
			if !isLong || len(keys) != 6 {
				t.Errorf("%s is among %d keys", key, len(keys))
			}
		}
	})
}

func TestAScriptFindsTheKeyOfItsNewRow(t *testing.T) {
	w := exportedWhole(t, survey, "all.sqlite")
	if got := w.inFile("INSERT INTO sites (name) VALUES ('weir'); SELECT name || changes() FROM sites WHERE id = last_insert_rowid()"); got != "weir1" {
		t.Errorf("got %q", got)
	}
}

func TestAnExportWithoutAKeyUnderUpdate(t *testing.T) {
	d := exported(t, "CREATE TABLE t (name TEXT, n INTEGER); INSERT INTO t VALUES ('rail', 1), ('ibis', 5)")
	d.colleague("INSERT INTO t VALUES ('coot', 9)")
	d.ask("t", d.write("plain.csv", "name,n\nrail,2\n"), update, AskRemoved)
	d.load("t", d.save("t.csv", "t.csv", "rail,1", "rail,2"), update)
	d.expect("SELECT * FROM t ORDER BY n", "'rail',2 'ibis',5 'coot',9")
}

// The table's keys are not all read, so this compares with reading them all.
func TestNoKeyThatLooksAlikeIsMissed(t *testing.T) {
	pieces := []string{"abcde", "0123abcd-0000-4000-8000-0123456789ab", "a", "b", "B", "~", " ", " ", "\t", "é", "e\u0301", "e", "ø", "\u00a0", "\u200b", "ｂ"}
	for seed := range uint64(long.Size(20, 100)) {
		random := rand.New(rand.NewPCG(seed, 3))
		key := []string{"name", "year, name", "name, year", "site, name"}[seed%4]
		d := newDB(t, "CREATE TABLE t (year INTEGER, site TEXT, name TEXT, PRIMARY KEY ("+key+"))")
		isNew := map[string]bool{}
		byPlain := map[string][]string{}
		var files [2]string
		for n := range 42 {
			name := ""
			for range 1 + random.IntN(3) {
				name += pieces[random.IntN(len(pieces))]
			}
			year := []int{1, 200}[random.IntN(2)*min(int(seed%4), 1)]
			row := fmt.Sprintf(`{"year":%d,"site":"s%[1]d","name":%s}`+"\n", year, must.Get(json.Marshal(name)))
			if _, isThere := isNew[row]; !isThere {
				isNew[row] = n >= 40
				files[n/40] += row
				plain := fmt.Sprint(year, string(plainText([]byte(name))))
				byPlain[plain] = append(byPlain[plain], row)
			}
		}
		want := false
		for _, rows := range byPlain {
			want = want || len(rows) > 1 && isNew[rows[len(rows)-1]]
		}
		d.load("t", d.write("old.jsonl", files[0]), ImportOptions{ExactKeys: true})
		_, err := ImportFile(t.Context(), d.repo, "t", d.path(d.write("new.jsonl", files[1])), ImportOptions{})
		if _, asks := errors.AsType[*Question](err); asks != want {
			t.Fatalf("seed %d: %v\n%s\n%s", seed, err, files[0], files[1])
		}
	}
}

func TestAKeyThatLooksAlikeAmongVeryManyNewOnes(t *testing.T) {
	d := newDB(t, "CREATE TABLE t (name TEXT PRIMARY KEY); INSERT INTO t VALUES (' plot9999')")
	var text strings.Builder
	for i := range mostSought + 10 {
		fmt.Fprintf(&text, "plot%d\n", i)
	}
	d.ask("t", d.write("f.csv", "name\n"+text.String()), ImportOptions{}, AskKeys, "plot9999")
}

func TestACopysNewRowDoesNotOverwriteOneWithItsKeyAndCode(t *testing.T) {
	d := newDB(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT UNIQUE, name TEXT); INSERT INTO t VALUES (1, 'S1', 'weir'), (2, 'S2', 'marsh')")
	d.commit()
	d.share()
	d.colleague("INSERT INTO t VALUES (3, 'S3', 'pond')")
	d.ask("t", d.write("mailed.csv", "id,code,name\n1,S1,weir\n2,S2,marsh\n3,S3,bay\n"), update, AskBase, "'bay' for name")
	d.expect("SELECT name FROM t WHERE id = 3", "'pond'")
}
