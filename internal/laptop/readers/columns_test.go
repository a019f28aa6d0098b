package readers_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestSQLRefusesWhatNeedsTheValue(t *testing.T) {
	o := newOffice(t)
	for why, scripts := range map[string][]string{
		"no key, index, default": {
			"CREATE INDEX i ON nests (phone)", "CREATE TABLE t (p PRIVATE(office) PRIMARY KEY)", "CREATE TABLE t (p PRIVATE(office) UNIQUE)",
			"CREATE TABLE t (p PRIVATE(office) CHECK (p <> ''))", "CREATE TABLE t (p PRIVATE(office) REFERENCES sites)",
		},
		"reveal(": {
			"UPDATE nests SET lat = lat + 1", "DELETE FROM nests WHERE phone <> 'x'", "SELECT max(lat) FROM nests", "SELECT * FROM nests ORDER BY lat",
			"UPDATE nests SET phone = trim(coalesce(phone, ''))", "SELECT 1 FROM (SELECT phone AS p FROM nests) WHERE p IS 'x'",
			"INSERT INTO nests (id) VALUES (1) ON CONFLICT DO UPDATE SET lat = lat * 2", "ALTER TABLE nests ALTER COLUMN phone TYPE TEXT",
			"CREATE VIEW v AS SELECT reveal(phone) FROM nests; SELECT * FROM v",
		},
		"not a number":     {"UPDATE nests SET lat = 'north'"},
		"cut or edited":    {"UPDATE nests SET phone = 'sealed:office:0123456789abcdef:AAAA'"},
		"has not heard of": {"UPDATE nests SET phone = 'sealed:office:0123456789abcdef:" + strings.Repeat("A", 107) + "'"},
		"name the group":   {"CREATE TABLE t (p PRIVATE)"},
		"can't be private": {"CREATE TABLE t (p PRIVATE(office, FILE))"},
		"PRIVATE(office)":  {"CREATE TABLE t (p PRIVATE(office) DEFAULT 'x')"},
	} {
		for _, script := range scripts {
			t.Log(script)
			fails(o.Carla, script, why)
		}
	}
	o.Carla.Exec("UPDATE nests SET phone = 'SECRET-one', lat = coalesce(lat, 0) WHERE phone IS NOT NULL AND lat NOTNULL")
	_, err := o.Carla.DB.Commit(t.Context(), "The same values")
	apitest.WantError(t, err, "nothing to commit")
	o.Carla.Exec("INSERT INTO nests (id, lat) VALUES (1, 51.5) ON CONFLICT DO UPDATE SET lat = excluded.lat, phone = phone RETURNING *, reveal(lat)")
	o.Carla.Exec("CREATE TABLE copy AS SELECT * FROM nests; UPDATE copy SET (lat, phone) = (SELECT reveal(lat) + 1, phone)")
	o.Carla.WantAnswer("SELECT reveal(lat) || reveal(phone) || count(phone) FROM copy", "52.5SECRET-one1")
}

