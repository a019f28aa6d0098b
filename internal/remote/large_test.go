package remote_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/query"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

// ask runs a script, and returns its rows with commas between values and slashes between rows.
func ask(l *sim.Rig, sql string) string {
	l.T.Helper()
	var all []string
	l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
		session := query.NewSession(r, query.Options{})
		defer session.Close()
		_, err := session.Run(ctx, sql, func(rows *query.Rows) error {
			for rows.Next() {
				var fields []string
				for _, v := range rows.Values() {
					fields = append(fields, string(v.AppendText(nil)))
				}
				all = append(all, strings.Join(fields, ","))
			}
			return rows.Err()
		})
		return err
	}))
	return strings.Join(all, " / ")
}

func commitSQL(l *sim.Rig, sql string) {
	l.T.Helper()
	ask(l, sql)
	l.Must(l.Edit(func(ctx context.Context, w *repo.Work) error { return w.Commit(ctx, sim.Who(), "Work") }))
}

// A recode is Ana's large sync, and Ben, who works while it is merged.
type recode struct {
	ana, ben *sim.Rig
	// caughtUp has the outcome of each round that tried to go on from the last.
	caughtUp []any
}

const traps = `CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT, tag TEXT UNIQUE);
	WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 6000) INSERT INTO traps SELECT i, 10, 'old', NULL FROM s`

func startRecode(t *testing.T, sql string) *recode {
	ben := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "a"})
	commitSQL(ben, sql)
	ben.Save(nil)
	return &recode{ana: ben.Clone(), ben: ben}
}

// newRecode has Ana add 3 to each count, rewrite each note, and do some more. Ben's note on trap 1 has landed since.
func newRecode(t *testing.T, more string) *recode {
	r := startRecode(t, traps)
	commitSQL(r.ana, "UPDATE traps SET n = n + 3, note = 'new';"+more)
	r.lands("UPDATE traps SET note = 'ben' WHERE id = 1")()
	return r
}

func (r *recode) lands(sql string) func() {
	return func() {
		commitSQL(r.ben, sql)
		r.hurry(r.ben)
	}
}

// hurry syncs a laptop that leaves large entries alone.
func (r *recode) hurry(l *sim.Rig) (report land.Report) {
	l.T.Helper()
	l.Must(l.Online(func(ctx context.Context, _ *repo.Repo, client *remote.Client) (err error) {
		report, err = land.Sync(ctx, client, land.Options{Who: sim.Who(), Hurried: true})
		return errors.Join(err, report.Behind)
	}))
	return report
}

// queue has Ana close her lid once she is saved.
func (r *recode) queue() {
	r.ben.Save(sim.Noise(1, 100, packRows, 100)) // or she would merge her work as she saves it
	r.ana.Must(r.ana.Via(slowly(r.ana.Host)).Online(func(ctx context.Context, _ *repo.Repo, client *remote.Client) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		client.Options.LargeRows = 1000
		_, err := land.Sync(ctx, client, land.Options{Who: sim.Who(), Saved: func(land.Report) { cancel() }})
		return err
	}))
	time.Sleep(time.Minute)
	wantQueued(r.ben.Copy(), 1)
}

