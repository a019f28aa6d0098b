package inspect_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/repo/inspect"
)

// A player edits one table on three branches, changes its schema and merges, all through SQL. Every value that it
// writes is the number of that step, which is also the commit's message.
type player struct {
	*testing.T
	db     *tabletrail.DB
	random *rand.Rand
}

func (p player) table() *tabletrail.Table { return must.Get(p.db.State()).Working().Tables()[0] }

func (p player) step(n int) {
	ctx := p.Context()
	branches := []string{"main", "a", "b"}
	must.Do(p.db.Switch(ctx, branches[p.random.IntN(3)], false))
	l := p.table()
	column := l.Columns[1+p.random.IntN(len(l.Columns)-1)].Name
	key := p.random.IntN(4)
	var sql string
	switch choice := p.random.IntN(20); {
	case choice < 5:
		if result := must.Get(p.db.Merge(ctx, "", branches[p.random.IntN(3)])); result.Conflicts == 0 {
			return
		}
		p.settle([]string{"ours", "theirs"}[n%2])
	case choice == 5:
		sql = fmt.Sprintf("ALTER TABLE %s RENAME TO t%d", l.Name, n)
	case choice == 6:
		sql = fmt.Sprintf("ALTER TABLE %s RENAME COLUMN %s TO c%d", l.Name, column, n)
	case choice == 7:
		sql = fmt.Sprintf("ALTER TABLE %s ADD COLUMN c%d INT", l.Name, n)
	case choice == 8 && len(l.Columns) > 3:
		sql = fmt.Sprintf("ALTER TABLE %s DROP COLUMN %s", l.Name, column)
	case choice == 9:
		sql = fmt.Sprintf("ALTER TABLE %s ALTER COLUMN %s TYPE %s", l.Name, []string{"k", column}[n%2], []string{"TEXT", "INT"}[key%2])
	case choice == 10:
		sql = fmt.Sprintf("DELETE FROM %s WHERE k = %d", l.Name, key)
	default:
		sql = fmt.Sprintf("INSERT INTO %s (k, %s) VALUES (%d, %d) ON CONFLICT DO UPDATE SET %[2]s = %[4]d", l.Name, column, key, n)
	}
	if sql != "" {
		must.Get(p.db.Exec(ctx, sql))
	}
	if _, err := p.db.Commit(ctx, fmt.Sprint(n)); err != nil && !errors.Is(err, tabletrail.ErrNothingToCommit) {
		p.Fatal(err)
	}
}

// settle takes one side throughout, or else the side that a refusal names.
func (p player) settle(side string) {
	for range 4 { // a row that comes back may have a cell that both wrote
		result, err := p.db.Resolve(p.Context(), tabletrail.ResolveOptions{Take: side})
		if refusal, ok := errors.AsType[*tabletrail.Refusal](err); ok {
			side = refusal.Take
		} else if must.Get(result, err).Remaining == 0 {
			return
		}
	}
}

func (p player) lines(sql string) (lines []string) {
	rows := must.Get(p.db.Query(p.Context(), sql))
	defer rows.Close()
	for rows.Next() {
		lines = append(lines, "")
		must.Do(rows.Scan(&lines[len(lines)-1]))
	}
	return must.Get(lines, rows.Err())
}

func TestEveryValueIsBlamedOnTheStepThatWroteIt(t *testing.T) {
	blamed := 0
	for seed := range uint64(12) {
		db := must.Get(tabletrail.Init(t.Context(), t.TempDir()))
		p := player{t, db, rand.New(rand.NewPCG(seed, 0))}
		must.Get(db.Exec(t.Context(), "CREATE TABLE t (k INT PRIMARY KEY, x INT, y INT)"))
		must.Get(db.Commit(t.Context(), "Start"))
		must.Do(errors.Join(db.Switch(t.Context(), "a", true), db.Switch(t.Context(), "b", true)))
		for n := range 70 {
			p.step(n)
		}
		must.Get(db.Clean(t.Context()))
		name := p.table().Name
		for k := range 4 {
			const versions = "SELECT commit_hash || commit_change FROM trail_history_%s WHERE %s = %d"
			found := p.lines(fmt.Sprintf(versions, name, "k", k))
			scanned := p.lines(fmt.Sprintf(versions, name, "k + 0", k))
			if !slices.Equal(found, scanned) {
				t.Fatalf("seed %d, row %d: by key %q, by scan %q", seed, k, found, scanned)
			}
			cells, err := must.Get(db.State()).Blame(t.Context(), "", name, fmt.Sprint(k))
			if errors.Is(err, inspect.ErrNoRow) {
				continue
			}
			for _, cell := range must.Get(cells, err)[1:] {
				if cell.Value.IsNull() {
					continue
				}
				blamed++
				if cell.Commit == nil || cell.Commit.Message != cell.Value.Text() {
					t.Errorf("seed %d, row %d: %s = %s is blamed on %+v", seed, k, cell.Column, cell.Value, cell.Commit)
				}
			}
		}
		must.Do(db.Close())
	}
	if blamed < 40 {
		t.Errorf("only %d cells were looked at", blamed)
	}
}
