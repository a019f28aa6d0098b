package files

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// One plot's stakes are corrected in a file, which may also lose a row and gain one. A colleague has flagged every row
// with its number. Each flag clashes, or is on its own row.
func TestNoFlagLandsOnAnotherRow(t *testing.T) {
	type colony struct{ plot, stake, n int }
	const heading = "plot,stake,sp,n,flag\n"
	text := func(c colony) string { return fmt.Sprintf("%d,%d,p%[1]d,%[3]d,", c.plot, c.stake, c.n) }
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 11))
		var rows []colony
		for place := range 24 {
			if random.IntN(4) > 0 {
				rows = append(rows, colony{place / 8, place % 8, random.IntN(3) / 2})
			}
		}
		plot, step := random.IntN(3), []int{-2, -1, 1, 2}[random.IntN(4)]
		dropped := random.IntN(2 * len(rows))
		before, after := heading, heading+strings.Repeat("9,9,new,9,\n", random.IntN(2))
		allowed := map[string]bool{}
		for at, c := range rows {
			before += text(c) + "\n"
			flag := fmt.Sprint(100*c.plot + c.stake)
			if c.plot == plot {
				c.stake += step
			} else if at == dropped {
				continue
			}
			after += text(c) + "\n"
			allowed["'"+text(c)+flag+"'"] = true
		}
		d := newDB(t, "CREATE TABLE t (plot INTEGER, stake INTEGER, sp TEXT, n INTEGER, flag INTEGER)")
		d.load("t", d.write("first.csv", before), ImportOptions{})
		d.commit()
		d.colleague("UPDATE t SET flag = 100 * plot + stake")
		d.load("t", d.write("t.csv", after), d.exportedBase(Replace))
		d.sql("UPDATE trail_conflicts SET take = 'theirs'")
		for row := range strings.FieldsSeq(d.sql("SELECT concat_ws(',', plot, stake, sp, n, flag) FROM t WHERE flag NOT NULL")) {
			if !allowed[row] {
				t.Errorf("seed %d has %s, after\n%s\nbecame\n%s", seed, row, before, after)
				break
			}
		}
	}
}

func TestOneRowOutAndOneInIsNoShift(t *testing.T) {
	d := exported(t, `CREATE TABLE t (plot INTEGER, stake INTEGER, sp TEXT, n INTEGER, flag INTEGER);
		INSERT INTO t VALUES (4, 21, 'a', 1, NULL), (4, 31, 'a', 2, NULL), (4, 41, 'a', 2, NULL), (4, 41, 'b', 2, NULL)`)
	d.colleague("UPDATE t SET flag = 8 WHERE stake > 21")
	d.write("t.csv", lines("plot,stake,sp,n,flag|4,31,a,2,|4,41,a,2,|4,41,b,2,|4,51,b,2,"))
	if done := d.load("t", "t.csv", d.exportedBase(Replace)); done.Conflicts != 0 {
		t.Errorf("%+v", done)
	}
}

// What a file may do to a table without a key, and whether a colleague's note on the first row must then clash.
var keylessEdits = []struct {
	file    string
	clashes bool
}{
	{"a,1977,5,3,,|a,1978,5,3,,|b,1,2,3,,", false},
	{"a,1977,5,3,wet,|a,1978,5,3,,|b,1,2,3,,", false},
	{"a,1977,5,4,,|a,1978,5,3,,|b,1,2,3,,", false},
	{"b,1,2,3,,|a,1977,5,3,,|a,1978,5,3,,", false},
	{"a,1977,5,3,,|a,1978,6,3,,|b,1,2,3,,|c,0,0,0,,", false},
	{"a,2026,5,3,,|a,1978,5,3,,|b,1,2,3,,", true},
	{"a,,5,3,,|a,1978,5,3,,|b,1,2,3,,", true},
	{"a,1978,5,3,,|a,1977,5,3,,|b,1,2,3,,", true},
	{"a,1976,5,3,new,|a,1977,5,3,new,|b,1,2,3,,", true},
	{"b,1,2,3,,|a,1976,5,3,new,|a,1977,5,3,new,", true},
}

const keylessRows = `CREATE TABLE t (sp TEXT, year INTEGER, nests INTEGER, seen COUNTER, soil TEXT, note TEXT);
	INSERT INTO t (sp, year, nests, seen) VALUES ('a', 1977, 5, 3), ('a', 1978, 5, 3), ('b', 1, 2, 3)`

func TestOnlyARowThatKeepsItsValuesTakesAColleaguesEdit(t *testing.T) {
	for _, c := range keylessEdits {
		for _, work := range []string{"UPDATE t SET note = 'x' WHERE year = 1977", "DELETE FROM t WHERE year = 1977"} {
			d := exported(t, keylessRows)
			d.colleague(work)
			done := d.load("t", d.write("t.csv", lines("sp,year,nests,seen,soil,note|"+c.file)), d.exportedBase(Replace))
			isEdited := !strings.Contains(c.file, "a,1977,5,3,,")
			if want := c.clashes || isEdited && work[0] == 'D'; done.Conflicts > 0 != want {
				t.Errorf("%s beside %s left %d conflicts", c.file, work, done.Conflicts)
			}
		}
	}
}

func TestAFileWithoutKeysChangesNothingTheSecondTime(t *testing.T) {
	for _, c := range keylessEdits {
		d := exported(t, keylessRows)
		d.load("t", d.write("t.csv", lines("sp,year,nests,seen,soil,note|"+c.file)), replace)
		d.colleague("UPDATE t SET note = 'x'")
		if done := d.load("t", "t.csv", replace); done.Conflicts > 0 || done.edits() > 0 {
			t.Errorf("%s: %+v", c.file, done)
		}
	}
}
