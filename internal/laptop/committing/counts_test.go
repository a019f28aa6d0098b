package committing_test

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

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/apitest"
)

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
		apitest.WantAnswers(t, db, map[string]string{"SELECT n FROM t": fmt.Sprint(want)})
	}
}

func TestAdditionsOnManyLaptopsAllCount(t *testing.T) {
	ctx := t.Context()
	team := apitest.NewTeam(t, 5, "CREATE TABLE t (k INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)")
	must.Get(team[0].Exec(ctx, "UPDATE t SET n = n + ?", 5))
	syncAtOnce(t, team, 15)
	count := must.Get(team[0].Status(ctx)).Head.String()
	for _, db := range team {
		must.Get(db.Exec(ctx, "INSERT INTO t VALUES (1, ?) ON CONFLICT DO UPDATE SET n = n + excluded.n", 100))
	}
	syncAtOnce(t, team, 515)

	must.Get(team[1].Revert(ctx, count, 0))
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
		team := apitest.NewTeam(t, 2, "CREATE TABLE t (site TEXT, sp TEXT, n INTEGER, PRIMARY KEY (site, sp)); INSERT INTO t VALUES ('mill', 'ibis', 7)")
		path := filepath.Join(t.TempDir(), "t.csv")
		var report tabletrail.SyncReport
		for i, rows := range []string{c.first, c.second} {
			must.Do(os.WriteFile(path, []byte("site,sp,n\nmill,ibis,7\n"+strings.ReplaceAll(rows, " ", "\n")), 0o600))
			must.Get(team[i].Import(t.Context(), "t", path, tabletrail.ImportOptions{Mode: tabletrail.Update, Base: "HEAD"}))
			report, _ = team[i].Sync(t.Context(), tabletrail.SyncOptions{Message: "Work"})
		}
		if (report.HeldRows > 0) != c.clashes {
			t.Errorf("%q against %q: %+v", c.first, c.second, report)
		}
	}
}

func TestAdditionsInACopiedFolderCountOnce(t *testing.T) {
	for _, copyFirst := range []bool{false, true} {
		ana, ben := apitest.NewPair(t)
		ana.Exec("UPDATE t SET n = n + 5 WHERE k = 'a'")
		first, second := ana, apitest.Person{T: t, DB: apitest.CopyOf(t, ana.DB)}
		second.Exec("UPDATE t SET n = n + 1 WHERE k = 'b'")
		if copyFirst {
			first, second = second, first
		}
		ben.Exec("UPDATE t SET n = n + 100 WHERE k = 'b'")
		ben.Sync()
		first.Sync()
		second.WantHeld(1)
		second.WantRows("a first 15, b second 121, c third 30")

		must.Get(ben.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
		added := must.Get(ben.DB.Resolve(t.Context(), tabletrail.ResolveOptions{Take: "add"}))
		if added.Settled != 0 || len(added.NotAdded) != 1 || !strings.Contains(added.NotAdded[0].Reason, "copied") {
			t.Errorf("adding up gave %+v", added)
		}
	}
}

func TestASlipThatACopiedFolderTakesOffAgainClashes(t *testing.T) {
	for _, copyFirst := range []bool{false, true} {
		ana, ben := apitest.NewPair(t)
		ana.Exec("UPDATE t SET n = n + 700 WHERE k = 'a'")
		first, second := ana, apitest.Person{T: t, DB: apitest.CopyOf(t, ana.DB)}
		second.Commit("UPDATE t SET note = 'seen' WHERE k = 'b'")
		second.Commit("UPDATE t SET n = n - 700 WHERE k = 'a'")
		if copyFirst {
			first, second = second, first
		}
		first.Sync()
		second.WantHeld(1)
		must.Get(ben.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
		ben.WantAnswer("SELECT group_concat(column_name || ' ' || min(ours, theirs) || ' ' || max(ours, theirs)) FROM trail_conflicts", "n 10 710")
	}
}

func TestAdditionsThatAreCommittedAgainSetTheirCounts(t *testing.T) {
	ana, ben := apitest.NewPair(t)
	ana.Commit("UPDATE t SET n = n + 5 WHERE k = 'a'")
	ana.Undo(1)
	ben.Exec("UPDATE t SET n = n + 1")
	ben.Sync()
	ana.WantHeld(1)
}

func TestACommitKeepsNoAdditionThatItsDiffLacks(t *testing.T) {
	ana, _ := apitest.NewPair(t)
	ana.Exec("INSERT INTO t VALUES ('" + apitest.Phone + "', NULL, 0); UPDATE t SET n = n + 1")
	ana.Exec("DELETE FROM t WHERE note IS NULL")
	ana.Sync()
	if ana.HostHas(apitest.Phone) {
		t.Error("the host has the key of a row that was never committed")
	}
}

func TestEditorAddsAndAConflictSaysWhetherItCanBeAddedUp(t *testing.T) {
	ctx := t.Context()
	ana, ben := apitest.NewPair(t)
	const n = 2
	idOf := func(key string) tabletrail.RowID { return value.AppendKey(nil, value.Text(key)) }
	ben.Exec("UPDATE t SET n = n + 100 WHERE k <> 'c'; UPDATE t SET n = 3 WHERE k = 'c'")
	ben.Sync()
	must.Do(ana.DB.Edit(ctx, func(e *tabletrail.Editor) error {
		must.Do(e.Add(ctx, "t", idOf("a"), n, 5))
		must.Do(e.Add(ctx, "t", idOf("a"), n, -2))
		must.Get(e.Update(ctx, "t", idOf("b"), map[int]tabletrail.Value{n: tabletrail.Value(value.Int(23))}))
		must.Get(e.Update(ctx, "t", idOf("c"), map[int]tabletrail.Value{n: tabletrail.Value(value.Int(3))}))
		if e.Add(ctx, "t", idOf("a"), 1, 1) == nil || e.Add(ctx, "t", idOf("a"), n, math.MaxInt64) == nil {
			t.Error("it added to text, or past the largest number")
		}
		return nil
	}))
	ana.Commit("")
	if _, err := ana.DB.Pull(ctx, "", ""); err != nil && !errors.Is(err, tabletrail.ErrConflicts) {
		t.Fatal(err)
	}
	var got []string
	for c, err := range must.Get(ana.DB.State()).Conflicts(ctx) {
		must.Do(err)
		got = append(got, fmt.Sprintf("%s %t %s %.10s", c.RowKey, c.CanAdd, c.Sum.Text(), c.WhyNotAdd))
	}
	if want := []string{`["b"] true 123 `, `["c"] false  both sides`}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	result := must.Get(ana.DB.Resolve(ctx, tabletrail.ResolveOptions{Take: "add"}))
	if result.Settled != 1 || result.Remaining != 1 || len(result.NotAdded) != 1 {
		t.Errorf("adding up gave %+v", result)
	}
	ana.WantRows("a first 113, b second 123, c third 3")
}
