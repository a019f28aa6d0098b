package files

import (
	"fmt"
	"testing"
)

func TestARealThatIsRoundedInJSON(t *testing.T) {
	const water = "CREATE TABLE t (id INTEGER PRIMARY KEY, x REAL); INSERT INTO t VALUES (1, 51.123456), (2, %v)"
	const rounded = `{"id":1,"x":51.1235}` + "\n" + `{"id":2,"x":%v}`
	open := func(was, is float64) *db {
		d := newDB(t, fmt.Sprintf(water, was))
		d.commit()
		d.export("t", "t.jsonl")
		d.write("t.jsonl", fmt.Sprintf(rounded, is))
		return d
	}
	update := ImportOptions{Mode: Update}
	if done := open(3.141592, 3.141592).load("t", "t.jsonl", update); done.Changed != 1 {
		t.Errorf("beside a real with all its digits: %+v", done)
	}
	if done := open(3.141592, 3.1416).load("t", "t.jsonl", update); done.Changed != 0 {
		t.Errorf("with all the reals rounded: %+v", done)
	}
	open(2.5, 2.5).ask("t", "t.jsonl", update, AskRespelled, "51.1235")
}

func TestANewCellThatMayBeRespelledIsRefused(t *testing.T) {
	const rows = "; INSERT INTO t VALUES ('007', 1, 12), ('008', 1, 30)"
	for _, key := range []string{"", ", PRIMARY KEY (plot, day)"} {
		d := exported(t, "CREATE TABLE t (plot TEXT, day INTEGER, n INTEGER"+key+")"+rows)
		d.refuse("t", d.write("t.csv", lines("plot,day,n|7,1,12|8,1,30|7,2,5")), replace, "line 4", "007")
		d.refuse("t", d.write("t.csv", lines("plot,day,n|7,1,12|8,1,30|123,1,4|19,1,5")), replace, "line 5", "019")
		d.load("t", d.write("t.csv", lines("plot,day,n|7,1,13|8,1,30|007,2,5")), replace)
		d.expect("SELECT sum(n) FROM t WHERE plot = '007'", "18")
	}
}

func TestTwoCodesDontBecomeOneNumber(t *testing.T) {
	d := newDB(t, plain)
	d.refuse("codes", d.write("codes.csv", lines("plot,n|2.1,1|2.2,1|2.10,1")), ImportOptions{}, "2.1 and 2.10", "plot=TEXT")
	d.load("sizes", d.write("sizes.csv", lines("a,b,c|2.1,2.10,2.1|2.05,2.20,3|2.10,2.3,2.10")), ImportOptions{})
	d.expect("SELECT DISTINCT typeof(a) || typeof(b) || typeof(c) FROM sizes", "'realrealreal'")
}

func TestAnOlderFileOverANewerExportKeepsAColleaguesRow(t *testing.T) {
	const samples = "id,day,site,who|1,7,weir,ana|2,7,ford,ana|"
	d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, day INTEGER, site TEXT, who TEXT); INSERT INTO t VALUES (1, 7, 'weir', 'ana'), (2, 7, 'ford', 'ana')")
	d.colleague("INSERT INTO t VALUES (3, 8, 'mill', 'ana')")
	d.export("t", "t.csv")
	d.ask("t", d.write("t.csv", lines(samples+"3,8,pool,ben")), ImportOptions{Mode: Update}, AskBase, "new row")
	if done := d.load("t", d.write("t.csv", lines(samples+"3,8,pool,ana")), ImportOptions{Mode: Update}); done.Changed != 1 {
		t.Errorf("%+v", done)
	}
}

func TestARefilledExportIsNoLaterSave(t *testing.T) {
	for _, today := range []string{",weir,0,ana|,mill,7,ana|,pool,8,ana", ",weir,0,ana|,ford,7,ana|,bank,8,ana"} {
		d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n INTEGER, who TEXT)")
		d.load("t", d.write("t.csv", lines("id,site,n,who|,weir,0,ana|,ford,3,ana|,bank,4,ana")), ImportOptions{Mode: Update})
		d.commit()
		d.ask("t", d.write("t.csv", lines("id,site,n,who|"+today)), d.exportedBase(Update), AskRepeat)
	}
}

// readings has the rows from one number up to another, of which those below edited have another value.
func readings(from, to, edited int) string {
	text := []byte("day,site,n\n")
	for i := from; i < to; i++ {
		n := i
		if i < edited {
			n += 1000
		}
		text = fmt.Appendf(text, "2026-05-%02d,site %d,%d\n", 1+i%28, i, n)
	}
	return string(text)
}

func TestASheetThatWasMuchEditedIsNotAddedAgain(t *testing.T) {
	for _, c := range []struct {
		name, text  string
		isElsewhere bool
	}{
		{"own.csv", readings(0, 101, 100), false},
		{"other.csv", readings(80, 180, 0), false},
		{"other.csv", readings(0, 101, 60), true},
	} {
		d := newDB(t, "CREATE TABLE t (day DATE, site TEXT, n INTEGER)")
		d.load("t", d.write("own.csv", readings(0, 100, 0)), ImportOptions{})
		d.commit()
		if c.isElsewhere {
			d.forgetFiles()
		}
		d.ask("t", d.write(c.name, c.text), ImportOptions{}, AskRepeat)
		d.load("t", d.write(c.name, readings(200, 300, 0)), ImportOptions{})
	}
}
