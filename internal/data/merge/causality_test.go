package merge_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
)

var (
	seeds     = flag.Int("seeds", 12, "how many random histories each property test plays")
	firstSeed = flag.Int("first-seed", 0, "the seed of the first random history")
)

func eachSeed(t *testing.T, play func(*lab, *rand.Rand)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			play(newLab(t), rand.New(rand.NewPCG(uint64(seed), 0)))
		})
	}
}

// The model knows nothing of bases or three-way merges. It knows only which writes each laptop has seen. Every value
// is written once, so a cell's writes that no other has overwritten must each be in the tables or in a conflict row.
type write struct {
	// cells are "KEY COLUMN", and value is 0 if they were removed.
	cells []string
	value int
	// added is what the write added to the counter.
	added int
	saw   knowledge
}

// knowledge is a set of writes, by their numbers.
type knowledge map[int]bool

type fieldwork struct {
	*lab
	random  *rand.Rand
	writes  []write
	knows   map[string]knowledge
	columns int
}

const keys = 5

func TestRandomHistoriesLoseNoEdit(t *testing.T) {
	long.Only(t)
	eachSeed(t, func(l *lab, random *rand.Rand) {
		l.exec("CREATE TABLE t (id INTEGER PRIMARY KEY, c0_ INT, c1_ INT); CREATE TABLE z (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO z VALUES (1, 0)").commit()
		f := &fieldwork{lab: l, random: random, knows: map[string]knowledge{}, columns: 2}
		laptops := []string{"ana", "ben", "caz", "dev"}
		for _, name := range laptops {
			f.knows[name] = knowledge{}
			l.fork(name, "main")
		}
		// Marks are earlier heads. Merging those as well as the newest is what makes criss-crosses.
		marks := slices.Clone(laptops)
		for step := range 45 {
			laptop := laptops[random.IntN(len(laptops))]
			f.on(laptop)
			if random.IntN(5) < 3 {
				f.work(laptop)
			} else {
				f.pull(laptop, marks[max(0, len(marks)-1-random.IntN(8))])
			}
			mark := fmt.Sprint("mark", step)
			marks = append(marks, mark)
			f.knows[mark] = maps.Clone(f.knows[laptop])
			l.fork(mark, laptop)
		}
		f.checkAtOnce(marks[len(marks)-4:])
	})
}

// names returns the present names of the table and its columns. A name's start, up to the underscore, never changes.
func (f *fieldwork) names() (tableName string, columns []string) {
	l := f.view().Data.Catalog.Tables[0]
	for _, c := range l.Columns[1:] {
		columns = append(columns, c.Name)
	}
	return l.Name, columns
}

func cellName(key any, column string) string {
	id, _, _ := strings.Cut(column, "_")
	return fmt.Sprint(key, " ", id)
}

// note records a write by a laptop, and returns its number.
func (f *fieldwork) note(laptop string, w write) int {
	w.saw = maps.Clone(f.knows[laptop])
	f.writes = append(f.writes, w)
	f.knows[laptop][len(f.writes)-1] = true
	return w.value
}

// fresh records the write of a value that has never been used, and returns it.
func (f *fieldwork) fresh(laptop string, key any, column string) int {
	return f.note(laptop, write{cells: []string{cellName(key, column)}, value: 1000 + len(f.writes)})
}

func (f *fieldwork) removeRow(laptop string, key any) {
	var cells []string
	for column := range f.columns {
		cells = append(cells, cellName(key, fmt.Sprint("c", column)))
	}
	f.note(laptop, write{cells: cells})
}

func (f *fieldwork) removeColumn(laptop, column string) {
	var cells []string
	for key := range keys {
		cells = append(cells, cellName(key, column))
	}
	f.note(laptop, write{cells: cells})
}

func (f *fieldwork) work(laptop string) {
	t, columns := f.names()
	key := f.random.IntN(keys)
	column := columns[f.random.IntN(len(columns))]
	id, _, _ := strings.Cut(column, "_")
	switch choice, present := f.random.IntN(20), len(f.rows(fmt.Sprintf("SELECT 1 FROM %s WHERE id = %d", t, key))) > 0; {
	case choice == 0:
		f.exec(fmt.Sprintf("ALTER TABLE %s ADD c%d_ INT", t, f.columns))
		f.columns++
	case choice == 1:
		f.exec(fmt.Sprintf("ALTER TABLE %s RENAME %s TO %s_%d", t, column, id, len(f.writes)))
	case choice == 2:
		f.exec(fmt.Sprintf("ALTER TABLE %s RENAME TO t%d", t, len(f.writes)))
	case choice == 3:
		f.exec(fmt.Sprintf("ALTER TABLE %s ALTER COLUMN %s TYPE TEXT", t, column))
	case choice == 4 && id != "c0":
		f.exec(fmt.Sprintf("ALTER TABLE %s DROP %s", t, column))
		f.removeColumn(laptop, column)
	case !present:
		values := []string{strconv.Itoa(key)}
		for _, column := range columns {
			values = append(values, strconv.Itoa(f.fresh(laptop, key, column)))
		}
		f.exec(fmt.Sprintf("INSERT INTO %s VALUES (%s)", t, strings.Join(values, ", ")))
	case choice < 8:
		f.exec(fmt.Sprintf("DELETE FROM %s WHERE id = %d", t, key))
		f.removeRow(laptop, key)
	default:
		f.exec(fmt.Sprintf("UPDATE %s SET %s = %d WHERE id = %d", t, column, f.fresh(laptop, key, column), key))
	}
	added := 1 + f.random.IntN(2)
	f.note(laptop, write{added: added})
	f.exec(fmt.Sprint("UPDATE z SET n = n + ", added)).commit()
}

