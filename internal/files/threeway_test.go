package files

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
)

const (
	sheetRows = "SELECT * FROM t"
	plain     = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO t VALUES (1, 5, 'a'), (2, 5, 'b'), (3, 5, 'c');"
)

var tallies = strings.Replace(plain, "n INTEGER", "n COUNTER", 1)

// exported returns a database whose table t has been committed, and exported to t.csv.
func exported(t *testing.T, sql string) *db {
	d := newDB(t, sql)
	d.commit()
	d.export("t", "t.csv")
	return d
}

// save writes a copy of a file with some text replaced. A text that ends a line stands for that with its label, which the
// line keeps if the new text only adds to it.
func (d *db) save(from, to string, pairs ...string) string {
	text := d.read(from)
	pairs = slices.Clone(pairs)
	for i := 0; i < len(pairs); i += 2 {
		line, isLine := strings.CutSuffix(pairs[i], "\n")
		if labelled := regexp.MustCompile(regexp.QuoteMeta(line) + "," + labelPattern + "\n").FindString(text); isLine && labelled != "" {
			pairs[i+1] = strings.Replace(pairs[i+1], pairs[i], labelled, 1)
			pairs[i] = labelled
		}
	}
	return d.write(to, strings.NewReplacer(pairs...).Replace(text))
}

const labelPattern = `[vw][b-t]{20}[b-z]+`

// labels returns those of an export in CSV or JSON.
func (d *db) labels(name string) []string {
	return regexp.MustCompile(labelPattern).FindAllString(d.read(name), -1)
}

// withLabels gives the rows of some CSV text a label each, as far as those go.
func withLabels(text string, labels []string) string {
	rows := strings.Split(strings.TrimRight(strings.ReplaceAll(text, "\r", ""), "\n"), "\n")
	separator := map[bool]string{true: ";", false: ","}[strings.Contains(rows[0], ";")]
	for i, label := range slices.Concat([]string{"trail_row"}, labels)[:min(len(rows), len(labels)+1)] {
		rows[i] += separator + label
	}
	return strings.Join(rows, "\n") + "\n"
}

// rewrite saves some CSV text over an export, whose labels stay in their lines.
func (d *db) rewrite(name, text string) string {
	return d.write(name, withLabels(text, d.labels(name)))
}

func (d *db) discard() {
	d.edit(func(w *repo.Work) error { return w.MoveTo(d.Context(), w.Head) })
}

func TestAnOldSheetKeepsNewerWork(t *testing.T) {
	for _, name := range []string{"t.csv", "copy of t (2).csv"} {
		for mode, want := range map[Mode]string{Update: "1,6,'mine' 3,5,'c' 4,1,'d' 9,9,'z'", Replace: "1,6,'mine' 4,1,'d' 9,9,'z'"} {
			d := exported(t, plain)
			d.colleague("UPDATE t SET n = 6 WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (4, 1, 'd')")
			d.save("t.csv", name, "5,a", "5,mine", "3,5,c\n", "9,9,z\n")
			o := ImportOptions{Mode: mode}
			done := d.load("t", name, o)
			d.expect(sheetRows, want)
			if done.Base == "" || done.Added != 1 || done.Changed != 1 {
				t.Errorf("%+v", done)
			}
		}
	}
}

func TestAClashBecomesAConflictRow(t *testing.T) {
	for _, name := range []string{"t.csv", "copy.csv"} {
		d := exported(t, plain)
		d.colleague("UPDATE t SET n = 6 WHERE id = 1")
		d.save("t.csv", name, "1,5", "1,7", "2,5", "2,8")
		trial := update
		trial.DryRun = true
		if done := d.load("t", name, trial); done.Conflicts != 1 {
			t.Fatalf("%+v", done)
		}
		d.expect("SELECT count(*) FROM trail_conflicts", "0")
		for range 2 { // an import that was abandoned does not count
			if done := d.load("t", name, update); done.Conflicts != 1 {
				t.Fatalf("%+v", done)
			}
			d.expect("SELECT source, base, ours, theirs FROM trail_conflicts", "'"+name+"',5,6,7")
			d.expect("SELECT n FROM t", "6 8 5")
			d.refuse("t", name, update, "merge")
			d.edit(func(w *repo.Work) error { return w.AbortMerge(t.Context()) })
			d.expect("SELECT n FROM t", "6 5 5")
		}
	}
}

func TestUncommittedExportsSurviveCleanup(t *testing.T) {
	d := newDB(t, plain)
	d.export("t", "t.csv")
	d.colleague("UPDATE t SET n = 6")
	must.Get(d.repo.Store.Collect(t.Context()))
	d.ok(d.repo.Close())
	d.repo = must.Get(repo.Open(d.dir, repo.Options{}))
	d.load("t", d.save("t.csv", "t.csv", ",a", ",x"), update)
	d.expect(sheetRows, "1,6,'x' 2,6,'b' 3,6,'c'")
}

