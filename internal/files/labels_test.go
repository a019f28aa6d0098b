package files

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query"
)

const watersheds = `CREATE TABLE t (id INTEGER %s, side TEXT, n INTEGER, depth REAL);
	INSERT INTO t SELECT value, iif(value %% 3, 'north', 'south'), value * 10, value / 4.0 FROM generate_series(1, 12)`

func (d *db) exportQuery(sql, name string) string {
	d.Helper()
	run := func(ctx context.Context, sql string, read func(Result) error) error {
		s := query.NewSession(d.repo, query.Options{ReadOnly: true})
		defer s.Close()
		_, err := s.Run(ctx, sql, func(rows *query.Rows) error {
			result := Result{Names: rows.Names(), Next: func() ([]value.Value, error) {
				if !rows.Next() {
					return nil, rows.Err()
				}
				return rows.Values(), nil
			}}
			for _, c := range rows.Columns() {
				result.Types = append(result.Types, c.Type)
				result.Sources = append(result.Sources, Source{c.Table, c.Source})
			}
			return read(result)
		})
		return err
	}
	must.Get(ExportFile(d.Context(), d.repo, "", d.path(name), ExportOptions{Query: sql, Run: run}))
	return name
}

// without saves a file without the lines that start with some numbers.
func (d *db) without(from, to string, ids ...int) string {
	rows := slices.DeleteFunc(strings.SplitAfter(d.read(from), "\n"), func(row string) bool {
		return slices.ContainsFunc(ids, func(id int) bool { return strings.HasPrefix(row, fmt.Sprint(id, ",")) })
	})
	return d.write(to, strings.Join(rows, ""))
}

// Each story edits, deletes, renumbers, adds and shuffles the rows of an export, while a colleague writes another column.
func TestAnExportComesBackExactlyOnAnyLaptop(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 5))
		key := []string{"", "PRIMARY KEY"}[seed%2]
		d := exported(t, "CREATE TABLE t (id INTEGER "+key+", n INTEGER, mark INTEGER); INSERT INTO t SELECT value, 1, NULL FROM generate_series(1, 20)")
		labels, ids := d.labels("t.csv"), random.Perm(30)
		var rows, want, marked []string
		for i, label := range labels {
			id := i + 1
			n := 1 + random.IntN(2)
			mark := ""
			switch random.IntN(4) {
			case 0:
				continue
			case 1:
				id = 100 + ids[i]
			default:
				mark = fmt.Sprint(id)
				marked = append(marked, mark)
			}
			rows = append(rows, fmt.Sprintf("%d,%d,,%s", id, n, label))
			want = append(want, fmt.Sprintf("%d,%d,%s", id, n, cmp.Or(mark, "NULL")))
		}
		rows, want = append(rows, "50,1,"), append(want, "50,1,NULL", "60,6,NULL")
		random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		d.colleague("UPDATE t SET mark = id WHERE id IN (" + strings.Join(marked, ",") + "); INSERT INTO t VALUES (60, 6, NULL)")
		d.forgetFiles()
		edited := ImportOptions{Mode: Replace, Respelled: "edited:id,edited:n"} // in some stories, most of a column is
		done := d.load("t", d.write("mailed.csv", "id,n,mark,trail_row\n"+strings.Join(rows, "\n")+"\n"), edited)
		if got := strings.Fields(d.sql(sheetRows)); done.Conflicts > 0 || !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Errorf("seed %d left %d conflicts, and %s in place of %s", seed, done.Conflicts, got, want)
		}
	}
}

func TestEveryFormatHasLabelsUnlessItIsPlain(t *testing.T) {
	for _, format := range append(formats, GeoPackage) {
		d := exported(t, fmt.Sprintf(watersheds, ""))
		name := "t." + string(format)
		d.export("t", name)
		must.Get(ExportFile(t.Context(), d.repo, "t", d.path("plain-"+name), ExportOptions{Plain: true}))
		d.colleague("UPDATE t SET n = 0 WHERE id = 1")
		d.forgetFiles()
		d.load("t", name, update)
		d.ask("t", "plain-"+name, replace, AskBase, "by colleague")
		d.expect("SELECT count(*), min(n) FROM t", "12,0")
		if done := d.load("copy", name, ImportOptions{}); len(done.Columns) != 4 {
			t.Errorf("a table that was made of %s has %s", name, done.Columns)
		}
	}
}

