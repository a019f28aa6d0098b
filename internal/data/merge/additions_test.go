package merge_test

import "testing"

// Each statement takes 150 to 15 on both sides. Additions then make -120, and anything that may be a correction clashes.
func TestAnAmountThatMayComeFromTheCountSetsIt(t *testing.T) {
	const tables = `CREATE TABLE c (k TEXT PRIMARY KEY, n COUNTER, slip INT); INSERT INTO c VALUES ('m', 150, 135);
		CREATE TABLE slips (k TEXT PRIMARY KEY, n INT); INSERT INTO slips VALUES ('m', 135);
		CREATE VIEW v AS SELECT k AS name, n AS m FROM c; CREATE VIEW w AS SELECT * FROM v`
	for sql, adds := range map[string]bool{
		"UPDATE c SET n = n - 135 WHERE k IN (SELECT k FROM c)":                                   true,
		"UPDATE c SET n = coalesce(n, 0) - c.slip":                                                true,
		"UPDATE c SET n = n - (SELECT n FROM slips WHERE slips.k = c.k)":                          true,
		"UPDATE c SET n = c.n - slips.n FROM slips WHERE slips.k = c.k":                           true,
		"INSERT INTO c VALUES ('m', 135, 0) ON CONFLICT DO UPDATE SET n = n - excluded.n":         true,
		"UPDATE c SET n = n - (n - 15)":                                                           false,
		"UPDATE c SET n = n - (SELECT n - 15)":                                                    false,
		"UPDATE c SET n = n - (SELECT c.n - 15 FROM slips)":                                       false,
		"UPDATE c SET n = n - (SELECT x.n - 15 FROM c x)":                                         false,
		"UPDATE c SET n = n - m + 15 FROM w WHERE name = k":                                       false,
		"WITH was AS (SELECT n AS m FROM c) UPDATE c SET n = n - (SELECT m FROM was) + 15":        false,
		"INSERT INTO c SELECT * FROM c WHERE 1 ON CONFLICT DO UPDATE SET n = n - excluded.n + 15": false,
	} {
		t.Run(sql, func(t *testing.T) {
			l := newLab(t).exec(tables).commit()
			l.on("theirs").exec(sql).commit()
			l.on("ours").exec(sql).commit().merge("theirs")
			l.want("SELECT n, (SELECT count(*) FROM trail_conflicts) FROM c", map[bool]string{true: "-120,0", false: "15,1"}[adds])
		})
	}
}