func TestASecondImportBringsOnlyNewEdits(t *testing.T) {
	d := exported(t, tallies)
	d.save("t.csv", "t.csv", "1,5,a", "1,6,mine", "3,5,c\n", "3,5,c\n,1,new\n")
	for _, between := range []func(){func() {}, d.discard, d.commit} {
		d.load("t", "t.csv", update)
		d.expect("SELECT n, note FROM t", "6,'mine' 5,'b' 5,'c' 1,'new'")
		between()
	}
	d.colleague("UPDATE t SET n = n + 1, note = 'newer' WHERE id = 1")
	d.load("t", d.save("t.csv", "t.csv", "2,5", "2,16"), update)
	d.expect("SELECT n, note FROM t", "7,'newer' 16,'b' 5,'c' 1,'new'")
	d.discard()
	d.colleague("UPDATE t SET n = n + 100 WHERE id = 1")
	d.answer("t", d.save("t.csv", "t.csv", ",1,new", ",1,mended"), update, AskRepeat, "later save")
	d.expect("SELECT n, note FROM t", "107,'newer' 16,'b' 5,'c' 1,'mended'")
}

func TestAFileSetsACount(t *testing.T) {
	for _, newer := range []string{"n + 1", "n + 3", "8"} {
		d := exported(t, tallies)
		d.colleague("UPDATE t SET n = " + newer + " WHERE id = 1")
		d.load("t", d.save("t.csv", "t.csv", "1,5", "1,8", "2,5", "2,9"), ImportOptions{Mode: Update, Base: "HEAD~1"})
		d.expect("SELECT row_key, base, theirs FROM trail_conflicts", "'[1]',5,8")
		d.expect("SELECT n FROM t WHERE id = 2", "9")
	}
}

func TestAbortTakesBackOnlyTheLastImport(t *testing.T) {
	d := exported(t, tallies)
	d.colleague("UPDATE t SET note = 'newer' WHERE id = 2")
	d.load("t", d.save("t.csv", "t.csv", "1,5", "1,6"), update)
	d.answer("t", d.save("t.csv", "t.csv", "1,6", "1,8", ",b", ",clash"), update, AskRepeat, "later save")
	d.edit(func(w *repo.Work) error { return w.AbortMerge(t.Context()) })
	d.expect("SELECT n FROM t", "6 5 5")
	d.answer("t", d.save("t.csv", "t.csv", ",clash", ",b"), update, AskRepeat, "later save")
	d.expect(sheetRows, "1,8,'a' 2,5,'newer' 3,5,'c'")
}

func TestTwoPeoplesCopiesOfOneExport(t *testing.T) {
	d := exported(t, tallies)
	d.load("t", d.save("t.csv", "ana.csv", "1,5,a", "1,6,ana"), update)
	d.answer("t", d.save("t.csv", "ben.csv", "1,5", "1,7", ",b", ",ben"), update, AskRepeat, "separate")
	d.addUp(1)
	d.expect(sheetRows, "1,8,'ana' 2,5,'ben' 3,5,'c'")
}

func TestTheSameEditsUnderAnotherName(t *testing.T) {
	for choice, want := range map[string]string{"later save": "6 5 5 1", "separate": "7 5 5 1 1"} {
		d := exported(t, tallies)
		o := ImportOptions{Mode: Update, Base: must.Get(d.repo.View()).Head.Hash.Short()}
		d.load("t", d.save("t.csv", "ana.csv", "1,5", "1,6", "3,5,c\n", "3,5,c\n,1,new\n"), o)
		d.answer("t", d.save("ana.csv", "third.csv"), o, AskRepeat, choice)
		if choice == "separate" {
			d.addUp(1)
		}
		d.expect("SELECT n FROM t", want)
		d.load("t", "third.csv", o)
		d.expect("SELECT n FROM t", want)
	}
}

func TestOnePersonsCopySavedOverAnothers(t *testing.T) {
	d := exported(t, tallies)
	d.save("t.csv", "ben.csv", "2,5", "2,7")
	d.load("t", d.save("t.csv", "t.csv", "1,5", "1,6"), update)
	d.answer("t", d.save("ben.csv", "t.csv"), update, AskRepeat, "separate")
	d.expect("SELECT n FROM t", "6 7 5")
}

func TestAStreamWrittenTwiceAgainstOneBase(t *testing.T) {
	d := exported(t, tallies)
	o := ImportOptions{Mode: Update, Format: JSONL, Base: must.Get(d.repo.View()).Head.Hash.Short()}
	write := func(text string) { must.Get(Import(t.Context(), d.repo, "t", strings.NewReader(text), o)) }
	for range 2 {
		write(`{"id":1,"n":10}` + "\n" + `{"n":1,"note":"new"}`)
		write(`{"id":2,"n":6}`)
		d.expect("SELECT n FROM t", "10 6 5 1")
	}
	d.commit()
	write(`{"id":1,"n":10}` + "\n" + `{"n":1,"note":"new"}`)
	d.expect("SELECT n FROM t", "10 6 5 1")
}

