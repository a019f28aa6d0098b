package linking_test

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
)

// Z42. The clock here moves only while everything waits, so the machine's speed plays no part.
func TestLockedFilesLeaveTimeForTheOthers(t *testing.T) {
	o := newOffice(t, "survey.sqlite", tabletrail.LinkOptions{})
	for _, name := range []string{"a.sqlite", "b.sqlite"} {
		path := filepath.Join(filepath.Dir(o.path), name)
		must.Get(o.ana.DB.Link(t.Context(), path, tabletrail.LinkOptions{}))
		reader := must.Get(sqlite3.Open(path))
		t.Cleanup(func() { must.Do(reader.Close()) })
		must.Do(reader.Exec("BEGIN; SELECT * FROM sites"))
	}
	o.ana.Exec("UPDATE sites SET basin = 'Verde' WHERE id = 1")
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		must.Get(o.ana.DB.Commit(ctx, "Work"))
	})
	o.wantTold("b.sqlite")
	o.wantInFile("SELECT basin FROM sites WHERE id = 1", "Verde")
}
