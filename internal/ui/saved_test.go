package ui

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tabletrail/internal/base/must"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
)

// Each edit adds a row, in the database or in a linked file. Syncs, restarts and emptied folders come in between.
func TestWheneverTheBarIsGreenANewCloneHasEveryEdit(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 12))
			l := start(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)")
			_, host := l.share()
			file := filepath.Join(t.TempDir(), "l.sqlite")
			ask[[]string](l, "link", object{"path": file})
			inFile := func(script string) {
				conn := must.Get(sqlite3.Open(file))
				must.Do(errors.Join(conn.Exec(script), conn.Close()))
			}
			rows := 0
			insert := func(n string) string {
				rows++
				return fmt.Sprintf("INSERT INTO t (id, n) VALUES (%d, %s)", rows, n)
			}
			sync := func() { ask[syncResult](l, "sync", object{"place": tabletrail.Origin}) }
			correct := func() {
				inFile("UPDATE t SET n = 1 WHERE n = 'many'")
				sync()
				l.is(tabletrail.SafetySaved)
			}
			restart := func() { l.Server = serve(t, l.db.Dir()).Server }
			check := func() {
				if l.now().Safety != tabletrail.SafetySaved && must.Get(l.db.Status(t.Context())).Safety() != tabletrail.SafetySaved {
					return
				}
				clone, err := tabletrail.Clone(t.Context(), host, t.TempDir(), tabletrail.CloneOptions{})
				if err != nil {
					t.Fatalf("the work is called saved, but: %v", err)
				}
				defer clone.Close()
				(&laptop{t: t, db: clone}).holds("SELECT count(*) FROM t", fmt.Sprint(rows))
			}
			unplug := func() {
				must.Do(errors.Join(os.Rename(host, host+".away"), os.Mkdir(host, 0o700)))
				if _, refused := try[syncResult](l, "sync", object{"place": tabletrail.Origin}); refused == nil {
					t.Fatal("an empty folder took a sync")
				}
				restart()
				check()
				must.Do(errors.Join(os.Remove(host), os.Rename(host+".away", host)))
			}
			steps := []func(){
				func() { l.commit(insert("1")) },
				func() { inFile(insert("1")) },
				func() { inFile(insert("'many'")) },
				sync, correct, correct, restart, unplug,
			}
			for range 20 {
				steps[random.IntN(len(steps))]()
				check()
			}
			correct()
			unplug()
		})
	}
}
