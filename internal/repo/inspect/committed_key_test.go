package inspect_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/base/seq"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// A trackedRow has two columns that can each be the key, and the counts that it has had, newest first. A count is the
// number of the step that wrote it, which is also that commit's message.
type trackedRow struct {
	keys   [2]int
	counts []string
}

// A rekeyer hands keys from row to row, and changes which column is the key.
type rekeyer struct {
	player
	rows []*trackedRow
	// keyColumn is 0 or 1, or 2 if the table has no key.
	keyColumn int
}

func (r *rekeyer) freeKey(column int) int {
	for {
		key := r.random.IntN(5)
		if !slices.ContainsFunc(r.rows, func(row *trackedRow) bool { return row.keys[column] == key }) {
			return key
		}
	}
}

func (r *rekeyer) statement(step string) string {
	choice := r.random.IntN(8)
	if len(r.rows) == 0 || choice == 0 && len(r.rows) < 4 {
		row := &trackedRow{keys: [2]int{r.freeKey(0), r.freeKey(1)}, counts: []string{step}}
		r.rows = append(r.rows, row)
		return fmt.Sprintf("INSERT INTO t VALUES (%d, %d, %s)", row.keys[0], row.keys[1], step)
	}
	row, column := r.rows[r.random.IntN(len(r.rows))], r.random.IntN(2)
	was := row.keys[column]
	switch {
	case choice < 3:
		row.counts = slices.Compact(slices.Insert(row.counts, 0, step))
		return fmt.Sprintf("UPDATE t SET n = %s WHERE k%d = %d", step, column, was)
	case choice < 7:
		row.keys[column] = r.freeKey(column)
		return fmt.Sprintf("UPDATE t SET k%d = %d WHERE k%[1]d = %[3]d", column, row.keys[column], was)
	case r.keyColumn == 2:
		r.keyColumn = column
		return fmt.Sprintf("ALTER TABLE t ADD PRIMARY KEY (k%d)", column)
	case r.keyColumn == column:
		r.keyColumn = 2
		return "ALTER TABLE t DROP PRIMARY KEY"
	}
	r.keyColumn = column
	return fmt.Sprintf("ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (k%d)", column)
}

// check compares each row's past with its counts, of which the open step's is not committed.
func (r *rekeyer) check(open string) {
	opened := must.Get(repo.Open(r.db.Dir(), repo.Options{}))
	defer opened.Close()
	w := must.Get(opened.View())
	baseline := must.Get(inspect.BaselineOf(r.Context(), w, "t"))
	t := must.Get(w.Data.Table("t"))
	stored := t.NewRow()
	for cursor := t.Rows.Cursor(); cursor.Next(); {
		must.Do(stored.Reset(cursor.Key(), cursor.Value()))
		row := r.rows[slices.IndexFunc(r.rows, func(row *trackedRow) bool { return int64(row.keys[0]) == stored.Column(0).Int() })]
		events := must.Get(baseline.CellLog(r.Context(), cursor.Key(), 2))
		got := seq.Map(events, func(e inspect.CellEvent) string { return fmt.Sprint(e.Value.Any()) })
		want := slices.DeleteFunc(slices.Clone(row.counts), func(count string) bool { return count == open })
		if !slices.Equal(got, want) {
			r.Fatalf("in step %q, row %v has the past %v, want %v", open, row.keys, got, want)
		}
		if r.keyColumn == 2 {
			continue
		}
		writer := open
		if c := must.Get(inspect.Blame(r.Context(), w, "", "t", []string{fmt.Sprint(row.keys[r.keyColumn])}))[2].Commit; c != nil {
			writer = c.Message
		}
		if writer != row.counts[0] {
			r.Fatalf("in step %q, row %v is blamed on %q, want %s", open, row.keys, writer, row.counts[0])
		}
	}
}

func TestARowsPastIsFollowedThroughEveryChangeOfKey(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			db := must.Get(tabletrail.Init(t.Context(), t.TempDir()))
			defer db.Close()
			r := rekeyer{player: player{t, db, rand.New(rand.NewPCG(seed, 0))}, keyColumn: 2}
			must.Get(db.Exec(t.Context(), "CREATE TABLE t (k0 INT, k1 INT, n INT)"))
			for n := range 30 {
				step := fmt.Sprint(n)
				for range 1 + r.random.IntN(3) {
					must.Get(db.Exec(t.Context(), r.statement(step)))
				}
				r.check(step)
				if _, err := db.Commit(t.Context(), step); err != nil && !errors.Is(err, tabletrail.ErrNothingToCommit) {
					t.Fatal(err)
				}
				r.check("")
			}
		})
	}
}

// replace deletes a row and enters it again with another count, which gives it a new ID.
func (r *rekeyer) replace(step string) string {
	row := r.rows[r.random.IntN(len(r.rows))]
	row.counts = slices.Insert(row.counts, 0, step)
	return fmt.Sprintf("DELETE FROM t WHERE k0 = %d; INSERT INTO t VALUES (%[1]d, %d, %s)", row.keys[0], row.keys[1], step)
}

func TestARowsPastGoesOnWithThatOfTheRowItReplaced(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			db := must.Get(tabletrail.Init(t.Context(), t.TempDir()))
			defer db.Close()
			r := rekeyer{player: player{t, db, rand.New(rand.NewPCG(seed, 1))}}
			must.Get(db.Exec(t.Context(), "CREATE TABLE t (k0 INT PRIMARY KEY, k1 INT, n INT)"))
			for n := range 30 {
				step, statement := fmt.Sprint(n), r.statement
				if n%3 == 2 && r.keyColumn != 2 {
					statement = r.replace
				}
				must.Get(db.Exec(t.Context(), statement(step)))
				r.check(step)
				if _, err := db.Commit(t.Context(), step); err != nil && !errors.Is(err, tabletrail.ErrNothingToCommit) {
					t.Fatal(err)
				}
				r.check("")
			}
		})
	}
}