func TestSQLComparesNoSealedCellsUnasked(t *testing.T) {
	o := newOffice(t)
	o.Carla.Exec("INSERT INTO nests VALUES (2, 'elm', 'SECRET-one', 50); CREATE VIEW owners AS SELECT phone AS p FROM nests")
	for _, script := range []string{
		"SELECT 1 FROM nests a, nests b WHERE a.phone IS b.phone",
		"SELECT a.p IS NOT DISTINCT FROM b.p FROM owners a, owners b",
		"SELECT (a.id, a.phone) IS (b.id, b.phone) FROM nests a, nests b",
		"SELECT phone IS coalesce(NULL, lat) FROM nests",
		"DELETE FROM nests WHERE phone IS NOT (SELECT phone FROM nests WHERE id = 1)",
		"SELECT DISTINCT phone FROM nests",
		"SELECT DISTINCT * FROM owners",
		"SELECT DISTINCT * FROM owners, (VALUES (1))",
		"SELECT DISTINCT coalesce(note, phone) FROM nests",
		"SELECT DISTINCT * FROM (SELECT note FROM nests UNION ALL SELECT phone FROM nests)",
		"SELECT 'x' UNION SELECT phone FROM nests",
		"SELECT phone FROM nests EXCEPT SELECT 'SECRET-one'",
		"SELECT * FROM owners INTERSECT VALUES ('SECRET-one')",
		"SELECT 1 FROM nests a JOIN nests b USING (phone)",
		"SELECT 1 FROM (SELECT 'SECRET-one' AS phone) NATURAL JOIN nests",
		"SELECT 1 FROM sites, (owners a NATURAL JOIN owners b)",
		"SELECT 1 FROM sites JOIN nests n ON n.lat",
		"SELECT phone, count(*) FROM nests GROUP BY 1",
		"SELECT id FROM nests GROUP BY id HAVING lat",
		"SELECT * FROM nests ORDER BY 4",
		"SELECT * FROM nests ORDER BY +4",
		"SELECT phone FROM nests ORDER BY 1 COLLATE NOCASE",
		"SELECT phone AS note FROM nests ORDER BY note",
		"SELECT note AS n FROM nests UNION ALL SELECT p FROM owners ORDER BY n",
		"SELECT count(*) OVER (PARTITION BY phone) FROM nests",
		"SELECT rank() OVER w FROM nests WINDOW w AS (ORDER BY lat)",
		"SELECT (1, 51.5) = (SELECT id, lat FROM nests)",
		"SELECT 'SECRET-one' IN owners",
		"DELETE FROM nests WHERE 'SECRET-one' NOT IN (SELECT phone FROM nests)",
		"CREATE VIEW v AS SELECT DISTINCT phone FROM nests; SELECT * FROM v",
	} {
		t.Log(script)
		fails(o.Carla, script, "its cells are sealed")
	}
	for query, want := range map[string]string{
		"SELECT count(*) FROM nests WHERE phone IS NULL OR NULL IS lat OR phone ISNULL":            "0",
		"SELECT count(*) FROM owners WHERE p IS NOT NULL AND p IS DISTINCT FROM (NULL)":            "2",
		"SELECT count(*) FROM owners a, owners b WHERE reveal(a.p) IS reveal(b.p)":                 "4",
		"SELECT count(*) FROM (SELECT DISTINCT reveal(phone) FROM nests)":                          "1",
		"SELECT count(*) FROM (SELECT phone FROM nests UNION ALL SELECT p FROM owners)":            "4",
		"SELECT count(b.phone) FROM nests a JOIN nests b USING (id)":                               "2",
		"SELECT id FROM nests NATURAL JOIN (SELECT 'elm' AS note)":                                 "2",
		"SELECT id FROM (SELECT * FROM nests ORDER BY 2 LIMIT 1)":                                  "2",
		"SELECT id FROM (SELECT id, reveal(lat) AS lat FROM nests ORDER BY lat LIMIT 1)":           "2",
		"SELECT id FROM (SELECT * FROM nests UNION ALL SELECT * FROM nests ORDER BY note LIMIT 1)": "2",
		"SELECT count(*) FROM nests WHERE EXISTS (SELECT * FROM owners)":                           "2",
	} {
		o.Carla.WantAnswer(query, want)
	}
}

func TestAPrivateColumnIsRenamedUnderAView(t *testing.T) {
	o := newOffice(t)
	o.Carla.Lands("CREATE VIEW owners AS SELECT id, phone FROM nests; ALTER TABLE nests RENAME COLUMN phone TO mobile")
	o.Carla.WantAnswer("SELECT type FROM pragma_table_info('nests') WHERE name = 'lat'", "PRIVATE(office, REAL)")
	o.ana.Lands("UPDATE nests SET phone = 'SECRET-late'")
	o.Carla.Lands("")
	o.Carla.WantAnswer("WITH v (id, cell) AS (SELECT * FROM owners) SELECT reveal(cell) FROM v", "SECRET-late")
}

