// Package fleet times a build of tabletrail under a fleet of laptops, and checks
// every answer that they get.
//
// The host and each laptop are real processes, driven through the command line
// alone, so one tool times old and new builds. Each laptop reaches the host over
// a shaped link of its own. A run has three phases: prepare makes the laptops,
// race lets them sync and records what they were told, and judge holds that and
// a fresh clone against the promises and the survey's model. [Run] does all three; [Prepare], [Race] and [Judge] do one each, for a
// run that is spread over several machines.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// A Setup says with what, and where on this machine, a scenario is run.
type Setup struct {
	Program     string // the build under test
	HostProgram string // the build that serves the bucket; empty means Program
	Nodes       int    // of the bucket that the run starts

	// With Endpoints (host:port of each node) the run starts no bucket. It uses
	// that one with Key, and writes only under URL.
	Endpoints []string
	URL       string
	Key       proc.Key

	Work    string // holds generated data, caches and the laptops
	Cache   string // names the cache of first-day's results; empty means the program's hash
	Writers int    // laptops that make the earlier syncs together
	MinFree int64  // the run is cut short when fewer bytes of disk than this are free
	Trace   string // if set, a folder for each laptop's commands and stderr
	Verify  bool   // the judge also runs `verify` and `verify --remote`
	// Share is this machine's share of judging a national programme: the first has the whole's rows, and the others each
	// some regions. Zero is all.
	Share Part

	// Timeline adds each request and tick to the trace, to show where the time goes (journal/where-the-time-goes.md).
	// It reads every thread's state fifty times a second, so turn it on only where cores are to spare.
	Timeline bool

	Log io.Writer // gets a line now and then about the run's progress
}

// A run is one scenario under way on this machine.
type run struct {
	// admitted are the members if names are proved, and keyed is held while a laptop is given its key.
	admitted []person
	keyed    sync.Mutex
	Setup
	Scenario
	survey  *survey.Survey
	build   string // the program's hash
	scratch string // removed at the end
}

// Run plays a scenario on this machine. An error means that it couldn't be
// played to the end; wrong answers are in the result.
func Run(ctx context.Context, setup Setup, sc Scenario) (result Result, err error) {
	err = within(ctx, setup, sc, func(ctx context.Context, r *run) (err error) {
		if sc.Run == FirstDay {
			result, err = r.firstDay(ctx, sc.Link)
		} else {
			result, err = r.storm(ctx)
		}
		return err
	})
	return result, err
}

// within gives f a run with a scratch folder, and a context that ends if the machine is about to fill up.
func within(ctx context.Context, setup Setup, sc Scenario, f func(context.Context, *run) error) (err error) {
	r := &run{Setup: setup, Scenario: sc}
	if r.survey, err = sc.newSurvey(); err != nil {
		return err
	}
	if sc.NamesProved {
		if r.admitted, err = r.staff(); err != nil {
			return err
		}
	}
	if r.Work, err = filepath.Abs(r.Work); err != nil {
		return err
	}
	if err = os.MkdirAll(r.Work, 0o777); err != nil {
		return err
	}
	if r.scratch, err = os.MkdirTemp(r.Work, "run-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.scratch)) }()
	if err = r.pinPrograms(); err != nil {
		return err
	}
	// The race stops at MinFree, which leaves room to judge it.
	ctx, stop := watchMachine(ctx, r.Work, r.MinFree/2)
	defer stop()
	return f(ctx, r)
}

// storm plays any run in which laptops sync.
func (r *run) storm(ctx context.Context) (Result, error) {
	seed, err := r.firstDayCache(ctx)
	if err != nil {
		return Result{}, err
	}
	s, err := r.newSite(ctx)
	if err != nil {
		return Result{}, err
	}
	defer s.close(ctx)
	if err := s.upload(ctx, seed.bucket()); err != nil {
		return Result{}, err
	}
	if r.Run == Queue {
		return r.queue(ctx, s, seed)
	}
	c := newCrew(r, s, whole, filepath.Join(r.scratch, "laptops"))
	defer c.wires.close()
	if c.standby, err = r.newStandby(ctx, s); err != nil {
		return Result{}, err
	} else if c.standby != nil {
		defer c.standby.close(ctx)
	}
	if err := c.getReady(ctx, seed.clone(), alone{}); err != nil {
		return Result{}, err
	}
	report, err := c.race(ctx, time.Time{}, alone{})
	if err != nil {
		return Result{}, err
	}
	if r.Failure == HomeDestroyed {
		return r.judge(ctx, c.standby.site, []Report{report}, 0)
	}
	return r.judge(ctx, s, []Report{report}, 0)
}

func (r *run) plan() ([]*survey.Backlog, error) { return r.survey.Plan(r.Shape, r.Seed) }

func (r *run) logf(format string, args ...any) {
	_, _ = fmt.Fprintf(r.Log, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

// forEach calls f for all items, a few at a time, and stops at the first error.
func forEach[T any](ctx context.Context, items []T, f func(context.Context, T) error) error {
	g, inner := errgroup.WithContext(ctx)
	g.SetLimit(min(16, 1+runtime.GOMAXPROCS(0)))
	for _, item := range items {
		if inner.Err() == nil {
			g.Go(func() error { return f(inner, item) })
		}
	}
	err := g.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
