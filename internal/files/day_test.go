package files

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/lab/long"
)

// A dayRow is a row of a sheet that one person edits all day.
type dayRow struct {
	id, species, note, label string
	n                        int
	// others is what colleagues have added to its count, and stored is its species as the table has it, if it does.
	others int
	stored string
}

// A day plays one person who edits and imports the same file again and again, while colleagues count too.
type day struct {
	*db
	random  *rand.Rand
	options ImportOptions
	serial  bool
	rows    []*dayRow
	names   int
	// touched says that a row which a colleague has counted was removed or renamed, which may clash.
	touched bool
	story   []string
}

func (y *day) newName() string {
	y.names++
	return fmt.Sprint("sp", y.names)
}

func (y *day) edit() {
	at := y.random.IntN(len(y.rows))
	row := y.rows[at]
	switch op := y.random.IntN(10); {
	case op < 4:
		row.n += 1 + y.random.IntN(2)
	case op == 4:
		row.n--
	case op == 5:
		row.note = []string{"wet", "dry", ""}[y.random.IntN(3)]
	case op == 6:
		row.species = y.newName()
		y.touched = y.touched || row.others > 0
	case op == 7 && len(y.rows) > 1:
		y.rows = slices.Delete(y.rows, at, at+1)
		y.touched = y.touched || row.others > 0
	default:
		y.rows = append(y.rows, &dayRow{species: y.newName(), n: 1, note: "dry"})
	}
}

func (y *day) text() string {
	text := "species,n,note,trail_row\n"
	if y.serial {
		text = "id," + text
	}
	for _, row := range y.rows {
		if y.serial {
			text += row.id + ","
		}
		text += fmt.Sprintf("%s,%d,%s,%s\n", row.species, row.n, row.note, row.label)
	}
	return text
}

// bringBack imports the file with truthful answers, and reports whether the day can go on.
func (y *day) bringBack() bool {
	y.write("t.csv", y.text())
	y.story = append(y.story, y.text())
	for o, asked := y.options, 0; ; asked++ {
		done, err := ImportFile(y.Context(), y.repo, "t", y.path("t.csv"), o)
		if err == nil && done.Conflicts > 0 && !y.mayClash() {
			y.Fatalf("a conflict, after %q", y.story)
		}
		if err == nil {
			return done.Conflicts == 0
		}
		if strings.Contains(err.Error(), "is a row of totals") && !o.Verbatim { // small counts add up by chance
			o.Verbatim = true
			continue
		}
		q, ok := errors.AsType[*Question](err)
		if !ok || asked > 9 {
			y.Fatalf("%v, after %q", err, y.story)
		}
		y.story = append(y.story, "asked "+string(q.Kind))
		o.Answer(q.Choices[0].Answer)
	}
}

// mayClash allows for a row without a key that was edited past recognition.
func (y *day) mayClash() bool {
	return y.touched || slices.ContainsFunc(y.rows, func(row *dayRow) bool { return row.others > 0 })
}

func (y *day) check() {
	var want []string
	for _, row := range y.rows {
		row.stored = row.species
		want = append(want, fmt.Sprintf("'%s',%d,'%s'", row.species, row.n+row.others, row.note))
	}
	slices.Sort(want)
	got := strings.Fields(y.sql("SELECT species, n, coalesce(note, '') FROM t"))
	slices.Sort(got)
	if !slices.Equal(got, want) {
		y.Fatalf("got %s, want %s, after %q", got, want, y.story)
	}
}

func (y *day) play() {
	for range 14 {
		row := y.rows[y.random.IntN(len(y.rows))]
		dirty := must.Get(y.repo.View()).Dirty()
		switch op := y.random.IntN(4); {
		case op < 2 && dirty:
			y.commit()
			y.story = append(y.story, "commit")
		case op == 0 && row.stored != "":
			row.others += 100
			y.colleague(fmt.Sprintf("UPDATE t SET n = n + 100 WHERE species = '%s'", row.stored))
			y.story = append(y.story, "colleague "+row.stored)
		}
		for range y.random.IntN(3) {
			y.edit()
		}
		if !y.bringBack() {
			return
		}
		y.check()
	}
}

// After every import the table is the file, with the colleagues' counts on top, or there is a conflict.
func TestADayOfEditsToOneFile(t *testing.T) {
	deleting := ImportOptions{Mode: Update, Removed: DeleteRemoved}
	for name, kind := range map[string]struct {
		columns string
		options ImportOptions
	}{
		"keyed":   {"species TEXT PRIMARY KEY", deleting},
		"serial":  {"id INTEGER PRIMARY KEY, species TEXT", deleting},
		"keyless": {"species TEXT", replace},
	} {
		for seed := range *modelSeeds / 2 {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				long.Sample(t)
				t.Parallel()
				y := &day{random: rand.New(rand.NewPCG(seed, 7)), options: kind.options, serial: name == "serial"}
				y.db = newDB(t, "CREATE TABLE t ("+kind.columns+", n COUNTER, note TEXT)")
				for i := range 3 {
					row := &dayRow{id: fmt.Sprint(i + 1), species: y.newName(), n: 2, note: "dry"}
					y.rows = append(y.rows, row)
					y.write("start.csv", y.text())
				}
				y.load("t", "start.csv", ImportOptions{})
				y.commit()
				y.check()
				if seed%2 == 0 {
					y.share()
				}
				y.export("t", "t.csv")
				for i, label := range y.labels("t.csv") {
					y.rows[i].label = label
				}
				y.play()
			})
		}
	}
}

func TestAColleaguesCountNeverFollowsANewRowToAnotherName(t *testing.T) {
	for _, saves := range [][2]string{
		{",ibis,1\n,newt,1\n", ",newt,1\n,heron,1\n"},
		{",ibis,2\n,heron,1\n,newt,7\n,toad,8\n", ",ibis,1\n,heron,2\n,newt,7\n,toad,8\n"},
	} {
		const start = "id,species,n\n1,rail,2\n"
		d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, species TEXT, n COUNTER); INSERT INTO t VALUES (1, 'rail', 2)")
		o := replace
		o.Base = origin.Prefix + d.lastRecord().ID
		d.load("t", d.write("t.csv", start+saves[0]), o)
		d.commit()
		d.colleague("UPDATE t SET n = n + 100 WHERE species = 'ibis'")
		d.answer("t", d.write("t.csv", start+saves[1]), o, AskRepeat, "later save")
		d.expect("SELECT species FROM t WHERE n > 100", "'ibis'")
	}
}