func TestAClashIsShownToReadersAndSettledSealed(t *testing.T) {
	o := newOffice(t)
	o.Carla.Lands("UPDATE nests SET phone = 'SECRET-ours', lat = 52")
	o.ana.Send("UPDATE nests SET phone = 'SECRET-theirs', lat = 52, note = 'OPEN'")
	must.Get(o.Carla.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
	o.Carla.Exec("UPDATE trail_conflicts SET take = 'ours' WHERE reveal(ours) = reveal(theirs)")
	o.Carla.WantAnswer("SELECT count(*) FROM trail_conflicts WHERE base IS NOT ours", "1")
	var sides []string
	for c, err := range must.Get(o.Carla.DB.State()).Conflicts(t.Context()) {
		must.Do(err)
		sides = append(sides, fmt.Sprint(c.Sides))
	}
	if got := fmt.Sprint(sides); got != "[['SECRET-one' 'SECRET-ours' 'SECRET-theirs']]" {
		t.Error(got)
	}
	o.Carla.Lands("UPDATE trail_conflicts SET value = 'SECRET-settled'")
	o.Carla.WantAnswer(phones, "SECRET-settled")
	o.ana.Lands("")
	o.wantNothingPlain("OPEN")
}

func TestNewsOfADecisionHasNoPrivateCell(t *testing.T) {
	o := newOffice(t)
	o.ana.Lands("INSERT INTO nests (id, phone) VALUES (2, 'SECRET-two')")
	o.Carla.Lands("")
	o.Carla.Lands("UPDATE nests SET phone = 'SECRET-ours'; DELETE FROM nests WHERE id = 2")
	o.ana.Send("UPDATE nests SET phone = 'SECRET-theirs'")
	must.Get(o.Carla.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
	o.Carla.Lands("UPDATE trail_conflicts SET take = 'base'")
	told := fmt.Sprint(o.ana.Send("").News)
	if !strings.Contains(told, "chose (private); yours was (private)") || !strings.Contains(told, `"phone":(private)`) || strings.Contains(told, "sealed:") {
		t.Error(told)
	}
}

// shownTo returns a phone as a row, blame and a diff have it, and how many rows a search for it finds.
func shownTo(l apitest.Laptop) (shown []tabletrail.Value, found int) {
	state := must.Get(l.DB.State())
	nests := must.Get(state.Working().Table("nests"))
	row := must.Get(nests.Lookup(must.Get(tabletrail.ValueOf(1))))
	if status := must.Get(state.RowStatuses(l.Context(), nests, row)); status[0].Changed != nil {
		l.Errorf("columns %v seem to have changed", status[0].Changed)
	}
	shown = append(shown, row.Values[2], must.Get(state.Blame(l.Context(), "HEAD", "nests", "1"))[2].Value)
	shown = append(shown, must.Get(state.CellLog(l.Context(), nests, row, 2))[0].Value)
	diff := must.Get(must.Get(state.Diff(l.Context(), "HEAD~1", "HEAD")).Only("nests"))
	for change, err := range diff.Tables[0].Rows(l.Context()) {
		must.Do(err)
		shown = append(shown, change.New[2])
	}
	search := tabletrail.Search{Text: "secret", Sort: "lat", Filters: []tabletrail.Filter{{Column: "lat", Op: "at-least", Value: "9"}}, Limit: 9}
	_, err := nests.Find(l.Context(), search, time.Hour)
	if row.Values[2].IsSealed() {
		apitest.WantError(l.T, err, "can't read that private column")
		search.Filters = nil
	}
	return shown, len(must.Get(nests.Find(l.Context(), search, time.Hour)).Rows)
}

func TestRowsDiffsAndBlameRevealForReaders(t *testing.T) {
	o := newOffice(t)
	if shown, found := shownTo(o.Carla); fmt.Sprint(shown, found) != "['SECRET-one' 'SECRET-one' 'SECRET-one' 'SECRET-one'] 1" {
		t.Error(shown, found)
	}
	shown, found := shownTo(o.ana)
	for _, v := range shown {
		if !v.IsSealed() || found != 0 {
			t.Error(v, found)
		}
	}
}

func TestAnOldColumnBecomesPrivate(t *testing.T) {
	for name, script := range map[string]string{
		"altered": "ALTER TABLE nests ALTER COLUMN note TYPE PRIVATE(office)",
		"made again": `CREATE TABLE next (id INTEGER PRIMARY KEY, note PRIVATE(office), phone PRIVATE(office), lat PRIVATE(office, REAL));
			INSERT INTO next SELECT * FROM nests; DROP TABLE nests; ALTER TABLE next RENAME TO nests`,
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t)
			session := o.Carla.DB.Session(tabletrail.SessionOptions{})
			done := must.Get(session.Run(t.Context(), script, nil))
			session.Close()
			if !strings.Contains(done.PrivateNote(), "The past of nests.note stays readable") {
				t.Errorf("the note is %q", done.PrivateNote())
			}
			o.Carla.Lands("")
			o.ana.Commit("UPDATE nests SET note = 'elm'; INSERT INTO nests (id, note) VALUES (2, 'SECRET-ash')")
			_, err := o.ana.DB.Sync(t.Context(), tabletrail.SyncOptions{})
			apitest.WantError(t, err, "conflict rows remain (1)")
			if name == "altered" {
				must.Get(o.ana.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "ours"}))
			} else { // no answer changes a row that a query has made
				must.Get(o.ana.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "theirs"}))
				o.ana.Exec("UPDATE nests SET note = 'elm' WHERE id = 1")
			}
			o.ana.Lands("")
			o.Carla.Lands("")
			if storeHas(o.Stranger("Analyst").DB, "SECRET-") {
				t.Error("a clone has the late value")
			}
			const notes = "SELECT group_concat(ifnull(reveal(note), '-'), ' ') FROM nests"
			o.Carla.WantAnswer(notes, "elm SECRET-ash")
			o.ana.WantAnswer(notes, "- -")
		})
	}
}

