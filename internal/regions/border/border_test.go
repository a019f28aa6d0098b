package border_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/regions/border"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

func TestMain(m *testing.M) { apitest.Main(m) }

// chains has a table with two chains, one that refers to itself, and one that refers to a unique column.
const chains = `
CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT UNIQUE, region TEXT);
CREATE TABLE referrals (id INTEGER PRIMARY KEY, a INTEGER REFERENCES sites, b INTEGER REFERENCES sites);
CREATE TABLE visits (id INTEGER PRIMARY KEY, referral INTEGER REFERENCES referrals, next INTEGER REFERENCES visits);
CREATE TABLE tags (id INTEGER PRIMARY KEY, code TEXT REFERENCES sites (code) DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE species (id INTEGER PRIMARY KEY);
INSERT INTO sites VALUES (1, 'a', 'north'), (2, 'b', 'north'), (3, 'c', 'south'), (4, 'd', NULL);
INSERT INTO referrals VALUES (1, 1, 2), (2, 1, 3), (3, NULL, 3), (4, NULL, NULL), (5, 1, 4);
INSERT INTO visits VALUES (1, 1, 2), (2, NULL, 1), (3, NULL, 4), (4, NULL, 3), (5, 1, 3), (6, 2, NULL), (7, 3, 8), (8, 1, NULL);
INSERT INTO tags VALUES (1, 'a'), (2, 'c'), (3, NULL);
INSERT INTO species VALUES (1)`

// A survey is a database, and a second handle on its chunks.
type survey struct {
	db   *tabletrail.DB
	repo *repo.Repo
}

func newSurvey(t *testing.T) survey {
	db := apitest.NewDB(t, chains)
	must.Get(db.DeclareRegions(t.Context(), "sites.region"))
	r := must.Get(repo.Open(db.Dir(), repo.Options{}))
	t.Cleanup(func() { must.Do(r.Close()) })
	return survey{db, r}
}

func (s survey) now() (table.Snapshot, *border.Map) {
	data := must.Get(s.repo.View()).Data
	return data, must.Get(border.MapOf(data))
}

func TestARowIsWhereAllItsChainsEnd(t *testing.T) {
	data, m := newSurvey(t).now()
	for name, want := range map[string]string{
		"sites":     "north north south -",
		"referrals": "north - south - -",
		"visits":    "north north - - - - - north",
		"tags":      "north south -",
		"species":   "all",
	} {
		var got []string
		must.Do(border.NewRouter(m, data).Each(t.Context(), must.Get(data.Table(name)), func(region string, _, _ []byte) error {
			got = append(got, map[string]string{border.Nowhere: "-", border.Everywhere: "all", "north": "north", "south": "south"}[region])
			return nil
		}))
		if strings.Join(got, " ") != want {
			t.Errorf("the rows of %s are in %v, want %s", name, got, want)
		}
	}
}

func TestADividedChangeGivesWhatAFreshCutDoes(t *testing.T) {
	s := newSurvey(t)
	envs := map[string]*table.Env{"north": s.repo.Env, "south": s.repo.Env}
	chance := rand.New(rand.NewPCG(1, 2))
	pick := func(list ...any) any { return list[chance.IntN(len(list))] }
	for turn := range long.Size(60, 600) {
		from, before := s.now()
		parts := must.Get(border.Cut(t.Context(), before, from, envs))
		script := pick(
			fmt.Sprintf("UPDATE sites SET region = %v WHERE id = %v", pick("'north'", "'north'", "'south'", "NULL"), pick(1, 2, 3, 4)),
			fmt.Sprintf("UPDATE referrals SET %v = %v WHERE id = %v", pick("a", "b"), pick(1, 2, 3, "NULL"), pick(1, 2, 3, 4, 5)),
			fmt.Sprintf("UPDATE visits SET next = %v WHERE id = %v", pick(1, 2, 3, 7, "NULL"), pick(1, 2, 3, 4, 7, 8)),
			fmt.Sprintf("UPDATE visits SET referral = %v WHERE id = %v", pick(1, 3, "NULL"), pick(1, 2, 3, 4, 7, 8)),
			fmt.Sprintf("INSERT INTO visits VALUES (%d, 1, %v); INSERT INTO species VALUES (%[1]d)", 100+turn, pick(1, 7, "NULL")),
			"BEGIN; UPDATE sites SET code = code || '!' WHERE id IN (1, 3); UPDATE sites SET code = iif(code = 'a!', 'c', 'a') WHERE id IN (1, 3); COMMIT",
			fmt.Sprintf("ALTER TABLE sites ADD COLUMN c%d INTEGER DEFAULT 1; UPDATE sites SET region = 'south' WHERE id = 2", turn),
		).(string)
		must.Get(s.db.Exec(t.Context(), script))
		to, after := s.now()
		if !border.CanDivide(before, after, from.Catalog, to.Catalog) {
			t.Fatalf("%s needs a fresh cut", script)
		}
		must.Get(to.Save())
		shares := must.Get(border.Divide(t.Context(), border.NewRouter(before, from), border.NewRouter(after, to), must.Get(table.Diff(t.Context(), from, to))))
		for region, want := range must.Get(border.Cut(t.Context(), after, to, envs)) {
			parts[region] = must.Get(after.WithShared(must.Get(shares.Apply(t.Context(), region, parts[region], border.Guess{})), to))
			if parts[region].Hash() != want.Hash() {
				t.Fatalf("after %s, in turn %d, the %s is not its part", script, turn, region)
			}
			for _, l := range want.Catalog.Tables {
				must.Do(want.Audit(t.Context(), l.Name, want.Env.Trees.Open(chunk.Hash{}), 1<<30))
			}
		}
		if differences := must.Get(border.Compare(t.Context(), after, to, parts)); len(differences) > 0 {
			t.Fatalf("after %s: %v", script, differences)
		}
	}
}

func TestNoTwoNamesShareAPath(t *testing.T) {
	paths := map[string]string{}
	for _, name := range []string{"north", "North", "NORTH", "north ", "nörth", "n/orth", "..", "con", "北", "南", strings.Repeat("x", 70), strings.Repeat("x", 71)} {
		path := border.Path(name)
		if other, taken := paths[strings.ToLower(path)]; taken || strings.Trim(path, "abcdefghijklmnopqrstuvwxyz0123456789-~") != "" || len(path) > 64 {
			t.Errorf("%q has the path %q, as has %q", name, path, other)
		}
		paths[strings.ToLower(path)] = name
	}
	if paths["north"] != "north" || paths["con"] != "" {
		t.Errorf("%q", paths)
	}
}