// land has a third laptop merge the recode, and returns it. Its link hangs after each of the first rounds, while one thing happens.
func (r *recode) land(meanwhile ...func()) *sim.Rig {
	r.queue()
	tom := r.ben.Clone()
	var hangs atomic.Bool
	link := &sim.Tap{Bucket: tom.Host, Before: func(string, string) error {
		for time.Sleep(10 * time.Millisecond); hangs.Load(); {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	}}
	tom.Must(tom.Via(link).Online(func(ctx context.Context, _ *repo.Repo, client *remote.Client) error {
		client.Options.Trace = func(format string, args ...any) {
			if strings.HasPrefix(format, "catching up with what landed") {
				r.caughtUp = append(r.caughtUp, args[0])
			}
			if strings.HasPrefix(format, "decided ") && len(meanwhile) > 0 {
				hangs.Store(true)
				meanwhile[0]()
				meanwhile = meanwhile[1:]
				hangs.Store(false)
			}
		}
		report, err := land.Sync(ctx, client, land.Options{Who: sim.Who()})
		return errors.Join(err, report.Behind, report.LargeWaits)
	}))
	wantQueued(tom, 0)
	if damage := tom.Audit(false).Damage; len(damage) > 0 {
		tom.T.Error(damage)
	}
	return tom
}

// review merges every review branch, and takes a side in each conflict. It returns how many of both there were.
func review(l *sim.Rig, side string) (branches, conflicts int) {
	l.Must(l.Online(func(ctx context.Context, r *repo.Repo, client *remote.Client) error {
		session := query.NewSession(r, query.Options{})
		defer session.Close()
		heads, err := remote.ReviewHeads(r.Graph, client.Mirror.Refs, repo.MainBranch)
		branches = len(heads)
		for _, head := range heads {
			l.Must(r.Edit(ctx, func(w *repo.Work) error {
				outcome, err := w.MergeAll(ctx, []repo.Source{{Name: "review", Commit: head}}, sim.Who(), "Review")
				conflicts += outcome.Conflicts
				return err
			}))
			_, err := session.Resolve(ctx, query.Resolution{Take: side})
			l.Must(err)
			l.Must(r.Edit(ctx, func(w *repo.Work) error { return w.Commit(ctx, sim.Who(), "Review") }))
		}
		return err
	}))
	return branches, conflicts
}

// wantTraps checks the first five traps, and that all others have been recoded once.
func wantTraps(l *sim.Rig, want string) {
	l.T.Helper()
	got := ask(l, "SELECT id, n, note FROM traps WHERE id <= 5 OR n != 13 OR note != 'new'; SELECT count(*) FROM traps WHERE id > 5")
	if want += " / 5995"; got != want {
		l.T.Errorf("the traps are\n%.200s, and should be\n%s", got, want)
	}
}

func (r *recode) wantRounds(want string) {
	r.ben.T.Helper()
	if got := fmt.Sprint(r.caughtUp); got != want {
		r.ben.T.Errorf("the later rounds caught up with %s, and not %s", got, want)
	}
}

func TestLargeEntryCatchesUpWithClashesAndCounts(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		r := newRecode(t, "")
		r.lands("UPDATE traps SET n = n + 100 WHERE id <= 5")()
		tom := r.land(
			r.lands("UPDATE traps SET n = n + 20 WHERE id <= 3; UPDATE traps SET note = 'ben' WHERE id = 2"),
			r.lands("DELETE FROM traps WHERE id = 4; UPDATE traps SET n = 7 WHERE id = 5"),
			r.lands("UPDATE traps SET n = n + 600 WHERE id <= 3"),
			r.lands("UPDATE traps SET n = n + 400 WHERE id <= 3"),
		)
		r.wantRounds("[what has landed clashes with the work what has landed clashes with the work <nil> <nil>]")
		wantTraps(tom, "1,1130,ben / 2,1130,ben / 3,1133,new / 5,7,old")
		for side, want := range map[string]string{
			"ours":   "1,1133,ben / 2,1133,ben / 3,1133,new / 5,7,new",
			"theirs": "1,1133,new / 2,1133,new / 3,1133,new / 4,113,new / 5,13,new",
		} {
			curator := tom.Clone()
			if branches, conflicts := review(curator, side); branches != 1 || conflicts != 4 {
				t.Errorf("%d review branches have %d conflicts", branches, conflicts)
			}
			wantTraps(curator, want)
		}
	})
}

// Ana goes on from her recode before she hears that a later round has held one of its rows.
func TestWorkGoesOnFromARowThatALaterRoundHeld(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		r := newRecode(t, "")
		r.land(r.lands("UPDATE traps SET note = 'ben' WHERE id = 2"))
		commitSQL(r.ana, "UPDATE traps SET n = n + 40, note = 'newer' WHERE id IN (2, 3)")
		r.hurry(r.ana)
		wantTraps(r.ana, "1,10,ben / 2,10,ben / 3,53,newer / 4,13,new / 5,13,new")
		review(r.ana, "theirs")
		wantTraps(r.ana, "1,13,new / 2,53,newer / 3,53,newer / 4,13,new / 5,13,new")
	})
}