func TestNoSlipEmptiesOrPublishesAColumn(t *testing.T) {
	o := newOffice(t)
	o.Carla.Lands("ALTER TABLE nests ALTER COLUMN note TYPE PRIVATE(office)")
	o.ana.Lands("")
	fails(o.ana, "UPDATE nests SET phone = trim(reveal(phone))", "can't read one of the cells")
	apitest.WantError(t, o.Carla.DB.Restore(t.Context(), "HEAD~1"), "public again")
	apitest.WantError(t, o.ana.DB.Restore(t.Context(), "HEAD~1", "nests"), "public again")
	fails(o.ana, "ALTER TABLE nests DROP COLUMN note", "only a reader")
	o.Carla.Exec("ALTER TABLE nests DROP COLUMN note; ALTER TABLE nests ADD COLUMN note TEXT")
	_, err := o.Carla.DB.Commit(t.Context(), "Open it")
	apitest.WantError(t, err, "public again")
}

func TestACuratorWhoDoesNotReadCannotFreeAPrivateColumnsName(t *testing.T) {
	o := newOffice(t)
	dev := o.Member(devName)
	o.Carla.Lands("")
	for _, script := range []string{"ALTER TABLE nests ADD COLUMN owner PRIVATE(office)", "ALTER TABLE nests ALTER COLUMN note TYPE PRIVATE(office)"} {
		o.Carla.Lands(script)
		dev.Lands("")
		_, err := dev.DB.Revert(t.Context(), "HEAD", 0)
		apitest.WantError(t, err, "only a reader")
	}
	for _, script := range []string{"DROP TABLE nests", "ALTER TABLE nests RENAME TO old", "ALTER TABLE nests RENAME COLUMN phone TO old"} {
		fails(dev, script, "only a reader")
	}
	dev.Lands("ALTER TABLE nests ADD COLUMN height REAL")
}
