package origin

import (
	"strconv"
	"testing"

	"tabletrail/internal/data/table"
)

func TestTablesMayShareADigest(t *testing.T) {
	seen := map[string]*table.Layout{}
	var pair []*table.Layout
	for i := 0; pair == nil; i++ {
		l := &table.Layout{}
		l.ID = table.ID(strconv.Itoa(i))
		if other := seen[TableDigest(l.ID)]; other != nil {
			pair = []*table.Layout{other, l}
		}
		seen[TableDigest(l.ID)] = l
	}
	catalog := &table.Catalog{Tables: pair}
	v := Version{Table: TableDigest(pair[0].ID)}
	for into, want := range map[table.ID]*table.Layout{pair[0].ID: pair[0], pair[1].ID: pair[1], "a third": pair[0]} {
		if v.table(catalog, into) != want {
			t.Errorf("a file that goes into %s is not taken for one of %s", into, want.ID)
		}
	}
}
