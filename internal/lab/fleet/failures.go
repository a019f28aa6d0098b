package fleet

import (
	"context"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/lab/survey"
)

// A Failure befalls a national storm in the middle of its window.
type Failure string

// The failures.
const (
	// ExchangeKilled kills the office machine for good, and starts the exchange on a spare that was caught up before the storm.
	ExchangeKilled Failure = "exchange-killed"
	// TwoExchanges starts that second exchange beside the first.
	TwoExchanges Failure = "two-exchanges"
	// LandersKilled kills, in each region, the laptop that makes the next swap. It stays off once its own work is saved.
	LandersKilled Failure = "landers-killed"
	// Reshaped has a curator add a column, move a fiftieth of the sites and split the largest region.
	Reshaped Failure = "reshaped"
	// CrowdJoins has a tenth as many people join as laptops sync, all through the window.
	CrowdJoins Failure = "crowd-joins"
	// HomeSilent has the home stop answering until after the window. The survey has a standby.
	HomeSilent Failure = "home-silent"
	// HomeDestroyed destroys the home, and a curator then makes the standby the home.
	HomeDestroyed Failure = "home-destroyed"
)

// Failures returns them all.
func Failures() []Failure {
	return []Failure{ExchangeKilled, TwoExchanges, LandersKilled, Reshaped, CrowdJoins, HomeSilent, HomeDestroyed}
}

// prepareFailure makes part 1's laptops that a failure needs. seed is a copy of the whole that is caught up.
func (c crew) prepareFailure(ctx context.Context, seed string) error {
	if c.Failure == HomeDestroyed {
		return c.clone(ctx, survey.MovingCurator, seed)
	}
	if c.Failure != Reshaped {
		return nil
	}
	plan, err := area{Survey: c.survey, isCurator: true}.plan(c.Scenario)
	if err != nil {
		return err
	}
	if err := c.clone(ctx, survey.MovingCurator, seed); err != nil {
		return err
	}
	curator := c.laptop(survey.MovingCurator)
	if err := curator.Commit(ctx, survey.SchemaChange().SQL, "Add a column"); err != nil {
		return err
	}
	return commitBacklog(ctx, curator, plan[0])
}

// strike brings about the run's failure, in the middle of the window that has just opened. It returns once ctx has
// ended, if it has started anything.
func (r *race) strike(ctx context.Context, opened time.Time) error {
	if !r.isNational() {
		return nil
	}
	if len(r.offices) > 0 {
		r.offices[0].note(&r.offices[0].atOpening)
	}
	if !async.Pause(ctx, time.Until(opened.Add(r.Window/2))) {
		return nil
	}
	switch {
	case r.hasStandby():
		return r.loseHome(ctx)
	case r.Failure == LandersKilled:
		r.landers.doom()
	case len(r.offices) > 1:
		if r.Failure == ExchangeKilled {
			r.offices[0].kill()
		}
		r.offices[1].note(&r.offices[1].atOpening)
		r.keepOffice(ctx, r.offices[1])
	}
	return nil
}

// doomedLanders kills the next laptop that makes a swap in each region, once doom is called.
type doomedLanders struct {
	mu     sync.Mutex
	struck map[string]bool // by region; nil until then
}

func (d *doomedLanders) doom() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.struck = map[string]bool{}
}

// strike is told of a laptop's swap before that laptop is.
func (d *doomedLanders) strike(m *member) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if region := m.sample.Region; d.struck != nil && region != "" && !d.struck[region] {
		d.struck[region] = true
		m.isLost.Store(true)
		m.kill()
	}
}