// places returns where the open merge clashes, without the names that the two directions may give differently.
func (f *fieldwork) places() []string {
	return f.rows("SELECT kind, row_key, substr(column_name, 1, instr(column_name, '_')) FROM trail_conflicts ORDER BY 1, 2, 3")
}

func (f *fieldwork) pull(laptop, mark string) {
	f.fork("reverse", mark).merge(laptop)
	reversePlaces := f.places()
	reverseHash := f.view().Data.Hash()
	conflicts := f.fork(laptop, laptop).merge(mark)
	if !slices.Equal(f.places(), reversePlaces) || conflicts == 0 && f.view().Data.Hash() != reverseHash {
		f.Fatalf("the two directions differ: %s and %s", f.places(), reversePlaces)
	}
	f.check(f.knows[laptop], f.knows[mark])
	maps.Copy(f.knows[laptop], f.knows[mark])
	if conflicts > 0 {
		f.settle(laptop)
		f.commit().audit()
		f.check(f.knows[laptop])
	}
}

// standing returns, for each cell, the values that were written and that no known write has overwritten.
func (f *fieldwork) standing(known knowledge) (values map[string][]string, count int) {
	values = map[string][]string{}
	for n := range known {
		w := f.writes[n]
		overwritten := false
		for later := range known {
			overwritten = overwritten || w.value != 0 && f.writes[later].saw[n] && slices.Contains(f.writes[later].cells, w.cells[0])
		}
		count += w.added
		if w.value != 0 && !overwritten {
			values[w.cells[0]] = append(values[w.cells[0]], strconv.Itoa(w.value))
		}
	}
	return values, count
}

// crossed reports whether these offers are two writes to a cell that didn't see each other, and that two sides had both
// merged. If two laptops each insert a key, delete it again and merge the other's insert, both values are overwritten.
// But their nearest ancestors clash there, so they must agree or conflict.
func (f *fieldwork) crossed(offers []string, sides []knowledge) bool {
	if len(offers) != 2 {
		return false
	}
	var writes [2]int
	for i, offer := range offers {
		writes[i] = slices.IndexFunc(f.writes, func(w write) bool { return strconv.Itoa(w.value) == offer })
	}
	a, b := writes[0], writes[1]
	ours := knowledge{} // in a merge of many, ours is all the earlier sides together
	bothMerged := false
	for _, side := range sides {
		bothMerged = bothMerged || ours[a] && ours[b] && side[a] && side[b]
		maps.Copy(ours, side)
	}
	return bothMerged && a != b && !f.writes[a].saw[b] && !f.writes[b].saw[a]
}

// offers returns what the conflict rows offer for each cell: values, and "-" if taking a side would remove it.
func (f *fieldwork) offers(columns []string) map[string][]string {
	offers := map[string][]string{}
	for _, column := range columns {
		for _, side := range []string{"ours", "theirs"} {
			for _, row := range f.rows(fmt.Sprintf(`SELECT row_key ->> 0, CASE WHEN kind = 'tangle' THEN %[2]s -> table_name -> 0 ->> '%[1]s'
				WHEN column_name IS NULL THEN %[2]s ->> '%[1]s' ELSE %[2]s END FROM trail_conflicts
				WHERE row_key NOT NULL AND ifnull(column_name = '%[1]s', true)`, column, side)) {
				key, v, _ := strings.Cut(row, ",")
				offers[cellName(key, column)] = append(offers[cellName(key, column)], v)
			}
		}
		dropped := f.rows(fmt.Sprintf("SELECT 1 FROM trail_conflicts WHERE row_key IS NULL AND column_name = '%s' AND (ours IS NULL OR theirs IS NULL)", column))
		for key := 0; key < keys && len(dropped) > 0; key++ {
			offers[cellName(key, column)] = append(offers[cellName(key, column)], "-")
		}
	}
	return offers
}

