package about_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/xuri/excelize/v2"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestMain(m *testing.M) { apitest.Main(m) }

const rodents = `CREATE TABLE species (code TEXT PRIMARY KEY); CREATE TABLE plots (id INTEGER PRIMARY KEY, name TEXT);
	CREATE TABLE visits (id UUID PRIMARY KEY, plot INTEGER REFERENCES plots, day DATE);
	CREATE TABLE captures (id INTEGER PRIMARY KEY, visit UUID REFERENCES visits, species TEXT REFERENCES species, wgt REAL);
	INSERT INTO species VALUES ('PP'), ('DM'), ('=1+1'); INSERT INTO plots VALUES (1, 'Ridge');
	INSERT INTO visits VALUES ('0190c5a2-0000-7000-8000-000000000001', 1, '2026-03-01'); INSERT INTO captures SELECT 1, id, 'PP', 20 FROM visits`

type changes = map[string]tabletrail.Description

func described(t *testing.T) *tabletrail.DB {
	db := apitest.NewDB(t, rodents)
	must.Do(db.Describe(t.Context(), "plots", changes{"": {Label: &[]string{"name"}}}))
	must.Do(db.Describe(t.Context(), "visits", changes{"": {Label: &[]string{"plot", "day"}}}))
	must.Do(db.Describe(t.Context(), "captures", changes{
		"":    {Text: new("Animals in traps"), Label: &[]string{"visit", "species", "wgt"}, Hide: &[]string{"id"}},
		"wgt": {Text: new(`Body <mass> & "fur"`), Unit: new("g")},
	}))
	return db
}

func tableOf(db *tabletrail.DB, name string) *tabletrail.Table {
	return must.Get(must.Get(db.State()).Working().Table(name))
}

func TestAHeldRowHasItsLabel(t *testing.T) {
	ines, host := apitest.Person{T: t, DB: described(t)}, filepath.Join(t.TempDir(), "host")
	ines.DB.Author = "Ines <ines@example.org>"
	must.Do(ines.DB.SetRules(t.Context(), map[string]string{"curators": "ines@example.org", "locked": "captures"}))
	ines.AddRemote("origin", host)
	ines.SyncWith("origin")
	ana := apitest.CloneAs(t, "Ana", host, "")
	ana.Exec("UPDATE captures SET wgt = 21")
	if held := ana.SyncWith("origin").Held; len(held) != 1 || held[0].Label != "Ridge · 2026-03-01 · PP · wgt 21.0" {
		t.Fatalf("%+v", held)
	}
}

func TestWhatCannotBeSaid(t *testing.T) {
	db := described(t)
	version := must.Get(db.State()).Version()
	for want, bad := range map[string]changes{
		"no such column: captures.mass": {"": {Text: new("x")}, "mass": {Unit: new("g")}},
		"no such column: captures.plot": {"": {Label: &[]string{"plot"}}},
		"a unit is for a column":        {"": {Unit: new("g")}},
		"are for a table":               {"wgt": {Hide: &[]string{"id"}}},
		"up to 2000 characters":         {"wgt": {Text: new(strings.Repeat("x", 2001))}},
		"of plain text":                 {"wgt": {Text: new("\x1b[2J")}},
	} {
		apitest.WantError(t, db.Describe(t.Context(), "captures", bad), want)
	}
	must.Do(must.Get(db.State()).RequireVersion(version))
	db.Author = "Ines <ines@example.org>"
	must.Get(db.AddReader(t.Context(), "office", "ines@example.org", filepath.Join(t.TempDir(), "spare")))
	must.Get(db.Exec(t.Context(), "ALTER TABLE plots ADD COLUMN owner PRIVATE(office)"))
	apitest.WantError(t, db.Describe(t.Context(), "plots", changes{"": {Label: &[]string{"owner"}}}), "that everybody can read")
}

