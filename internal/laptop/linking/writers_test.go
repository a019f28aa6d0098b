package linking_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

// reload returns the statements with which a program writes the table of plots back, a few rows at a time.
func reload(random *rand.Rand, rows int) []string {
	clearings := []string{"DELETE FROM plots", "DROP TABLE plots; CREATE TABLE plots (id, n)"}
	statements := []string{"CREATE TEMP TABLE frame AS SELECT id, n FROM plots;" + clearings[random.IntN(len(clearings))]}
	for done := 0; done < rows; {
		next := done + 1 + random.IntN(rows/3)
		statements = append(statements, fmt.Sprintf("INSERT INTO plots (id, n) SELECT * FROM frame WHERE id > %d AND id <= %d", done, next))
		done = next
	}
	return statements
}

func (o *office) addPlots(rows int) {
	o.ana.Commit(fmt.Sprintf("CREATE TABLE plots (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO plots SELECT value, value FROM generate_series(1, %d)", rows))
}

func TestAWriterThatIsStoppedLosesNoRowsUnasked(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			o := newOffice(t, []string{"survey.gpkg", "survey.sqlite"}[seed%2], tabletrail.LinkOptions{})
			rows := 6 + random.IntN(40)
			o.addPlots(rows)
			statements := reload(random, rows)
			o.edit(strings.Join(statements[:1+random.IntN(len(statements))], ";"))
			written := must.Get(strconv.Atoi(ask(o.path, "SELECT count(*) FROM plots")))

			_, err := o.ana.DB.Commit(t.Context(), "Work")
			isAsked := errors.Is(err, tabletrail.ErrConflicts)
			want := rows
			if isOrdinary := rows-written <= 5 && 2*written > rows; isOrdinary {
				want = written
			}
			if isAsked && want == written {
				t.Fatalf("it asks about a table with %d of %d rows", written, rows)
			}
			if isAsked {
				o.wantTold("may not have finished writing plots")
				take := []string{"ours", "theirs"}[random.IntN(2)]
				want = map[string]int{"ours": rows, "theirs": written}[take]
				must.Get(o.ana.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: take}))
				o.ana.Commit("")
				o.share()
			}
			o.want(o.ana, "count(*)", "plots", fmt.Sprint(want))
		})
	}
}

func TestACorrectedKeyIsNoDeletionBesideARowThatWaits(t *testing.T) {
	inBoth(t, func(o *office) {
		o.addPlots(3)
		o.edit("UPDATE plots SET id = 9 WHERE id = 1; INSERT INTO plots (id, n) VALUES (4, 'many')")
		o.ana.Sync()
		o.want(o.ana, "id, n", "plots", "2 2, 3 3, 9 1")
	})
}

// A script reads the plots once. Ben edits one and swaps two numbers, and the script then writes each cell in turn.
func TestAStaleWriterNeverWinsUnasked(t *testing.T) {
	const rows = 4
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			o := newOffice(t, []string{"survey.gpkg", "survey.sqlite"}[seed%2], tabletrail.LinkOptions{})
			o.ana.Commit("CREATE TABLE plots (id INTEGER PRIMARY KEY, c0 INTEGER, c1 INTEGER); INSERT INTO plots SELECT value, value, value FROM generate_series(0, 3)")
			o.share()
			ids := random.Perm(rows)
			o.ben.Commit(fmt.Sprintf(`UPDATE plots SET c0 = 50 WHERE id = %d; UPDATE plots SET id = 9 WHERE id = %[2]d;
				UPDATE plots SET id = %[2]d WHERE id = %[3]d; UPDATE plots SET id = %[3]d WHERE id = 9`, ids[0], ids[1], ids[2]))
			o.share()
			for _, cell := range random.Perm(2 * rows) {
				id, column := cell%rows, cell/rows
				o.edit(fmt.Sprintf("UPDATE plots SET c%d = %d WHERE id = %d", column, 100+cell, id))
				_, err := o.ana.DB.Commit(t.Context(), "Work")
				isStale := id == ids[1] || id == ids[2] || id == ids[0] && column == 0
				if isStale != errors.Is(err, tabletrail.ErrConflicts) {
					t.Fatalf("after Ben's work on %v, a write to c%d of %d gave %v", ids[:3], column, id, err)
				}
				if isStale {
					must.Get(o.ana.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "ours"}))
					o.ana.Commit("")
				}
			}
		})
	}
}