// check demands that each standing write is in its cell, or on offer for that very cell. A cell may show a value that
// was overwritten only while what overwrote it, a removal too, is on offer, or if nothing stands and the sides crossed.
func (f *fieldwork) check(sides ...knowledge) {
	known := knowledge{}
	for _, side := range sides {
		maps.Copy(known, side)
	}
	standing, count := f.standing(known)
	f.want("SELECT n FROM z", strconv.Itoa(count))
	t, columns := f.names()
	offers := f.offers(columns)
	shown := map[string]string{}
	for _, column := range columns {
		for _, row := range f.rows(fmt.Sprintf("SELECT id, %s FROM %s", column, t)) {
			key, v, _ := strings.Cut(row, ",")
			cell := cellName(key, column)
			shown[cell] = v
			replaceable := slices.ContainsFunc(offers[cell], func(offer string) bool { return offer == "-" || slices.Contains(standing[cell], offer) }) ||
				len(standing[cell]) == 0 && f.crossed(offers[cell], sides)
			if v != "-" && !slices.Contains(standing[cell], v) && !replaceable {
				f.Fatalf("cell %s holds %s, which was overwritten by %s; conflicts: %s", cell, v, standing[cell], f.rows("SELECT * FROM trail_conflicts"))
			}
		}
	}
	for cell, values := range standing {
		for _, v := range values {
			if shown[cell] != v && !slices.Contains(offers[cell], v) {
				f.Fatalf("%s is lost from cell %s, which holds %q; conflicts: %s", v, cell, shown[cell], f.rows("SELECT * FROM trail_conflicts"))
			}
		}
	}
}

// settle decides every conflict with new values, which count as writes that have seen both sides.
func (f *fieldwork) settle(laptop string) {
	_, columns := f.names()
	for _, row := range f.rows("SELECT kind, row_key ->> 0, column_name FROM trail_conflicts WHERE row_key IS NOT NULL AND kind <> 'tangle'") {
		fields := strings.Split(row, ",")
		key, chosen := fields[1], "NULL"
		if fields[0] == "delete" {
			f.removeRow(laptop, key)
		}
		if fields[0] != "delete" {
			chosen = strconv.Itoa(f.fresh(laptop, key, fields[2]))
		} else if f.random.IntN(2) == 0 {
			row := map[string]any{"id": key}
			for _, column := range columns {
				row[column] = f.fresh(laptop, key, column)
			}
			text, _ := json.Marshal(row)
			chosen = "'" + string(text) + "'"
		}
		f.exec(fmt.Sprintf("UPDATE trail_conflicts SET value = %s WHERE row_key = '[%s]' AND ifnull(column_name, '-') = '%s'", chosen, key, fields[2]))
	}
	disputed := f.rows("SELECT column_name FROM trail_conflicts WHERE column_name IS NOT NULL")
	tangled := f.rows("SELECT row_key ->> 0 FROM trail_conflicts WHERE kind = 'tangle'")
	side := merge.Ours + merge.Side(f.random.IntN(2))
	f.resolve(side)
	for _, key := range tangled { // a row that has come back may have cells that both sides wrote
		f.exec(fmt.Sprintf("UPDATE trail_conflicts SET take = '%s' WHERE kind = 'cell' AND row_key = '[%s]'", side, key))
	}
	t, columns := f.names()
	for _, key := range tangled { // a tangle takes no value, so the row is written afterwards
		f.removeRow(laptop, key)
		for i := 0; i < len(columns) && len(f.rows(fmt.Sprintf("SELECT 1 FROM %s WHERE id = %s", t, key))) > 0; i++ {
			f.exec(fmt.Sprintf("UPDATE %s SET %s = %d WHERE id = %s", t, columns[i], f.fresh(laptop, key, columns[i]), key))
		}
	}
	for _, old := range disputed {
		f.removeColumn(laptop, old)
		if at := slices.IndexFunc(columns, func(now string) bool { return cellName(0, now) == cellName(0, old) }); at >= 0 {
			for _, key := range f.rows("SELECT id FROM " + t) {
				f.exec(fmt.Sprintf("UPDATE %s SET %s = %d WHERE id = %s", t, columns[at], f.fresh(laptop, key, old), key))
			}
		}
	}
}

// checkAtOnce merges several heads at once and in turn. Up to the first clash, the tables must be the same.
func (f *fieldwork) checkAtOnce(heads []string) {
	f.fork("in-turn", heads[0])
	for n := 1; n < len(heads); n++ {
		f.on("in-turn")
		conflicts := f.merge(heads[n])
		want := f.view().Data.Hash()
		places := f.places()
		f.fork("at-once", heads[0]).merge(heads[1 : n+1]...)
		if f.view().Data.Hash() != want || !slices.Equal(f.places(), places) {
			f.Fatalf("merging %s at once differs from merging them in turn", heads[1:n+1])
		}
		if conflicts > 0 {
			break
		}
	}
	var sides []knowledge
	for _, head := range heads {
		sides = append(sides, f.knows[head])
	}
	f.fork("at-once", heads[0]).merge(heads[1:]...)
	f.check(sides...)
	finishWith(f.lab, merge.Ours)
}