func TestFilesHaveTheDescriptionsAndComeBack(t *testing.T) {
	db, dir := described(t), t.TempDir()
	must.Get(db.Commit(t.Context(), "Describe"))
	book, layers := filepath.Join(dir, "captures.xlsx"), filepath.Join(dir, "all.gpkg")
	must.Get(db.Export(t.Context(), "captures", book, tabletrail.ExportOptions{}))
	file := must.Get(excelize.OpenFile(book))
	defer file.Close()
	guides := must.Get(file.GetDataValidations("captures"))
	got := fmt.Sprint(must.Get(file.GetColVisible("captures", "A")), guides[0].Formula1, must.Get(file.GetCols("trail_lists"))[2], *guides[1].Prompt)
	if got != `falsetrail_lists!$C$1:$C$2[DM PP]Body <mass> & "fur" (g)` {
		t.Fatal(got)
	}
	if done := must.Get(db.Import(t.Context(), "captures", book, tabletrail.ImportOptions{Mode: tabletrail.Replace})); done.Changed+done.Added+done.Deleted > 0 || done.Notes != nil {
		t.Fatalf("%+v", done)
	}

	must.Get(db.ExportAll(t.Context(), layers, tabletrail.ExportOptions{}))
	conn := must.Get(sqlite3.Open(layers))
	s, _, err := conn.Prepare("SELECT c.description || d.description FROM gpkg_contents c JOIN gpkg_data_columns d USING (table_name)")
	must.Do(err)
	if !s.Step() || s.ColumnText(0) != `Animals in trapsBody <mass> & "fur" (g)` {
		t.Fatal(s.ColumnText(0), s.Err())
	}
	must.Do(s.Close())
	must.Do(conn.Exec("UPDATE captures SET wgt = 22"))
	must.Do(conn.Close())
	if done := must.Get(db.ImportAll(t.Context(), layers, tabletrail.ImportOptions{})); done.Changed != 1 {
		t.Fatalf("%+v", done)
	}
}

// Whatever a column is called by now, it has what was last said of it.
func TestDescriptionsFollowRandomRenames(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		db := apitest.NewDB(t, "CREATE TABLE t0 (id INTEGER PRIMARY KEY, c0 TEXT, c1 TEXT)")
		name, said := "t0", map[string]string{"c0": "", "c1": ""}
		for step := range 20 {
			column, other := fmt.Sprint("c", random.IntN(4)), fmt.Sprint("c", random.IntN(4))
			run := func(format string, args ...any) bool {
				_, err := db.Exec(t.Context(), "ALTER TABLE "+name+" "+fmt.Sprintf(format, args...))
				return err == nil
			}
			switch text, kind := fmt.Sprint("step ", step), random.IntN(6); {
			case kind < 2 && db.Describe(t.Context(), name, changes{column: {Text: &text}}) == nil:
				said[column] = text
			case kind == 2 && column != other && run("RENAME COLUMN %s TO %s", column, other):
				said[other], said[column] = said[column], ""
			case kind == 3 && run("DROP COLUMN %s", column):
				delete(said, column)
				must.Get(db.Exec(t.Context(), "INSERT INTO "+name+" (id) VALUES (NULL)"))
				must.Get(db.Commit(t.Context(), "Drop")) // or a column that takes its name would be that one, rebuilt
			case kind == 4:
				run("ADD COLUMN %s TEXT", column)
			case kind == 5 && run("RENAME TO t%d", step+1):
				name = fmt.Sprint("t", step+1)
			}
			for _, c := range tableOf(db, name).Columns {
				if c.Description != said[c.Name] {
					t.Fatalf("seed %d, step %d: %s has %q, and not %q", seed, step, c.Name, c.Description, said[c.Name])
				}
			}
		}
	}
}

func TestARebuiltTableKeepsItsDescriptions(t *testing.T) {
	db := described(t)
	must.Get(db.Commit(t.Context(), "Describe"))
	must.Get(db.Exec(t.Context(), `CREATE TABLE fresh (wgt REAL, id INTEGER PRIMARY KEY); INSERT INTO fresh SELECT wgt, id FROM captures;
		DROP TABLE captures; ALTER TABLE fresh RENAME TO captures`))
	must.Get(db.Commit(t.Context(), "Rebuild"))
	if now := tableOf(db, "captures"); now.Columns[0].Unit != "g" || !now.Columns[1].Hidden || len(now.Label) != 1 {
		t.Fatalf("%+v", now.Schema)
	}
}
