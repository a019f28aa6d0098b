package fleet

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

const (
	// onStandby is the exit code of a sync whose work is only there.
	onStandby = 9
	// The home answers again this long after the window has closed, or a curator gives it up this long after it was destroyed.
	outageAfterWindow, curatorsDelay = 20 * time.Second, 20 * time.Second
	// A laptop whose work is only on the standby syncs again after this long.
	standbyPause = 10 * time.Second
)

func (sc Scenario) hasStandby() bool { return sc.Failure == HomeSilent || sc.Failure == HomeDestroyed }

// A standby is a second host. A survey names one endpoint for it, so all reach it through one link, which has a laptop's
// round trip and faults, the home's caps, and no limit on bandwidth.
type standby struct {
	*site
	wire *link.Link
}

// newStandby starts one, if the run has any. The caller must close it.
func (r *run) newStandby(ctx context.Context, home *site) (*standby, error) {
	if !r.hasStandby() {
		return nil, nil
	}
	if home.host == nil || r.Nodes > 1 {
		return nil, errors.New("a run can lose only a home of one node that it has started")
	}
	dir, err := os.MkdirTemp(r.scratch, "standby-")
	if err != nil {
		return nil, err
	}
	host, err := proc.StartHost(ctx, proc.HostSpec{Program: r.HostProgram, Dir: dir, Nodes: 1, Key: home.key})
	if err != nil {
		return nil, err
	}
	wire, err := link.Listen(host.Addrs, link.Settings{}, nil)
	if err != nil {
		host.Stop()
		return nil, err
	}
	s := &site{url: "s3://standby/survey", addrs: host.Addrs, key: home.key, host: host, hostDir: dir, failover: wire}
	err = s.connect(ctx)
	s.direct = wire.URL() // its files are still read past the link
	return &standby{s, wire}, err
}

// nameStandby has a curator name it, before any laptop is made.
func (c crew) nameStandby(ctx context.Context, seed string) error {
	if c.standby == nil {
		return nil
	}
	c.logf("naming the standby")
	curator := c.laptop(survey.MovingCurator)
	defer func() { _ = os.RemoveAll(curator.Dir) }() // it is made again once it can be caught up
	if err := c.clone(ctx, curator.Name, seed); err != nil {
		return err
	}
	return curator.Do(ctx, "remote", "standby", c.standby.url, "--endpoint", c.standby.direct)
}

// shapeStandby gives it the link of the race.
func (r *race) shapeStandby() {
	settings := r.Link
	settings.Seed = r.Seed
	settings.DownBits, settings.UpBits = 0, 0
	settings.Drops = link.Drops{}
	r.standby.wire.Reset(settings, link.NewLimits(r.Rates))
}

// loseHome freezes the home until after the window, or destroys it and has a curator make the standby the home.
func (r *race) loseHome(ctx context.Context) error {
	node := r.site.host.Nodes[0]
	if r.Failure == HomeSilent {
		r.logf("freezing the home")
		node.Pause()
		async.Pause(ctx, r.Window/2+outageAfterWindow)
		r.logf("the home answers again")
		node.Resume()
		return nil
	}
	r.logf("destroying the home")
	node.Kill()
	async.Pause(ctx, curatorsDelay)
	err := r.laptop(survey.MovingCurator).Do(ctx, "remote", "home", "standby", "--force")
	r.logf("the standby is the home")
	r.movedAt.Store(int64(time.Since(r.epoch)))
	return err
}

// readCopies takes note of a line that says where a sync's work is.
func (m *member) readCopies(line string) {
	if strings.HasPrefix(line, "on the standby only") {
		m.sample.OnStandby = true
		m.heardSaved()
		if m.closesLid {
			m.kill()
		}
	}
	if strings.HasPrefix(line, "saved") && strings.Contains(line, "with two copies") {
		m.sample.OnStandby = true
	}
}

// doubt makes a call one that may have saved its work, and has read nothing. That is all that package judge, which
// knows one host, can be told of a call that went to the standby or to a home that is gone.
func doubt(c *judge.Call) {
	*c = judge.Call{Laptop: c.Laptop, Verb: c.Verb, Args: c.Args, Branch: c.Branch, Sent: c.Sent, Retry: c.Retry, Start: c.Start, End: c.End, Exit: judge.Unknown}
}

// settleLostHome says which laptops' work a destroyed home may have taken with it, and doubts their calls to it.
func (r *race) settleLostHome() {
	for _, m := range r.members {
		isSafe := m.sample.OnStandby
		for _, c := range m.calls {
			if r.Failure == HomeDestroyed && c.Start < time.Duration(r.movedAt.Load()) || c.Exit == onStandby {
				doubt(c)
			}
			isSafe = isSafe || c.Saved > 0
		}
		if last := len(m.calls) - 1; last >= 0 && m.calls[last].Seen == nil {
			m.views = nil
		}
		m.sample.MayBeLost = !isSafe && r.Failure == HomeDestroyed
	}
}
