package part

import (
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query"
	"tabletrail/internal/query/check"
	"tabletrail/internal/repo"
)

const survey = `
	CREATE TABLE basins (code TEXT PRIMARY KEY, within TEXT REFERENCES basins);
	CREATE TABLE sites (id INTEGER PRIMARY KEY, basin TEXT COLLATE NOCASE REFERENCES basins, owner TEXT);
	CREATE TABLE visits (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, day DATE);
	CREATE TABLE species (id INTEGER PRIMARY KEY, code TEXT UNIQUE);
	CREATE TABLE counts (n INTEGER, visit TEXT REFERENCES visits, species TEXT REFERENCES species (code));
	CREATE TABLE wages (name TEXT);
	CREATE VIEW days AS SELECT day FROM visits; CREATE VIEW last AS SELECT max(day) FROM days; CREATE VIEW owners AS SELECT owner FROM sites;
	INSERT INTO basins VALUES ('colorado', NULL), ('gila', 'colorado'), ('salt', 'gila'), ('green', 'colorado');
	INSERT INTO sites VALUES (1, 'gila', 'Ana'), (2, 'salt', 'Ben'), (3, 'green', 'Ana'), (4, NULL, NULL);
	INSERT INTO visits VALUES (10, 1, '2025-05-01'), (11, 1, '2026-05-01'), (20, 2, '2026-05-01'), (30, 3, '2026-05-01');
	INSERT INTO species VALUES (7, 'rail'), (8, 'ibis'), (9, 'coot');
	INSERT INTO counts VALUES (100, 10, 'rail'), (110, 11, NULL), (200, 20, 'rail'), (300, 30, 'ibis');
	INSERT INTO wages VALUES ('Ana')`

// versions returns the survey, and what it becomes by some SQL.
func versions(t *testing.T, later string) (before, after table.Snapshot) {
	r := must.Get(repo.Init(t.Context(), t.TempDir(), repo.Authorship{Author: "first"}, repo.Options{Checks: check.Compile, Renamer: query.RenameInView}))
	t.Cleanup(func() { _ = r.Close() })
	session := query.NewSession(r, query.Options{})
	defer session.Close()
	must.Get(session.Exec(t.Context(), survey))
	before = must.Get(r.View()).Data
	must.Get(session.Exec(t.Context(), later))
	return before, must.Get(r.View()).Data
}

// contents lists the first cell of every row, and the views.
func contents(t *testing.T, data table.Snapshot) string {
	var words []string
	for _, one := range data.Tables() {
		words = append(words, one.Name+":")
		row := one.NewRow()
		for cursor := one.Rows.Cursor(); cursor.Next(); {
			if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
				t.Fatal(err)
			}
			words = append(words, string(row.Column(0).AppendText(nil)))
		}
	}
	for _, v := range data.Catalog.Views {
		words = append(words, "+"+v.Name)
	}
	return strings.Join(words, " ")
}

func TestWhatAPartHolds(t *testing.T) {
	const views = " wages: +days +last +owners"
	data, _ := versions(t, "")
	for want, spec := range map[string]Spec{
		"basins: colorado gila counts: 100 110 sites: 1 species: 7 visits: 10 11" + views:               {Only: []string{"sites WHERE basin = 'GILA' -- ours"}},
		"basins: colorado gila salt counts: 100 110 200 sites: 1 2 species: 7 visits: 10 11 20" + views: {Only: []string{`"basins" where code = 'gila'`}},
		"basins: colorado green counts: 300 sites: 3 4 species: 8 visits: 30" + views:                   {Only: []string{"sites WHERE id = 3", "sites WHERE id = 4"}},
		"basins: colorado gila counts: 110 sites: 1 species: visits: 11" + views:                        {Only: []string{"sites WHERE id = 1", "visits WHERE day > '2026-01-01'"}},
		"basins: counts: sites: 4 species: 7 8 9 visits:" + views:                                       {Only: []string{"sites WHERE id = 4"}, With: []string{"species"}},
		"basins: counts: sites: species: visits:" + views:                                               {Only: []string{"sites WHERE owner NOT IN ('Ana', 'Ben')"}},
		"basins: colorado gila counts: 100 110 sites: 1 species: 7 wages: +owners":                      {Only: []string{"sites WHERE id = 1"}, Without: []string{"visits"}},
		"basins: colorado gila sites: 1 species: visits: 10 11" + views:                                 {Only: []string{"sites WHERE id = 1"}, Without: []string{"counts"}},
		"sites: 1 2 3 4 species: 7 8 9 wages: Ana +owners":                                              {Without: []string{"basins", "counts", "Visits"}},
	} {
		if got := contents(t, must.Get(spec.Cut(t.Context(), data))); got != want {
			t.Errorf("%+v\n got %s\nwant %s", spec, got, want)
		}
	}
}

func TestAPartThatIsInDoubtIsRefused(t *testing.T) {
	data, _ := versions(t, "")
	for words, spec := range map[string]Spec{
		"no such table: site":  {Only: []string{"site WHERE id = 1"}},
		"no such table: wage":  {Without: []string{"wage"}},
		"no such column":       {Only: []string{`sites WHERE "river" <> 'x'`}},
		"a table and a":        {Only: []string{"id = 1"}},
		"and not by":           {Only: []string{"sites WHERE id = 1) OR (1"}},
		"subquery":             {Only: []string{"visits WHERE site IN (SELECT 1)"}},
		"on every laptop":      {Only: []string{"sites WHERE random() > 0"}},
		"now":                  {Only: []string{"visits WHERE day < date('now')"}},
		"both with sites and ": {With: []string{"sites"}, Without: []string{"sites"}},
	} {
		if _, err := spec.Cut(t.Context(), data); err == nil || !strings.Contains(err.Error(), words) || strings.Contains(err.Error(), "CHECK") {
			t.Errorf("%+v: %v", spec, err)
		}
	}
}

func TestAPartFollowsRenames(t *testing.T) {
	before, after := versions(t, `ALTER TABLE sites RENAME owner TO x; ALTER TABLE sites RENAME basin TO owner; ALTER TABLE sites RENAME TO plots;
		ALTER TABLE counts RENAME TO tallies`)
	spec := must.Get(Spec{Only: []string{"sites WHERE owner <> 'Ana'"}, Without: []string{"counts"}}.Follow(before.Env, before.Catalog, after.Catalog))
	if got := contents(t, must.Get(spec.Cut(t.Context(), after))); got != "basins: colorado gila salt plots: 2 species: visits: 20 wages: +days +last +owners" {
		t.Errorf("%+v gives %s", spec, got)
	}
}

func TestATableThatComesBackIsLeftOutAgain(t *testing.T) {
	before, after := versions(t, "DROP TABLE wages")
	spec := must.Get(Spec{Without: []string{"wages"}}.Follow(before.Env, before.Catalog, after.Catalog))
	must.Get(spec.Cut(t.Context(), after))
	spec = must.Get(spec.Follow(before.Env, after.Catalog, before.Catalog))
	if got := contents(t, must.Get(spec.Cut(t.Context(), before))); strings.Contains(got, "wages") {
		t.Error(got)
	}
}
