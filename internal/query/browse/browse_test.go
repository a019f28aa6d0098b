package browse_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/query/browse"
	"tabletrail/internal/repo"
)

// Each row's n is its own, and in the table without a key it rises with the hidden key.
const fixture = `
CREATE TABLE keyed (a INTEGER, b TEXT, n INTEGER, site INTEGER, name TEXT COLLATE NOCASE, depth REAL, PRIMARY KEY (a, b));
CREATE INDEX by_site ON keyed (site, depth);
CREATE INDEX by_name ON keyed (name);
WITH RECURSIVE s(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 19999)
INSERT INTO keyed SELECT n / 500 - 20, printf('k%03d', n % 500), n, nullif(n * 7 % 31, 3),
	CASE n * 13 % 997 WHEN 0 THEN 'Weir' WHEN 1 THEN 'weir' WHEN 2 THEN '' WHEN 3 THEN 'Old mill' WHEN 4 THEN NULL ELSE 'ford' END,
	nullif(n * 11 % 53, 9) / 2.0 - 5 FROM s;
CREATE TABLE keyless AS SELECT * FROM keyed`

func open(t *testing.T, script string) (*tabletrail.DB, table.Snapshot) {
	t.Helper()
	db := must.Get(tabletrail.Init(t.Context(), t.TempDir()))
	t.Cleanup(func() { db.Close() })
	must.Get(db.Exec(t.Context(), script))
	r := must.Get(repo.Open(db.Dir(), repo.Options{}))
	t.Cleanup(func() { r.Close() })
	return db, must.Get(r.View()).Data
}

// randomQuery returns a search, and the same as an SQL condition.
func randomQuery(r *rand.Rand) (q browse.Query, where string) {
	values := map[string][]string{
		"a": {"-20", "0", "7", "19", "99"}, "b": {"k000", "k250", "k3"}, "site": {"0", "3", "17", "30"},
		"name": {"WEIR", "", "old mill"}, "depth": {"-5.0", "0.0", "2.5", "21.0"},
	}
	columns := []string{"a", "b", "site", "name", "depth"}
	ops := []struct {
		browse.Op
		sql string
	}{
		{browse.Is, "%s = '%s'"}, {browse.Is, "%s = '%s'"}, {browse.IsNot, "%s IS NOT '%s'"}, {browse.AtLeast, "%s >= '%s'"}, {browse.AtMost, "%s <= '%s'"},
		{browse.Contains, "%s LIKE '%%%s%%'"}, {browse.Empty, "%[1]s IS NULL"}, {browse.NotEmpty, "%[1]s NOT NULL"},
	}
	where = "true"
	for range 1 + r.IntN(3) {
		c := columns[r.IntN(len(columns))]
		op := ops[r.IntN(len(ops))]
		v := values[c][r.IntN(len(values[c]))]
		q.Filters = append(q.Filters, browse.Filter{Column: c, Op: op.Op, Value: v})
		where = where + " AND " + fmt.Sprintf(op.sql, c, v)
	}
	if r.IntN(4) == 0 {
		q.Text = [...]string{"wEi", "mill K1", "1.5 weir"}[r.IntN(3)]
		for word := range strings.FieldsSeq(q.Text) {
			where += " AND concat_ws(' ', a, b, n, site, name, depth) LIKE '%" + word + "%'"
		}
	}
	q.Descending = r.IntN(2) == 0
	if r.IntN(2) == 0 {
		q.Sort = columns[r.IntN(len(columns))]
	}
	return q, where
}

// readAll pages through a search with no patience, and returns column n of each row.
func readAll(t *testing.T, data table.Snapshot, name string, q browse.Query, total int) (all []int64) {
	t.Helper()
	row := must.Get(data.Table(name)).NewRow()
	for {
		page := must.Get(browse.Find(t.Context(), data, name, q, 0))
		rows, full := page.Rows, len(page.Rows) == q.Limit
		position := len(all)
		if q.Back {
			position = total - len(all) - len(rows)
		}
		if page.Total >= 0 && (page.Total != int64(total) || page.Position != int64(position)) {
			t.Fatalf("%+v: at %d of %d, want %d of %d", q, page.Position, page.Total, position, total)
		}
		q.From = page.Resume
		switch {
		case full && q.Back:
			q.From = rows[0].Place
		case full:
			q.From = rows[len(rows)-1].Place
			rows = rows[:len(rows)-1]
		}
		var found []int64
		for _, r := range rows {
			must.Do(row.Reset(r.Key, r.Cells))
			found = append(found, row.Column(2).Int())
		}
		if q.Back {
			all = append(found, all...)
		} else {
			all = append(all, found...)
		}
		if q.From == nil {
			return all
		}
	}
}

