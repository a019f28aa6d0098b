package tabletrail_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail"
	"tabletrail/internal/lab/apitest"
)

func TestValuesComeBackInTheirGoTypes(t *testing.T) {
	db := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY, r REAL, s TEXT, b BLOB, ok BOOLEAN, d DATE, at TIMESTAMP, n DECIMAL(5,2))")
	at := time.Date(2026, 3, 4, 5, 6, 7, 8000, time.FixedZone("", 3600))
	insert := must(db.SQL().Prepare("INSERT INTO t (r, s, b, ok, d, at) VALUES (?, ?, ?, ?, :day, :at)"))
	defer insert.Close()
	done := must(insert.Exec(1.5, "a\x00b", []byte{0, 1}, true, sql.Named("day", "2026-03-04"), sql.Named("at", at)))
	want := []any{must(done.LastInsertId()), 1.5, "a\x00b", []byte{0, 1}, true, time.Date(2026, 3, 4, 0, 0, 0, 0, time.UTC), at.UTC(), nil}
	rows := must(db.Query(t.Context(), "SELECT * FROM t"))
	defer rows.Close()
	got := make([]any, len(want))
	into := make([]any, len(want))
	types := ""
	for i, c := range must(rows.ColumnTypes()) {
		into[i] = &got[i]
		types = types + c.DatabaseTypeName() + " "
	}
	rows.Next()
	check(rows.Scan(into...))
	if !reflect.DeepEqual(got, want) || must(done.RowsAffected()) != 1 || types != "INTEGER REAL TEXT BLOB BOOLEAN DATE TIMESTAMP DECIMAL " {
		t.Errorf("got %v as %s, want %v", got, types, want)
	}
}

func TestNoFailedTransactionKeepsTheLock(t *testing.T) {
	db := apitest.NewDB(t, "CREATE TABLE p (k INTEGER PRIMARY KEY); CREATE TABLE c (k INTEGER PRIMARY KEY REFERENCES p DEFERRABLE INITIALLY DEFERRED)")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	tx := must(db.SQL().BeginTx(ctx, nil))
	must(tx.Exec("INSERT INTO c VALUES (1)"))
	if err := tx.Commit(); err == nil {
		t.Error("an orphan was saved")
	}
	if _, err := db.SQL().ExecContext(ctx, "BEGIN; INSERT INTO p VALUES (1)"); err == nil {
		t.Error("the pool reported a write that was never saved")
	}
	abandoned, abandon := context.WithCancel(ctx)
	must(must(db.SQL().BeginTx(abandoned, nil)).Exec("INSERT INTO p VALUES (2)"))
	abandon()
	if _, err := db.Commit(ctx, "Nothing"); !errors.Is(err, tabletrail.ErrNothingToCommit) {
		t.Errorf("commit gave %v, want nothing to commit", err)
	}
}

func TestACallThatLeavesItsTransactionOpenIsRefused(t *testing.T) {
	db := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY)")
	if _, err := db.Exec(t.Context(), "BEGIN; INSERT INTO t VALUES (1)"); err == nil {
		t.Error("Exec reported a write that was never saved")
	}
	if rows, err := db.Query(t.Context(), "BEGIN; INSERT INTO t VALUES (2) RETURNING k"); err == nil {
		t.Error("Query reported a write that was never saved", errors.Join(rows.Err(), rows.Close()))
	}
	must(db.Exec(t.Context(), "BEGIN; INSERT INTO t VALUES (3); COMMIT"))
	var keys string
	if err := db.SQL().QueryRowContext(t.Context(), "SELECT group_concat(k) FROM t").Scan(&keys); err != nil || keys != "3" {
		t.Errorf("the table has %q (%v), want only 3", keys, err)
	}
}

