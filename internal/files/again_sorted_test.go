package files

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// drawnSheet returns rows that are each one of so many kinds.
func drawnSheet(random *rand.Rand, size, kinds int) (rows []string) {
	for range size {
		rows = append(rows, fmt.Sprintf("bird%d,1", random.IntN(kinds)))
	}
	return rows
}

func birdSheet(rows []string) string { return lines("bird,n|" + strings.Join(rows, "|")) }

func TestASortedSheetIsKnown(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{2, 7, 16, 40, 300} {
		for _, kinds := range []int{4, 50, 1 << 30} {
			rows := drawnSheet(random, size, kinds)
			d := newDB(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, bird TEXT, n INTEGER)")
			d.load("t", d.write("f.csv", birdSheet(rows)), ImportOptions{})
			slices.Sort(rows)
			sorted := d.write("sorted.csv", birdSheet(rows))
			d.ask("t", sorted, ImportOptions{}, AskRepeat, "again")
			d.commit()
			d.ask("t", sorted, ImportOptions{}, AskRepeat, "again")
			d.colleague("UPDATE t SET n = 2")
			d.ask("t", sorted, ImportOptions{}, AskRepeat, "again")
			d.colleague("DELETE FROM t")
			d.load("t", sorted, ImportOptions{})
		}
	}
}

func TestASortedSheetIsKnownAfterItWasCorrectedAndHasGrown(t *testing.T) {
	rows := drawnSheet(rand.New(rand.NewPCG(1, 1)), 90, 1<<30)
	d := newDB(t, "CREATE TABLE t (bird TEXT, n INTEGER)")
	d.load("t", d.write("f.csv", birdSheet(rows[:30])), ImportOptions{})
	d.commit()
	rows[3] = "heron,2"
	slices.Sort(rows)
	d.ask("t", d.write("f.csv", birdSheet(rows)), ImportOptions{}, AskRepeat, "again")
}

func TestSheetsThatShareCommonRowsComeInUnasked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, kinds := range []int{30, 100, 1000} {
		d := newDB(t, "CREATE TABLE t (bird TEXT, n INTEGER)")
		for day := range 20 {
			d.load("t", d.write(fmt.Sprint(day, ".csv"), birdSheet(drawnSheet(random, 5+day*day, kinds))), ImportOptions{})
			d.commit()
		}
		d.expect("SELECT count(*) FROM t", "2570")
	}
}