func TestLabelsThatCantBeTrustedAreRefused(t *testing.T) {
	d := exported(t, plain)
	labels := d.labels("t.csv")
	d.export("t", "other.csv")
	for words, change := range map[string][]string{
		"the same trail_row": {labels[1], labels[0]},
		"no export wrote":    {labels[1], labels[1][:len(labels[1])-1]},
		"another export":     {labels[1], d.labels("other.csv")[1]},
		"lacks a cell":       {"2,5,b", "2,5"},
		"but no key":         {"2,5,b", ",5,b"},
		"the same key":       {"2,5,b", "1,5,b"},
	} {
		d.refuse("t", d.save("t.csv", "bad.csv", change...), update, "line", words)
	}
	d.refuse("t", d.save("t.csv", "bad.csv", "1,5,a\n", "", "2,5,b", "1,5,b"), update, "the key of another row")
	d.ask("t", d.save("t.csv", "bad.csv", "1,5,a", "2,5,b", "2,5,b", "1,5,a"), update, AskKeys, "sorted without that column")
	d.ask("t", d.write("bad.csv", "id,n,note,trail_row\n7,1,x,\n"), replace, AskBase, "no row has its trail_row")
}

func TestAnExportOfUncommittedRowsIsFoundOnceTheyAreCommitted(t *testing.T) {
	d := newDB(t, plain)
	d.export("t", "t.csv")
	d.save("t.csv", "t.csv", ",b", ",x")
	d.forgetFiles()
	d.ask("t", "t.csv", update, AskBase, "not committed")
	d.commit()
	d.colleague("UPDATE t SET n = 6")
	d.load("t", "t.csv", update)
	d.expect(sheetRows, "1,6,'a' 2,6,'x' 3,6,'c'")
}

func TestLabelsOutlastANewKey(t *testing.T) {
	d := exported(t, "CREATE TABLE t (code TEXT, n INTEGER); INSERT INTO t VALUES ('b', 1), ('a', 2), ('c', 3)")
	d.colleague("ALTER TABLE t ADD CONSTRAINT k PRIMARY KEY (code)")
	d.load("t", d.save("t.csv", "t.csv", "b,1", "b,7"), update)
	d.expect(sheetRows, "'a',2 'b',7 'c',3")
}

func TestChildrenFollowAKeyThatAFileChanges(t *testing.T) {
	const children = `; CREATE TABLE c (site INTEGER REFERENCES t %s, day INTEGER, PRIMARY KEY (site, day)); INSERT INTO c VALUES (1, 7), (2, 7), (2, 8);
		CREATE TABLE g (site INTEGER, day INTEGER, FOREIGN KEY (site, day) REFERENCES c ON UPDATE CASCADE); INSERT INTO g VALUES (2, 8)`
	d := exported(t, numberedSites+fmt.Sprintf(children, "ON UPDATE CASCADE"))
	d.colleague("INSERT INTO c VALUES (1, 9)")
	d.load("t", d.save("t.csv", "t.csv", "1,weir", "2,weir", "2,marsh", "1,marsh"), update)
	d.expect("SELECT name, day FROM c JOIN t ON id = site ORDER BY 1, 2", "'marsh',7 'marsh',8 'weir',7 'weir',9")
	d.expect("SELECT name FROM g JOIN t ON id = site", "'marsh'")

	d = exported(t, numberedSites+fmt.Sprintf(children, ""))
	d.refuse("t", d.save("t.csv", "t.csv", "1,weir", "2,weir", "2,marsh", "1,marsh"), update, "without ON UPDATE CASCADE")
}

func TestALaterSaveKnowsTheKeysThatItChanged(t *testing.T) {
	for _, isElsewhere := range []bool{false, true} {
		d := exported(t, tallies)
		d.load("t", d.save("t.csv", "t.csv", "1,5,a", "9,6,a"), update)
		d.commit()
		d.colleague("UPDATE t SET n = n + 10 WHERE id = 9")
		later, o := d.save("t.csv", "t.csv", "9,6,a", "9,6,a", ",b", ",x"), update
		if isElsewhere { // where the equal count may be another crew's
			d.forgetFiles()
			o = d.choose(d.ask("t", later, o, AskRepeat), o, "later save")
		}
		d.load("t", later, o)
		d.expect(sheetRows, "2,5,'x' 3,5,'c' 9,16,'a'")
	}
	d := exported(t, tallies)
	d.load("t", d.save("t.csv", "t.csv", "1,5,a", "9,5,a"), update)
	d.answer("t", d.save("t.csv", "t.csv", "9,5,a", "8,5,a"), update, AskRepeat, "later save")
	d.expect("SELECT id FROM t", "2 3 8")
}

func TestAFilteredExportDeletesOnlyItsOwnRows(t *testing.T) {
	for _, key := range []string{"", "PRIMARY KEY"} {
		for _, c := range []struct {
			removed          []int
			isNamedElsewhere bool
		}{{nil, true}, {[]int{1}, true}, {[]int{2, 4, 11}, true}, {[]int{2, 4, 5, 7, 8}, false}} {
			d := exported(t, fmt.Sprintf(watersheds, key))
			d.exportQuery("SELECT id, n FROM t WHERE side = 'north' ORDER BY n DESC", "north.csv")
			d.save(d.without("north.csv", "back.csv", c.removed...), "back.csv", "10,100", "10,101")
			check := func() {
				d.load("t", "back.csv", replace)
				d.expect("SELECT count(*), sum(side = 'south'), count(depth), sum(n = 101) FROM t", fmt.Sprintf("%d,4,%[1]d,1", 12-len(c.removed)))
				d.discard()
			}
			check()
			d.forgetFiles()
			if c.isNamedElsewhere {
				check()
			} else {
				d.refuse("t", "back.csv", replace, "only the laptop that exported it")
			}
		}
	}
}