func TestWriteInsideOwnTransactionFailsAndLosesNothing(t *testing.T) {
	t.Parallel()
	db := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY)")
	second := must(tabletrail.Open(db.Dir()))
	defer second.Close()
	tx := must(db.SQL().BeginTx(t.Context(), nil))
	must(tx.Exec("INSERT INTO t VALUES (1)"))
	for _, writer := range []*tabletrail.DB{db, second} {
		if _, err := writer.Commit(t.Context(), "Too soon"); !errors.Is(err, tabletrail.ErrBusy) {
			t.Errorf("commit gave %v, want ErrBusy", err)
		}
	}
	check(tx.Commit())
	if added := must(db.Commit(t.Context(), "Now")).Rows.Added; added != 1 {
		t.Errorf("%d rows were committed, want 1", added)
	}
}

func TestAPanicInASessionsCallbackSavesNothing(t *testing.T) {
	db := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY)")
	session := db.Session(tabletrail.SessionOptions{})
	defer session.Close()
	run := func(script string) (panicked any) {
		defer func() { panicked = recover() }()
		must(session.Run(t.Context(), script, func(*tabletrail.Rows) error { panic("in the callback") }))
		return nil
	}
	for _, script := range []string{"INSERT INTO t VALUES (1) RETURNING k", "BEGIN; INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (3); SELECT 1", "COMMIT"} {
		if panicked := run(script); panicked != nil && panicked != "in the callback" {
			t.Fatal(script, panicked)
		}
	}
	if keys := apitest.One(db.SQL(), "SELECT group_concat(k) FROM t"); keys != "2" {
		t.Errorf("the table has %v, want only 2", keys)
	}
}

func TestAWriteFromASessionsCallbackFails(t *testing.T) {
	for _, script := range []string{"INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (1); SELECT 1"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			db := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY)")
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			write := func() error {
				_, err := db.Exec(ctx, "INSERT INTO t VALUES (2)")
				return err
			}
			session := db.Session(tabletrail.SessionOptions{Confirm: func(_, _ *tabletrail.State) error { return write() }})
			defer session.Close()
			_, err := session.Run(ctx, script, func(rows *tabletrail.Rows) error {
				rows.Next()
				return write()
			})
			if !errors.Is(err, tabletrail.ErrBusy) {
				t.Errorf("got %v, want ErrBusy", err)
			}
		})
	}
}

func TestStatementPastTheLimitIsRefused(t *testing.T) {
	t.Parallel()
	db := apitest.NewDB(t, "CREATE TABLE t (k INTEGER)")
	_, err := db.Exec(t.Context(), "INSERT INTO t VALUES (1);\nINSERT INTO t VALUES (1)"+strings.Repeat(",(1)", 4_200_000))
	if err == nil || !strings.Contains(err.Error(), "line 2: the statement has more than") || apitest.One(db.SQL(), "SELECT count(*) FROM t") != int64(0) {
		t.Errorf("got %v", err)
	}
}

func TestDataSources(t *testing.T) {
	db := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY)")
	must(db.Exec(t.Context(), "INSERT INTO t VALUES (1)"))
	old := must(sql.Open("tabletrail", db.Dir()+"?at=HEAD"))
	defer old.Close()
	if _, err := old.Exec("INSERT INTO t VALUES (2)"); err == nil || apitest.One(old, "SELECT count(*) FROM t") != int64(0) {
		t.Errorf("a commit was written to, or shows uncommitted rows (%v)", err)
	}
	direct := must(old.Driver().Open(db.Dir()))
	check(direct.Close())
	if _, err := sql.Open("tabletrail", filepath.Join(db.Dir(), "nowhere")); !errors.Is(err, tabletrail.ErrNotFound) {
		t.Errorf("a missing folder gave %v", err)
	}
	if _, err := db.At("nowhere").Exec("SELECT 1"); !errors.Is(err, tabletrail.ErrUnknownRevision) {
		t.Errorf("a missing revision gave %v", err)
	}
}