func TestLargeEntryIsSplitAfreshIfItsDeletionClashes(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		r := newRecode(t, "DELETE FROM traps WHERE id = 2")
		tom := r.land(r.lands("UPDATE traps SET note = 'ben' WHERE id = 2"))
		r.wantRounds("[what has landed clashes with the work]")
		wantTraps(tom, "1,10,ben / 2,10,ben / 3,13,new / 4,13,new / 5,13,new")
		if branches, conflicts := review(tom, "theirs"); branches != 1 || conflicts != 2 {
			t.Errorf("%d review branches have %d conflicts", branches, conflicts)
		}
		wantTraps(tom, "1,13,new / 3,13,new / 4,13,new / 5,13,new")
	})
}

func TestLargeEntryIsJudgedByARuleThatLandsMeanwhile(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		r := newRecode(t, "")
		tom := r.land(func() {
			r.ben.Must(r.ben.Edit(func(ctx context.Context, w *repo.Work) (err error) {
				if w.Data, err = rules.Set(ctx, w.Data, "hold", "backlog"); err != nil {
					return err
				}
				return w.Commit(ctx, sim.Who(), "Hold whole backlogs")
			}))
			r.hurry(r.ben)
		})
		r.wantRounds("[the rules or the members have changed]")
		if got := ask(tom, "SELECT count(*) FROM traps WHERE note = 'new'"); got != "0" {
			t.Errorf("%s rows have landed of a backlog that must wait whole", got)
		}
	})
}

func TestLargeEntryLeavesARowThatIsFrozenMeanwhile(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		r := newRecode(t, "")
		r.ben.Must(r.ben.Edit(func(ctx context.Context, w *repo.Work) error {
			w.Data = must.Get(rules.Set(ctx, w.Data, "curators", "ines@example.org"))
			w.Data = must.Get(rules.Set(ctx, w.Data, "most-rows", "10000"))
			w.Data = must.Get(rules.Set(ctx, w.Data, "frozen", "traps WHERE tag = 'done'"))
			return w.Commit(ctx, sim.Who(), "Freeze what is done")
		}))
		r.hurry(r.ben)
		tom := r.land(r.lands("UPDATE traps SET tag = 'done' WHERE id = 3"), r.lands("UPDATE traps SET tag = 'open' WHERE id = 4"))
		r.wantRounds("[rows that the work changes have been frozen <nil>]")
		wantTraps(tom, "1,10,ben / 2,13,new / 3,10,old / 4,13,new / 5,13,new")
	})
}

// A hold puts a row back as the base has it. So it would take away an addition that has landed by another way since.
func TestLargeEntryTakesBackNoneOfItsWorkThatLandsMeanwhile(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		r := startRecode(t, traps)
		commitSQL(r.ana, "UPDATE traps SET n = n + 50 WHERE id = 1")
		monday := r.ana.Copy()
		commitSQL(r.ana, "UPDATE traps SET n = n + 3, note = 'new'")
		r.lands("UPDATE traps SET note = 'ben' WHERE id = 1")()
		tom := r.land(func() { r.hurry(monday) })
		r.wantRounds("[the host has gained or lost some of the work]")
		wantTraps(tom, "1,60,ben / 2,13,new / 3,13,new / 4,13,new / 5,13,new")
	})
}

// The outline of a large backlog must not hide that a tag has passed from a row that waits to another.
func TestLargeSplitFollowsTies(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		r := startRecode(t, traps+"; UPDATE traps SET tag = 'red' WHERE id = 1")
		commitSQL(r.ana, "UPDATE traps SET n = n + 3, note = 'new', tag = NULL; UPDATE traps SET tag = 'red' WHERE id = 3")
		r.lands("UPDATE traps SET note = 'ben' WHERE id = 1")()
		wantTraps(r.land(), "1,10,ben / 2,13,new / 3,10,old / 4,13,new / 5,13,new")
	})
}

func TestSyncIsUpToDateWithoutAQueuedLargeEntry(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		r := newRecode(t, "")
		r.queue()
		commitSQL(r.ben, "UPDATE traps SET n = n + 1 WHERE id = 2")
		if report := r.hurry(r.ben); report.Outcome != land.Landed || !errors.Is(report.LargeWaits, land.ErrLargeWaits) {
			t.Errorf("%+v", report)
		}
		wantQueued(r.ben, 1)
		r.ben.Save(nil)
		wantTraps(r.ben, "1,10,ben / 2,14,new / 3,13,new / 4,13,new / 5,13,new")
	})
}