func TestAQueryUpdatesOnlyWhatItShowedUnchanged(t *testing.T) {
	d := exported(t, fmt.Sprintf(watersheds, "PRIMARY KEY")+"; CREATE VIEW few AS SELECT id, depth, n FROM t WHERE id < 3")
	for _, sql := range []string{
		"SELECT id, depth * 100 AS depth, n FROM t",
		"SELECT id, n AS depth, n FROM t",
		"SELECT a.id, b.depth, a.n FROM t a JOIN t b ON b.id = a.id + 1",
		"SELECT id, depth, n FROM t WHERE id = 2 UNION ALL SELECT id, 0.0, n FROM t WHERE id = 1",
	} {
		d.write("q.csv", strings.Replace(d.read(d.exportQuery(sql, "q.csv")), ",10,w", ",11,w", 1))
		if d.labels("q.csv") == nil { // SQLite doesn't say where its cells come from
			d.ask("t", "q.csv", update, AskBase, "computed")
			continue
		}
		d.refuse("t", "q.csv", update, "--ignore depth")
		d.load("t", "q.csv", ImportOptions{Mode: Replace, Ignore: []string{"depth"}, DryRun: true})
	}
	for _, sql := range []string{"SELECT side, sum(n) AS n, max(id) AS id FROM t GROUP BY side", "SELECT a.id, a.n + 1 AS n FROM t a, few"} {
		d.ask("t", d.exportQuery(sql, "sums.csv"), update, AskBase, "computed")
		d.refuse("t", "sums.csv", ImportOptions{Mode: Replace, Base: BaseNow}, "can delete none")
	}
	d.exportQuery("SELECT * FROM few", "few.csv")
	d.refuse("t", d.write("taken.csv", d.read("few.csv")+"3,1,1\n"), update, "line 4", "the key of another row")
	d.load("t", d.save("few.csv", "few.csv", ",10,w", ",11,w"), replace)
	d.expect("SELECT count(*), sum(n) FROM t", "12,781")
}

func TestAnotherAuthorsLargeLoadIsNotOverwrittenUnasked(t *testing.T) {
	d := newDB(t, "")
	d.colleague("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO t (id, n) SELECT value, 1 FROM generate_series(1, 25000)")
	d.ask("t", d.write("fix.csv", "id,n\n7,2\n"), update, AskBase, "2 for n", "by colleague")
	d.load("t", d.write("notes.csv", "id,note\n7,wet\n25001,new\n"), update)
}

func TestAWholeFileSaysWhichKeysWereChanged(t *testing.T) {
	inBothFormats(t, survey, func(w whole) {
		w.colleague("INSERT INTO counts VALUES (2, 'teal', 1)")
		w.inFile("UPDATE sites SET id = -id; UPDATE sites SET id = 3 + id; INSERT INTO sites (id, name) VALUES (7, 'bay'); UPDATE sites SET id = 8 WHERE id = 7")
		for range 2 {
			w.importAll(ImportOptions{})
			w.expect("SELECT id, name, group_concat(sp) FROM sites LEFT JOIN counts ON site = id GROUP BY id", "1,'mill','coot,teal' 2,'ford','ibis,rail' 8,'bay',NULL")
		}
	})
}

func TestARowThatIsInsertedAgainInAWholeFileIsNewUnlessItIsEqual(t *testing.T) {
	const sites = "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL)"
	for sql, clashes := range map[string]bool{
		"DELETE FROM sites; INSERT INTO sites (id, name) VALUES (1, 'ford')":                          true,
		"DELETE FROM sites; INSERT INTO sites (id, name) VALUES (2, 'ford'); UPDATE sites SET id = 1": true,
		"REPLACE INTO sites (id, name) VALUES (1, 'ford')":                                            true,
		"DELETE FROM sites; INSERT INTO sites (id, name) VALUES (1, 'weir')":                          false,
		"INSERT INTO sites (id, name) VALUES (1, 'ford') ON CONFLICT DO UPDATE SET name = 'ford'":     false,
	} {
		inBothFormats(t, sites, func(w whole) {
			w.colleague("UPDATE sites SET note = 'at the weir'")
			w.inFile(sql)
			if done := w.importAll(ImportOptions{}); (done.Conflicts > 0) != clashes {
				w.Errorf("%s gave %d conflicts", sql, done.Conflicts)
			}
		})
	}
}
