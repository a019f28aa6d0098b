package linking_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
)

func TestARowThatComesBackHasWhatTheFileGaveIt(t *testing.T) {
	const away = "DELETE FROM sites WHERE id = 1; DELETE FROM notes WHERE note = 'wet';"
	for name, script := range map[string]string{
		"in place":      away,
		"for another":   away + "INSERT INTO sites (id, name) VALUES (1, 'dam')",
		"with a rename": away + "ALTER TABLE sites RENAME basin TO river; ALTER TABLE visits RENAME depth TO level; ALTER TABLE notes RENAME n TO m",
		"with a column": away + "ALTER TABLE sites ADD x TEXT; ALTER TABLE visits ADD x TEXT; ALTER TABLE notes ADD x TEXT",
	} {
		t.Run(name, func(t *testing.T) {
			inBoth(t, func(o *office) {
				o.edit(`ALTER TABLE sites ADD own TEXT; UPDATE sites SET own = 'at ' || name;
					ALTER TABLE visits ADD own REAL; UPDATE visits SET own = depth / 3; ALTER TABLE notes ADD own TEXT; UPDATE notes SET own = note`)
				o.share()
				before := map[string]string{}
				for _, query := range []string{"SELECT * FROM sites ORDER BY id", "SELECT * FROM visits ORDER BY site", "SELECT * FROM notes ORDER BY trail_row"} {
					before[query] = sorted(ask(o.path, query))
				}
				o.ana.Commit(script)
				o.wantInFile("SELECT count(own) FROM sites", "2")
				must.Get(o.ana.DB.Revert(o.Context(), "HEAD", 0))
				o.share()
				for query, want := range before {
					if got := sorted(ask(o.path, query)); got != want {
						o.Fatalf("%s gives %q, want %q", query, got, want)
					}
				}
			})
		})
	}
}

// sorted puts the cells of each row in order, since a table that is made again may have its columns in another.
func sorted(rows string) (all string) {
	for row := range strings.SplitSeq(rows, ", ") {
		all += fmt.Sprintln(slices.Sorted(strings.FieldsSeq(row)))
	}
	return all
}

func TestARowThatLeavesAPartTakesItsAddedCellsAlong(t *testing.T) {
	inBothParts(t, func(o *office) {
		o.edit("ALTER TABLE sites ADD label TEXT; UPDATE sites SET label = name")
		o.ana.Commit("UPDATE sites SET basin = 'Salt' WHERE id = 2")
		o.wantNoTrace("marsh")
		o.ana.Commit("DELETE FROM sites WHERE id = 1")
		must.Do(o.ana.DB.CopyLink(o.Context(), o.path, o.path+".copy"))
		o.path += ".copy"
		o.wantNoTrace("weir")
	})
}
