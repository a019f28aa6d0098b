package committing_test

import (
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestRowFromAnotherBranchGetsANewColumnsDefault(t *testing.T) {
	for declared, isRight := range map[string]string{
		"UUID DEFAULT (uuid())":                                          "count(DISTINCT c) = 4",
		"TEXT DEFAULT ('S-' || uuid())":                                  "count(DISTINCT c) = 4 AND min(length(c)) = 38",
		"TEXT DEFAULT (hex(randomblob(8)) || '-' || hex(randomblob(8)))": "count(DISTINCT c) = 4 AND min(substr(c, 1, 16) <> substr(c, 18))",
		"INTEGER NOT NULL DEFAULT (abs(random()))":                       "count(DISTINCT c) = 4",
		"TIMESTAMP DEFAULT CURRENT_TIMESTAMP":                            "count(c) = 4 AND count(DISTINCT c) = 1",
		"DATE DEFAULT (date('now'))":                                     "count(c) = 4 AND count(DISTINCT c) = 1",
	} {
		for _, key := range []string{"PRIMARY KEY", ""} {
			t.Run(declared+key, func(t *testing.T) {
				t.Parallel()
				ctx := t.Context()
				db := apitest.NewDB(t, "CREATE TABLE t (k TEXT "+key+"); INSERT INTO t VALUES ('a'), ('b')")
				commitOn(t, db, "office", "ALTER TABLE t ADD c "+declared)
				commitOn(t, db, "field", "INSERT INTO t VALUES ('c'), ('d')")
				var values []any
				for _, sides := range [][2]string{{"office", "field"}, {"field", "office"}} {
					must.Do(db.Switch(ctx, sides[0], false))
					must.Do(db.Switch(ctx, sides[0]+"-merged", true))
					must.Get(db.Merge(ctx, "Merge", sides[1]))
					if apitest.One(db.SQL(), "SELECT "+isRight+" FROM t") != int64(1) || apitest.One(db.SQL(), "SELECT count(*) FROM trail_conflicts") != int64(0) {
						t.Fatalf("merging into %s gave %v", sides[0], apitest.One(db.SQL(), "SELECT group_concat(quote(c)) FROM t"))
					}
					values = append(values, apitest.One(db.SQL(), "SELECT group_concat(c ORDER BY k) FROM t"))
				}
				if values[0] != values[1] {
					t.Errorf("the two directions gave %v", values)
				}
			})
		}
	}
}

// commitOn commits a script on a new branch from main.
func commitOn(t *testing.T, db *tabletrail.DB, branch, script string) {
	must.Do(db.Switch(t.Context(), "main", false))
	must.Do(db.Switch(t.Context(), branch, true))
	must.Get(db.Exec(t.Context(), script))
	must.Get(db.Commit(t.Context(), branch))
}

func TestNewColumnWhoseDefaultMixesChanceAndTheClockIsRefused(t *testing.T) {
	db := apitest.NewDB(t, "CREATE TABLE t (k TEXT PRIMARY KEY)")
	if _, err := db.Exec(t.Context(), "ALTER TABLE t ADD c TEXT DEFAULT (date('now') || random())"); err == nil {
		t.Error("the column was added")
	}
}
