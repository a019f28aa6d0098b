package files

import "testing"

func TestOneCorrectedCellMergesWithAColleaguesEdit(t *testing.T) {
	const birds = `CREATE TABLE t (ring TEXT, site TEXT, wing INTEGER, grams INTEGER, note TEXT);
		INSERT INTO t (ring, site, wing, grams) VALUES ('A', 'weir', 1, 10), ('B', 'mill', 2, 20), ('C', 'ford', 3, 30), ('D', 'pool', 4, 40)`
	for _, c := range []struct {
		why, file, noted string
		conflicts        int64
	}{
		{"a number", "A,weir,1,10,|B,mill,9,20,|C,ford,3,30,|D,pool,4,40,", "B", 0},
		{"a text", "A,weir,1,10,|B,Mill Lane,2,20,|C,ford,3,30,|D,pool,4,40,", "B", 0},
		{"an emptied cell", "A,weir,1,10,|B,mill,,20,|C,ford,3,30,|D,pool,4,40,", "B", 0},
		{"the first row", "A,weir,9,10,|B,mill,2,20,|C,ford,3,30,|D,pool,4,40,", "A", 0},
		{"a run of rows", "A,weir,7,10,|B,mill,8,20,|C,ford,3,31,|D,pool,4,40,", "B", 0},
		{"beside a deleted row and a new one", "B,mill,9,20,|C,ford,3,30,|D,pool,4,40,|E,bank,5,50,", "B", 0},
		{"two cells", "A,weir,1,10,|B,mill,9,99,|C,ford,3,30,|D,pool,4,40,", "B", 1},
		{"the last row", "A,weir,1,10,|B,mill,2,20,|C,ford,3,30,|D,pool,9,40,", "D", 1},
		{"the last rows", "A,weir,1,10,|B,mill,2,20,|C,ford,9,30,|D,pool,9,40,", "C", 1},
		{"a later place", "A,weir,1,10,|C,ford,3,30,|B,mill,9,20,|D,pool,4,40,", "B", 1},
		{"an earlier place", "B,mill,9,20,|A,weir,1,10,|C,ford,3,30,|D,pool,4,40,", "B", 1},
		{"a rival", "A,weir,1,10,|B,mill,9,20,|C,ford,3,30,|D,pool,4,40,|B,mill,8,20,", "B", 1},
	} {
		d := exported(t, birds)
		d.colleague("UPDATE t SET note = 'x' WHERE ring = '" + c.noted + "'")
		done := d.load("t", d.write("t.csv", lines("ring,site,wing,grams,note|"+c.file)), d.exportedBase(Replace))
		if done.Conflicts != c.conflicts {
			t.Errorf("%s left %d conflicts", c.why, done.Conflicts)
		}
		if c.conflicts == 0 {
			d.expect("SELECT ring FROM t WHERE note = 'x'", "'"+c.noted+"'")
		}
	}
}

func TestARowWithAnotherDateMayBeAnother(t *testing.T) {
	for column, conflicts := range map[string]int64{"year": 1, "Visit_Day": 1, "eventYear": 1, "yearlings": 0, "days_open": 0, "catch_per_day": 0} {
		d := exported(t, "CREATE TABLE t (site TEXT, "+column+" INTEGER, note TEXT); INSERT INTO t VALUES ('weir', 1, NULL), ('mill', 2, NULL), ('ford', 3, NULL)")
		d.colleague("UPDATE t SET note = 'x' WHERE site = 'mill'")
		if done := d.load("t", d.save("t.csv", "t.csv", "mill,2", "mill,9"), replace); done.Conflicts != conflicts {
			t.Errorf("%s left %d conflicts", column, done.Conflicts)
		}
	}
}
