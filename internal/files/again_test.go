package files

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestASheetIsKnownWhileAnyOfItsRowsIsLeft(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{3, 16, 40} {
		for _, isRekeyed := range []bool{false, true} {
			rows := drawnSheet(random, size, 1<<30)
			d := newDB(t, "CREATE TABLE t (bird TEXT, n INTEGER)")
			sheet := d.write("f.csv", birdSheet(rows))
			d.load("t", sheet, ImportOptions{})
			d.commit()
			if isRekeyed {
				d.colleague("ALTER TABLE t ADD id UUID DEFAULT (uuid()); ALTER TABLE t ADD PRIMARY KEY (id)")
			}
			left, _, _ := strings.Cut(rows[random.IntN(size)], ",")
			d.colleague(fmt.Sprintf("DELETE FROM t WHERE bird <> '%s'", left))
			d.ask("t", sheet, ImportOptions{}, AskRepeat, "again")
			d.colleague("DELETE FROM t")
			d.load("t", sheet, ImportOptions{})
		}
	}
}

func TestASheetIsKnownWithALineMoreOrLess(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{5, 12, 40} {
		rows := drawnSheet(random, size, 1000/size)
		d := newDB(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, bird TEXT, n INTEGER)")
		d.load("t", d.write("f.csv", birdSheet(rows)), ImportOptions{})
		d.commit()
		for at := range size {
			d.ask("t", d.write("f.csv", birdSheet(slices.Delete(slices.Clone(rows), at, at+1))), ImportOptions{}, AskRepeat, "again")
			d.ask("t", d.write("f.csv", birdSheet(slices.Insert(slices.Clone(rows), at, "heron,2"))), ImportOptions{}, AskRepeat, "again")
		}
	}
}