func TestPagesAgreeWithSQL(t *testing.T) {
	long.Only(t)
	db, data := open(t, fixture)
	r := rand.New(rand.NewPCG(1, 2))
	rounds := 60
	if testing.Short() {
		rounds = 15
	}
	for range rounds {
		q, where := randomQuery(r)
		name := [...]string{"keyed", "keyed", "keyless"}[r.IntN(3)]
		// A row's rank is the same for all that the sort column takes as equal.
		rank, order := map[int64]int{}, "1"
		if q.Sort != "" {
			order = q.Sort + " COLLATE NOCASE"
		}
		rows := must.Get(db.Query(t.Context(), fmt.Sprintf("SELECT n, rank() OVER (ORDER BY %s) FROM %s WHERE %s", order, name, where)))
		for rows.Next() {
			var n int64
			var at int
			must.Do(rows.Scan(&n, &at))
			rank[n] = at
		}
		must.Do(rows.Err())
		q.Limit = min(2+len(rank)/(1+r.IntN(8)), browse.MaxLimit)
		forward := readAll(t, data, name, q, len(rank))
		q.Back = true
		if !slices.Equal(forward, readAll(t, data, name, q, len(rank))) {
			t.Fatalf("%s %+v: paging back gives other rows", name, q)
		}
		if q.Descending {
			slices.Reverse(forward)
		}
		distinct := slices.Compact(slices.Sorted(slices.Values(forward)))
		stranger := slices.ContainsFunc(forward, func(n int64) bool { return rank[n] == 0 })
		if len(forward) != len(rank) || len(distinct) != len(rank) || stranger {
			t.Fatalf("%s %+v: found %d rows, and SQL %d", name, q, len(forward), len(rank))
		}
		if !slices.IsSortedFunc(forward, func(a, b int64) int { return rank[a] - rank[b] }) {
			t.Fatalf("%s %+v: the rows are out of order", name, q)
		}
	}
}

func TestKeysAndIndexesSpareTheScan(t *testing.T) {
	_, data := open(t, fixture)
	type filters = []browse.Filter
	for _, q := range []browse.Query{
		{},
		{Sort: "site", Descending: true},
		{Filters: filters{{Column: "a", Op: browse.Is, Value: "7"}, {Column: "b", Op: browse.AtLeast, Value: "k100"}}},
		{Filters: filters{{Column: "site", Op: browse.Is, Value: "17"}, {Column: "depth", Op: browse.AtMost, Value: "0"}}, Sort: "depth"},
		{Filters: filters{{Column: "site", Op: browse.Empty, Value: ""}}},
		{Filters: filters{{Column: "name", Op: browse.Is, Value: "WEIR"}}},
	} {
		q.Limit = 20
		first := must.Get(browse.Find(t.Context(), data, "keyed", q, 0))
		q.Skip = 19
		if later := must.Get(browse.Find(t.Context(), data, "keyed", q, 0)); !first.Jump || later.Position != 19 || !slices.Equal(later.Rows[0].Key, first.Rows[19].Key) {
			t.Errorf("%+v can't jump", q)
		}
	}
}

func TestASearchGivesWayAndCanBeCancelled(t *testing.T) {
	_, data := open(t, fixture)
	if page := must.Get(browse.Find(t.Context(), data, "keyless", browse.Query{Text: "absent", Limit: 10}, 0)); page.Resume == nil || page.Searched >= 1 {
		t.Errorf("a search with no patience read on: %+v", page)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, q := range []browse.Query{{Sort: "depth", Limit: 10}, {Text: "absent", Limit: 10}} {
		if _, err := browse.Find(ctx, data, "keyless", q, time.Hour); !errors.Is(err, context.Canceled) {
			t.Errorf("%+v was cancelled, and gave %v", q, err)
		}
	}
}

func TestSearchIgnoresCaseAndAccents(t *testing.T) {
	_, data := open(t, "CREATE TABLE t (name TEXT); INSERT INTO t VALUES ('Río ÉBRO'), ('Rio Ebro'), ('Río Ébre')")
	if page := must.Get(browse.Find(t.Context(), data, "t", browse.Query{Text: "ébro RÍO", Limit: 10}, time.Hour)); len(page.Rows) != 2 {
		t.Errorf("found %d rows, want 2", len(page.Rows))
	}
}
