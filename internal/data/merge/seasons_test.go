package merge_test

import "testing"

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
	}
}
