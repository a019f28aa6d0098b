package tabletrail_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tabletrail"
)

// newTeam returns laptops that share a database through a folder.
func newTeam(t *testing.T, size int, schema string) []*tabletrail.DB {
	host := filepath.Join(t.TempDir(), "host")
	team := []*tabletrail.DB{newDB(t, schema)}
	check(team[0].AddRemote(t.Context(), "origin", host, ""))
	must(team[0].Push(t.Context(), "", ""))
	for len(team) < size {
		db := must(tabletrail.Clone(t.Context(), host, t.TempDir(), tabletrail.CloneOptions{}))
		t.Cleanup(func() { check(db.Close()) })
		team = append(team, db)
	}
	return team
}

// syncAtOnce syncs all laptops together, so that one of them merges the others' work, and then brings each up to date.
func syncAtOnce(t *testing.T, team []*tabletrail.DB, want int) {
	t.Helper()
	for range 2 {
		var syncs sync.WaitGroup
		for _, db := range team {
			syncs.Go(func() {
				report, err := db.Sync(t.Context(), tabletrail.SyncOptions{Message: "Work"})
				if err != nil || report.Conflicts > 0 {
					t.Errorf("%+v: %v", report, err)
				}
			})
		}
		syncs.Wait()
	}
	for _, db := range team {
		wantAnswers(t, db, map[string]string{"SELECT n FROM t": fmt.Sprint(want)})
	}
}

func TestAdditionsOnManyLaptopsAllCount(t *testing.T) {
	ctx := t.Context()
	team := newTeam(t, 5, "CREATE TABLE t (k INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)")
	must(team[0].Exec(ctx, "UPDATE t SET n = n + ?", 5))
	syncAtOnce(t, team, 15)
	count := must(team[0].Status(ctx)).Head.String()
	for _, db := range team {
		must(db.Exec(ctx, "INSERT INTO t VALUES (1, ?) ON CONFLICT DO UPDATE SET n = n + excluded.n", 100))
	}
	syncAtOnce(t, team, 515)

	must(team[1].Revert(ctx, count, 0))
	syncAtOnce(t, team, 510)
	if _, err := team[2].Revert(ctx, count, 0); !errors.Is(err, tabletrail.ErrAlreadyUndone) {
		t.Errorf("a second revert gave %v", err)
	}
}

// Each laptop imports a file that began as one export, before it has heard of the other's.
func TestANewRowWhoseKeyALaterSaveCorrectsIsNotAddedTwice(t *testing.T) {
	for _, c := range []struct {
		first, second string
		clashes       bool
	}{
		{"ford,rial,3", "ford,rail,3", true},
		{"ford,rial,3 ford,teal,1", "ford,rail,4 ford,teal,1", true},
		{"ford,rail,3", "ford,teal,1", false},
		{"ford,rail,1 ford,coot,1", "ford,teal,1 ford,snipe,1", false},
	} {
		team := newTeam(t, 2, "CREATE TABLE t (site TEXT, sp TEXT, n INTEGER, PRIMARY KEY (site, sp)); INSERT INTO t VALUES ('mill', 'ibis', 7)")
		path := filepath.Join(t.TempDir(), "t.csv")
		var report tabletrail.SyncReport
		for i, rows := range []string{c.first, c.second} {
			check(os.WriteFile(path, []byte("site,sp,n\nmill,ibis,7\n"+strings.ReplaceAll(rows, " ", "\n")), 0o600))
			must(team[i].Import(t.Context(), "t", path, tabletrail.ImportOptions{Mode: tabletrail.Update, Base: "HEAD"}))
			report, _ = team[i].Sync(t.Context(), tabletrail.SyncOptions{Message: "Work"})
		}
		if (report.HeldRows > 0) != c.clashes {
			t.Errorf("%q against %q: %+v", c.first, c.second, report)
		}
	}
}
