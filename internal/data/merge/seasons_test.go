package merge_test

import (
	"slices"
	"testing"

	"tabletrail/internal/data/merge"
)

// This is no story, since one answer is refused: it would drop the new season's rows, which no conflict row shows.
func TestLastSeasonsWorkStaysInItsTable(t *testing.T) {
	const columns = " (plot TEXT PRIMARY KEY, n INT); "
	for _, season := range []string{
		"ALTER TABLE t RENAME TO t_2025; CREATE TABLE t" + columns + "INSERT INTO t (plot) SELECT plot FROM t_2025",
		"CREATE TABLE c" + columns + "INSERT INTO c SELECT plot, 0 FROM t; ALTER TABLE t RENAME TO t_2025; ALTER TABLE c RENAME TO t",
	} {
		l := newLab(t).exec("CREATE TABLE t" + columns + "INSERT INTO t VALUES ('p1', 10), ('p2', 20)").commit()
		l.on("ours").exec(season).commit().exec("UPDATE t SET n = 70").commit()
		l.on("theirs").exec("UPDATE t SET n = 11 WHERE plot = 'p1'; DELETE FROM t WHERE plot = 'p2'; INSERT INTO t VALUES ('p3', 30)").commit()
		steps := []string{
			"conflicts: {schema,t_2025,-,-|schema,t,-,- / schema,t_theirs,-,-}",
			"do: UPDATE trail_conflicts SET take = '{ours}'",
			"done:",
			"want: SELECT * FROM t_2025 => p1,11 / p3,30",
			"want: SELECT * FROM t => p1,70 / p2,70",
		}
		playMerge(l, steps, "ours", "theirs")
		playMerge(l, steps, "theirs", "ours")
		playMerge(l, []string{"refuse: UPDATE trail_conflicts SET take = 'theirs'"}, "ours", "theirs")
		checkTaking(l, "ours", "theirs", "ours")
		checkSplitTaking(l, "ours", "theirs", merge.Ours)
		checkSplit(l, "theirs", "ours")
	}
}

// However a copy was filled, and whichever of its steps the stale side had heard of, late work is asked about while the
// original is kept. The office's answer then has it in just one table.
func TestWorkForEitherOfTwoTablesIsAskedAbout(t *testing.T) {
	const columns = " (plot TEXT PRIMARY KEY, n INT)"
	const swapBack = "ALTER TABLE t RENAME TO c; ALTER TABLE kept RENAME TO t; ALTER TABLE c RENAME TO kept"
	for _, query := range []string{"* FROM t", "plot, false FROM t", "plot, -1 FROM t", "plot, n * 0 FROM t", "plot, n + 1 FROM t", "* FROM t WHERE n = 10"} {
		for _, after := range []string{"", "UPDATE t SET n = 0", "DELETE FROM t", swapBack} {
			for _, heard := range []bool{false, true} {
				l := newLab(t).exec("CREATE TABLE t" + columns + "; INSERT INTO t VALUES ('p1', 10), ('p2', 20)").commit()
				l.on("ours").exec("CREATE TABLE c" + columns + "; INSERT INTO c SELECT " + query)
				if heard {
					l.commit().fork("theirs", "ours").on("ours")
				}
				l.exec("ALTER TABLE t RENAME TO kept; ALTER TABLE c RENAME TO t").commit()
				l.exec("CREATE TABLE notes (note TEXT); " + after).commit()
				l.on("theirs").exec("INSERT INTO t VALUES ('p3', 30)").commit()
				conflicts := l.fork("curator", "ours").merge("theirs")
				if conflicts == 0 && after == swapBack { // the original has its name back, and never lost its history
					l.want("SELECT * FROM t", "p1,10 / p2,20 / p3,30")
					continue
				}
				if conflicts != 1 || !l.clashesOnTrial("theirs", "ours") {
					t.Fatalf("SELECT %s, then %q, heard %t: the conflict rows are %q", query, after, heard, l.rows(conflictList))
				}
				l.exec("UPDATE trail_conflicts SET take = 'ours'").commit().audit()
				if got := l.rows("SELECT n FROM (SELECT * FROM t UNION ALL SELECT * FROM kept) WHERE plot = 'p3'"); !slices.Equal(got, []string{"30"}) {
					t.Fatalf("SELECT %s, then %q, heard %t: the late row is there as %q", query, after, heard, got)
				}
			}
		}
	}
}
