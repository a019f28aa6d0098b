package files

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

// surveyCells make a value for each column of the table that surveyExport exports.
var surveyCells = []func(*rand.Rand) string{
	func(r *rand.Rand) string { return fmt.Sprint(r.IntN(200)) },
	func(r *rand.Rand) string { return fmt.Sprint(float64(r.IntN(9000)) / 1000) },
	func(r *rand.Rand) string { return fmt.Sprintf("2026-%02d-%02d", 1+r.IntN(12), 1+r.IntN(28)) },
	func(r *rand.Rand) string {
		return fmt.Sprintf("2026-05-%02d %02d:%02d:00", 1+r.IntN(3), r.IntN(24), r.IntN(60))
	},
	func(r *rand.Rand) string { return fmt.Sprintf("%d:%02d", 10+r.IntN(12), r.IntN(60)) },
	func(r *rand.Rand) string {
		return []string{"weir", "P-12", "Берёзовка", "Łęki", "Éphémère"}[r.IntN(5)]
	},
}

// surveyExport exports some random rows as t.csv, and returns its cells by line.
func surveyExport(d *db, random *rand.Rand) (lines [][]string) {
	var rows []string
	for id := range 3 + random.IntN(20) {
		row := fmt.Sprint(id)
		for _, cell := range surveyCells {
			row += ", '" + cell(random) + "'"
		}
		rows = append(rows, "("+row+")")
	}
	d.sql("DELETE FROM t; INSERT INTO t VALUES " + strings.Join(rows, ", "))
	d.commit()
	d.export("t", "t.csv")
	for line := range strings.Lines(d.read("t.csv")) {
		lines = append(lines, strings.Split(line, ","))
	}
	return lines
}

const surveyTable = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, mass REAL, day DATE, seen TIMESTAMP, start TEXT, site TEXT)"

// isAsked imports some lines, and reports whether that ends in a question.
func (d *db) isAsked(lines [][]string, o ImportOptions) bool {
	var text strings.Builder
	for _, cells := range lines {
		text.WriteString(strings.Join(cells, ","))
	}
	_, err := ImportFile(d.Context(), d.repo, "t", d.path(d.write("back.csv", text.String())), o)
	if _, isAsked := errors.AsType[*Question](err); isAsked {
		return true
	}
	d.ok(err)
	return false
}

func TestAProgramThatMisreadsAColumnChangesNothingUnasked(t *testing.T) {
	t.Parallel()
	misreadings := [][2]string{
		{`^([1-9])\.(\d{3})$`, "$1$2"},
		{` \d\d:\d\d:00$`, ""},
		{`^(\d\d):(\d\d)$`, "179949${1}${2}000"},
		{`[^\x00-\xff]`, "?"},
	}
	d := newDB(t, surveyTable)
	for seed := range uint64(80) {
		lines := surveyExport(d, rand.New(rand.NewPCG(seed, 0)))
		before := d.sql("SELECT * FROM t")
		misreading := misreadings[int(seed)%len(misreadings)]
		pattern := regexp.MustCompile(misreading[0])
		for _, cells := range lines[1:] {
			for i := range cells {
				cells[i] = pattern.ReplaceAllString(cells[i], misreading[1])
			}
		}
		if !d.isAsked(lines, update) {
			d.expect("SELECT * FROM t", before)
		}
	}
}

func TestOrdinaryEditsAreSeldomAskedAbout(t *testing.T) {
	t.Parallel()
	const runs = 300
	d := newDB(t, surveyTable)
	var asked []uint64
	for seed := range uint64(runs) {
		random := rand.New(rand.NewPCG(seed, 1))
		lines := surveyExport(d, random)
		refilled := random.IntN(2 * len(surveyCells)) // in half of the runs, a whole column is measured again, and the user says so
		for _, cells := range lines[1:] {
			for i, cell := range surveyCells {
				if i == refilled || random.IntN(20) == 0 {
					cells[1+i] = cell(random)
				}
			}
		}
		o := update
		if refilled < len(surveyCells) {
			o.Respelled = "edited:" + lines[0][1+refilled]
		}
		if d.isAsked(lines, o) {
			asked = append(asked, seed)
			continue
		}
		for _, cells := range lines[1:] {
			d.expect(fmt.Sprintf("SELECT count(*) FROM t WHERE id = %s AND n = %s AND mass = %s AND day = '%s' AND seen = '%s' AND start = '%s' AND site = '%s'",
				cells[0], cells[1], cells[2], cells[3], cells[4], cells[5], cells[6]), "1")
		}
	}
	if 100*len(asked) >= runs {
		t.Errorf("it asks with the seeds %v", asked)
	}
}
