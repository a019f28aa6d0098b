package fleet

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tabletrail/internal/lab/clerk"
	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// queue plays the run of that name. The lab itself puts every backlog in the queue, so that no laptop merges any, and
// then times the one sync that merges them all.
func (r *run) queue(ctx context.Context, s *site, seed cache) (Result, error) {
	plan, err := r.plan()
	if err != nil {
		return Result{}, err
	}
	plan = plan[r.Shape.Earlier:]
	backlogs, err := r.queuedBacklogs(ctx, s, seed, plan)
	if err != nil {
		return Result{}, err
	}
	c := newCrew(r, s, whole, filepath.Join(r.scratch, "laptops"))
	if err := c.addEarlier(ctx, seed.clone()); err != nil {
		return Result{}, err
	}
	other, lander := c.laptop("clerk"), c.laptop("founder")
	if err := other.Clone(ctx, s.url, seed.clone()); err != nil {
		return Result{}, err
	}
	if err := lander.Clone(ctx, s.url, other.Dir); err != nil {
		return Result{}, err
	}
	if err := s.clerkAt(other).Enqueue(ctx, s.files, backlogs); err != nil {
		return Result{}, err
	}
	r.logf("merging %d backlogs", len(backlogs))
	lander.Cores = r.Cores
	lander.TakeUsage()
	_, stopWatching := watchMachine(ctx, r.Work, 0)
	sample, err := measure(ctx, s, lander, r.Link, func() error { return lander.Do(ctx, "sync") })
	report := r.reportOfQueued(plan, backlogs)
	report.Machine = stopWatching()
	if err != nil {
		return Result{}, err
	}
	result, err := r.judge(ctx, s, []Report{report}, 0)
	sample.Group = "lander"
	result.Samples = []Sample{sample}
	if result.LandedSilently+result.RowsHeld < len(backlogs) && !r.HoldBacklog {
		result.Wrong = append(result.Wrong, fmt.Sprintf("only %d backlogs landed whole, and %d rows are held", result.LandedSilently, result.RowsHeld))
	}
	return result, err
}

// reportOfQueued tells the judge that each backlog was called saved. None has a wait that never ended, so the judge
// merges nothing itself.
func (r *run) reportOfQueued(plan []*survey.Backlog, backlogs []clerk.Backlog) Report {
	report := Report{Scenario: r.Scenario, Part: whole, Build: r.build}
	for i, b := range plan {
		call := &judge.Call{Laptop: b.Name, Verb: "sync", Args: []string{"sync"}, Branch: judge.Main, Sent: backlogs[i].Tip, Exit: judge.Killed}
		call.Saved = time.Millisecond
		call.End = call.Saved
		report.Record.Calls = append(report.Record.Calls, call)
		report.Samples = append(report.Samples, Sample{Laptop: b.Name, Outcome: Closed})
	}
	return report
}

// queuedBacklogs takes them from the cache, or else has a laptop of the first day commit each.
func (r *run) queuedBacklogs(ctx context.Context, s *site, seed cache, plan []*survey.Backlog) (backlogs []clerk.Backlog, err error) {
	dir := filepath.Join(string(seed), fmt.Sprintf("queue-%.4x", sha256.Sum256(fmt.Append(nil, r.Shape, r.Seed))))
	err = r.cached(dir, func(draft string) error {
		r.logf("committing %d backlogs", len(plan))
		return forEach(ctx, plan, func(ctx context.Context, b *survey.Backlog) error { return r.saveBacklog(ctx, s, seed, b, draft) })
	})
	backlogs = make([]clerk.Backlog, len(plan))
	for i := 0; i < len(plan) && err == nil; i++ {
		var data []byte
		if data, err = os.ReadFile(filepath.Join(dir, plan[i].Name)); err == nil {
			err = json.Unmarshal(data, &backlogs[i])
		}
	}
	return backlogs, err
}

func (s *site) clerkAt(laptop *proc.Laptop) clerk.Laptop {
	return clerk.Laptop{Dir: laptop.Dir, URL: s.url, Endpoint: s.direct}
}

// saveBacklog has a new laptop commit a backlog, and writes its pack to a file in dir.
func (r *run) saveBacklog(ctx context.Context, s *site, seed cache, b *survey.Backlog, dir string) error {
	laptop := r.laptop(s, filepath.Join(r.scratch, "laptops"), b.Name)
	defer func() { _ = os.RemoveAll(laptop.Dir) }() // or else with the rest of the folder
	if err := laptop.Clone(ctx, s.url, seed.clone()); err != nil {
		return err
	}
	if err := commitBacklog(ctx, laptop, b); err != nil {
		return err
	}
	packed, err := s.clerkAt(laptop).Pack(ctx)
	if err != nil {
		return err
	}
	data, err := json.Marshal(packed)
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(dir, b.Name), data)
}