// Writers move units between two rows, and commit, while readers and history queries check that none is ever lost.
func TestManyGoroutinesShareOneDB(t *testing.T) {
	const writers, moves = 6, 15
	db := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 1000), (2, 0)")
	group, ctx := errgroup.WithContext(t.Context())
	for range writers {
		group.Go(func() error {
			for range moves {
				tx := must(db.SQL().BeginTx(ctx, nil))
				must(tx.Exec("UPDATE t SET n = n - 1 WHERE k = 1"))
				must(tx.Exec("UPDATE t SET n = n + 1 WHERE k = 2"))
				check(tx.Commit())
				if _, err := db.Commit(ctx, "Move one"); err != nil && !errors.Is(err, tabletrail.ErrNothingToCommit) {
					return err
				}
			}
			return nil
		})
		group.Go(func() error {
			for range moves {
				must(db.Status(ctx))
				now := apitest.One(db.SQL(), "SELECT sum(n) FROM t")
				torn := apitest.One(db.At("HEAD"), "SELECT count(*) FROM (SELECT 1 FROM trail_history_t GROUP BY commit_hash HAVING sum(n) <> 1000)")
				if now != int64(1000) || torn != int64(0) {
					return fmt.Errorf("the rows add up to %v, and %v commits are torn", now, torn)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if got := apitest.One(db.At("HEAD"), "SELECT n FROM t WHERE k = 2"); got != int64(writers*moves) {
		t.Errorf("%v moves were committed, want %d", got, writers*moves)
	}
}

func TestAClashIsSavedReviewedAndTold(t *testing.T) {
	ctx := t.Context()
	host := filepath.Join(t.TempDir(), "host")
	ana := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 1)")
	check(ana.AddRemote(ctx, "origin", host, ""))
	must(ana.Push(ctx, "", ""))
	ben := must(tabletrail.Clone(ctx, host, t.TempDir(), tabletrail.CloneOptions{}))
	defer ben.Close()
	ana.Author = "Ana"
	ben.Author = "Ben"
	must(ana.Exec(ctx, "UPDATE t SET n = 2"))
	must(ben.Exec(ctx, "UPDATE t SET n = 3"))
	if _, err := ana.Sync(ctx, tabletrail.SyncOptions{}); !errors.Is(err, tabletrail.ErrUncommitted) {
		t.Fatalf("a sync with uncommitted changes gave %v", err)
	}
	must(ana.Sync(ctx, tabletrail.SyncOptions{Message: "Two"}))
	must(ben.Commit(ctx, "Three"))
	if _, err := ben.Push(ctx, "", ""); !errors.Is(err, tabletrail.ErrNotFastForward) {
		t.Fatalf("a stale push gave %v", err)
	}
	var saved []tabletrail.SyncOutcome
	report := must(ben.Sync(ctx, tabletrail.SyncOptions{Saved: func(r tabletrail.SyncReport) { saved = append(saved, r.Outcome) }}))
	if len(saved) != 1 || saved[0] != tabletrail.InReview || report.Conflicts != 1 || must(ben.Status(ctx)).Unsaved != 0 {
		t.Fatalf("saved as %v, with report %+v", saved, report)
	}
	result := must(ana.Review(ctx, tabletrail.ReviewOptions{}))
	waiting := must(ana.Waiting(tabletrail.ReviewOptions{}))
	if _, err := ana.Commit(ctx, "Early"); !errors.Is(err, tabletrail.ErrConflicts) || result.Conflicts != 1 || len(waiting) != 1 || waiting[0].Author != "Ben" {
		t.Fatalf("the review is %+v of %+v, and commit gave %v", result, waiting, err)
	}
	must(ana.Exec(ctx, "UPDATE trail_conflicts SET value = 4"))
	must(ana.Sync(ctx, tabletrail.SyncOptions{Message: "Four"}))
	report = must(ben.Sync(ctx, tabletrail.SyncOptions{}))
	if report.Decided != 1 || !strings.Contains(report.Notes[0], "Ana chose 4; yours was 3") || apitest.One(ben.SQL(), "SELECT n FROM t") != int64(4) {
		t.Errorf("after the review: %+v", report)
	}
}