func TestTheRightExportIsFound(t *testing.T) {
	d := exported(t, plain)
	d.save("t.csv", "monday.csv")
	d.colleague("UPDATE t SET n = 6 WHERE id = 1")
	d.export("t", "t.csv")
	d.save("t.csv", "tuesday.csv")
	d.colleague("UPDATE t SET n = 7 WHERE id IN (1, 2)")
	d.load("t", d.save("monday.csv", "t.csv", ",b", ",mon"), replace)
	d.load("t", d.save("tuesday.csv", "t.csv", ",c", ",tue"), replace)
	d.expect(sheetRows, "1,7,'a' 2,7,'mon' 3,5,'tue'")
}

func TestOtherFilesOverwrite(t *testing.T) {
	d := exported(t, plain)
	d.colleague("UPDATE t SET n = 6")
	d.load("t", d.write("notes.csv", "id,n,note\n1,6,x\n"), update)
	d.answer("t", d.write("fix.csv", "id,n\n1,9\n"), update, AskBase, "overwrites")
	d.expect(sheetRows, "1,9,'x' 2,6,'b' 3,6,'c'")
	d.load("t", "t.csv", ImportOptions{Mode: Update, Base: BaseNow})
	d.expect("SELECT n FROM t", "5 5 5")
	d.answer("t", d.write("other.csv", "id,n,note\n7,1,x\n"), replace, AskBase, "overwrites")
	d.expect(sheetRows, "7,1,'x'")
}

func TestBaseSaysItOutright(t *testing.T) {
	d := newDB(t, tallies)
	d.commit()
	d.colleague("UPDATE t SET n = 6 WHERE id < 3")
	for range 2 {
		d.load("t", d.write("mailed.csv", "id,n\n2,5\n3,7\n"), ImportOptions{Mode: Update, Base: "HEAD~1"})
		d.expect("SELECT n FROM t", "6 6 7")
	}
	d.refuse("t", "mailed.csv", ImportOptions{Mode: Update, Base: "HEAD~2"}, "no table t")
	d.refuse("t", "mailed.csv", ImportOptions{Base: "HEAD"}, "--update")
}

func TestAWorkbookCarriesItsRevision(t *testing.T) {
	d := exported(t, plain)
	d.export("t", "clean.xlsx")
	d.sql("UPDATE t SET note = 'draft'")
	d.export("t", "draft.xlsx")
	d.colleague("UPDATE t SET n = 6")
	d.ok(d.repo.ChangeMetadata(func(n *repo.Metadata) error { n.Forget(origin.NoteName); return nil })) // as on another laptop
	if done := d.load("t", d.save("clean.xlsx", "renamed.xlsx"), replace); done.Base == "" || done.edits() != 0 {
		t.Fatalf("%+v", done)
	}
	d.ask("t", "draft.xlsx", update, AskBase, "not committed")
	stranger := newDB(t, plain)
	stranger.answer("t", d.path("clean.xlsx"), update, AskBase, "overwrites")
}

func TestTheSchemaHasChangedSince(t *testing.T) {
	d := exported(t, plain)
	d.colleague("ALTER TABLE t RENAME note TO remark; ALTER TABLE t ADD depth REAL; UPDATE t SET depth = 1.5; ALTER TABLE t RENAME TO u")
	d.load("u", d.save("t.csv", "t.csv", ",a", ",x"), replace)
	d.expect("SELECT remark, depth FROM u", "'x',1.5 'b',1.5 'c',1.5")
}

func TestForeignKeysOfAnOldSheet(t *testing.T) {
	d := exported(t, `CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('a'), ('gone');
		CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT REFERENCES p); INSERT INTO t VALUES (1, 'a'), (2, 'a'), (3, 'a')`)
	d.colleague("INSERT INTO p VALUES ('new'); DELETE FROM p WHERE code = 'gone'; INSERT INTO t VALUES (4, 'a')")
	d.refuse("t", d.save("t.csv", "typo.csv", "2,a", "2,nwe"), update, "line 3", "'nwe'")
	if done := d.load("t", d.save("t.csv", "t.csv", "1,a", "1,new", "2,a", "2,gone"), update); done.Conflicts != 1 {
		t.Fatalf("%+v", done)
	}
	d.expect("SELECT kind, row_key FROM trail_conflicts", "'foreign_key','[2]'")
	d.expect("SELECT code FROM t WHERE id = 1", "'new'")
}
