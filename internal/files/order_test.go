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
