package tabletrail_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tabletrail/internal/data/value"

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

// copyOf opens a copy of a laptop's folder.
func copyOf(t *testing.T, db *tabletrail.DB) *tabletrail.DB {
	dir := t.TempDir()
	check(os.CopyFS(dir, os.DirFS(db.Dir())))
	copied := must(tabletrail.Open(dir))
	t.Cleanup(func() { check(copied.Close()) })
	return copied
}

func TestAdditionsInACopiedFolderCountOnce(t *testing.T) {
	for _, copyFirst := range []bool{false, true} {
		ana, ben := newPair(t)
		ana.exec("UPDATE t SET n = n + 5 WHERE k = 'a'")
		first, second := ana, person{t, copyOf(t, ana.db)}
		second.exec("UPDATE t SET n = n + 1 WHERE k = 'b'")
		if copyFirst {
			first, second = second, first
		}
		ben.exec("UPDATE t SET n = n + 100 WHERE k = 'b'")
		ben.sync()
		first.sync()
		second.wantHeld(1)
		second.wantRows("a first 15, b second 121, c third 30")

		must(ben.db.Review(t.Context(), tabletrail.ReviewOptions{}))
		added := must(ben.db.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "add"}))
		if added.Settled != 0 || len(added.NotAdded) != 1 || !strings.Contains(added.NotAdded[0].Reason, "copied") {
			t.Errorf("adding up gave %+v", added)
		}
	}
}

func TestASlipThatACopiedFolderTakesOffAgainClashes(t *testing.T) {
	for _, copyFirst := range []bool{false, true} {
		ana, ben := newPair(t)
		ana.exec("UPDATE t SET n = n + 700 WHERE k = 'a'")
		first, second := ana, person{t, copyOf(t, ana.db)}
		second.commit("UPDATE t SET note = 'seen' WHERE k = 'b'")
		second.commit("UPDATE t SET n = n - 700 WHERE k = 'a'")
		if copyFirst {
			first, second = second, first
		}
		first.sync()
		second.wantHeld(1)
		must(ben.db.Review(t.Context(), tabletrail.ReviewOptions{}))
		ben.wantAnswer("SELECT group_concat(column_name || ' ' || min(ours, theirs) || ' ' || max(ours, theirs)) FROM trail_conflicts", "n 10 710")
	}
}

func TestAdditionsThatAreCommittedAgainSetTheirCounts(t *testing.T) {
	ana, ben := newPair(t)
	ana.commit("UPDATE t SET n = n + 5 WHERE k = 'a'")
	ana.undo(1)
	ben.exec("UPDATE t SET n = n + 1")
	ben.sync()
	ana.wantHeld(1)
}

func TestACommitKeepsNoAdditionThatItsDiffLacks(t *testing.T) {
	ana, _ := newPair(t)
	ana.exec("INSERT INTO t VALUES ('" + phone + "', NULL, 0); UPDATE t SET n = n + 1")
	ana.exec("DELETE FROM t WHERE note IS NULL")
	ana.sync()
	if ana.hostHas(phone) {
		t.Error("the host has the key of a row that was never committed")
	}
}

func TestEditorAddsAndAConflictSaysWhetherItCanBeAddedUp(t *testing.T) {
	ctx := t.Context()
	ana, ben := newPair(t)
	const n = 2
	idOf := func(key string) tabletrail.RowID { return value.AppendKey(nil, value.Text(key)) }
	ben.exec("UPDATE t SET n = n + 100 WHERE k <> 'c'; UPDATE t SET n = 3 WHERE k = 'c'")
	ben.sync()
	check(ana.db.Edit(ctx, func(e *tabletrail.Editor) error {
		check(e.Add(ctx, "t", idOf("a"), n, 5))
		check(e.Add(ctx, "t", idOf("a"), n, -2))
		must(e.Update(ctx, "t", idOf("b"), map[int]tabletrail.Value{n: tabletrail.Value(value.Int(23))}))
		must(e.Update(ctx, "t", idOf("c"), map[int]tabletrail.Value{n: tabletrail.Value(value.Int(3))}))
		if e.Add(ctx, "t", idOf("a"), 1, 1) == nil || e.Add(ctx, "t", idOf("a"), n, math.MaxInt64) == nil {
			t.Error("it added to text, or past the largest number")
		}
		return nil
	}))
	ana.commit("")
	if _, err := ana.db.Pull(ctx, "", ""); err != nil && !errors.Is(err, tabletrail.ErrConflicts) {
		t.Fatal(err)
	}
	var got []string
	for c, err := range must(ana.db.State()).Conflicts(ctx) {
		check(err)
		got = append(got, fmt.Sprintf("%s %t %s %.10s", c.RowKey, c.CanAdd, c.Sum.Text(), c.WhyNotAdd))
	}
	if want := []string{`["b"] true 123 `, `["c"] false  both sides`}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	result := must(ana.db.Resolve(ctx, tabletrail.ResolveOptions{Take: "add"}))
	if result.Settled != 1 || result.Remaining != 1 || len(result.NotAdded) != 1 {
		t.Errorf("adding up gave %+v", result)
	}
	ana.wantRows("a first 113, b second 123, c third 3")
}
