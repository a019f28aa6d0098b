package land

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// HasCargo reports whether the laptop has anything from other hosts that a home, which it has fetched, lacks.
func HasCargo(client *remote.Client) (bool, error) {
	notes, err := client.Repo.Metadata()
	if err != nil {
		return false, err
	}
	cargo, errCargo := client.CargoFor(notes, client.Mirror.Refs, true)
	lost, err := client.LostAtHome(notes, client.Mirror.Refs)
	return len(cargo)+len(lost)+len(client.Mirror.Lost) > 0, cmp.Or(errCargo, err)
}

// Carry gives the home all of that, and returns once it has been decided. It sends none of the laptop's own work, and moves
// no branch. Of the options it heeds Who and Understudy.
func Carry(ctx context.Context, client *remote.Client, o Options) ([]Carried, error) {
	w, err := client.Repo.View()
	if err != nil {
		return nil, err
	}
	s := &syncer{client: client, began: time.Now(), branch: repo.MainBranch, notes: w.Metadata}
	s.options = Options{Who: o.Who, Understudy: o.Understudy, Second: noSecond{isKnown: true}}
	if s.tip, err = client.Repo.Graph.Load(client.Mirror.Refs[repo.MainBranch]); err != nil {
		return nil, err
	}
	ctx, endRequests := context.WithCancel(ctx)
	defer endRequests()
	if err = s.carryAll(ctx); err == nil {
		err = client.Unload(s.notes)
	}
	return s.report.Carried, client.Finish(s.undecided, err)
}

func (s *syncer) carryAll(ctx context.Context) error {
	host, err := s.client.CatchUpUntil(ctx, s.client.Current(), nil)
	if err == nil {
		err = s.findRole(ctx)
	}
	if err == nil {
		host, err = s.putBackRules(ctx, host)
	}
	if err == nil {
		host, err = s.carry(ctx, host)
	}
	if err == nil {
		_, err = s.putBack(ctx, host, false)
	}
	return err
}

// A bundle is cargo for main that goes as one entry, oldest first. The lander decides each tip as a sync of its own, so the
// laptop is saved by one swap, however many there are.
type bundle []remote.Load

// bundleOf returns some cargo as a bundle, or nil if it must go tip by tip: it is large, or has the answer to a clash, or work
// for another branch.
func (s *syncer) bundleOf(cargo []remote.Load, refs history.Refs) (bundle, error) {
	isForMain := !slices.ContainsFunc(cargo, func(l remote.Load) bool { return l.Branch != repo.MainBranch })
	if len(cargo) == 0 || !isForMain || !s.client.AtHome() || !s.options.Second.IsKnown() {
		return nil, nil
	}
	b := bundle(slices.Clone(cargo))
	slices.SortStableFunc(b, func(x, y remote.Load) int { return cmp.Compare(x.Tip.Height, y.Tip.Height) })
	onHost, err := s.client.OnHost(refs)
	if err != nil {
		return nil, err
	}
	commits, light, err := onHost.MissingUpTo(s.client.Options.LargeRows, append(b.tips(), s.tip)...)
	isDecision := func(c *history.Commit) bool { return !c.Resolutions.IsZero() || c.Holding() != nil }
	if !light || slices.ContainsFunc(commits, isDecision) || err != nil {
		return nil, err
	}
	return b, nil
}

func (b bundle) tips() (tips []*history.Commit) {
	for _, load := range b {
		tips = append(tips, load.Tip)
	}
	return tips
}

// carryBundle keeps a bundle for the entry of the laptop's own tip, or else sends it. It returns the host as it is afterwards.
func (s *syncer) carryBundle(ctx context.Context, host remote.Fetched, b bundle) (remote.Fetched, error) {
	isOwnFirst, errOrder := s.putStricterFirst(ctx, b, host.Refs)
	has, err := s.client.Reaches(history.Refs{s.branch: host.Refs[s.branch]}, s.tip.Hash)
	if err := cmp.Or(errOrder, err); err != nil {
		return host, err
	}
	followsOwn := isOwnFirst || slices.ContainsFunc(b, func(l remote.Load) bool {
		follows, _ := s.client.Repo.Graph.IsAncestor(s.tip, l.Tip) // the entry meets that error again
		return follows && l.Tip.Hash != s.tip.Hash
	})
	if !has && !followsOwn && s.branch == repo.MainBranch && len(s.client.Mirror.Lost) == 0 {
		s.bundle = slices.DeleteFunc(b, func(l remote.Load) bool { return l.Tip.Hash == s.tip.Hash })
		return host, nil
	}
	last := len(b) - 1
	err = s.sendWork(ctx, host, remote.Work{Branch: repo.MainBranch, Tip: b[last].Tip, Before: b[:last].tips()}, func(v format.Verdict) {
		s.noteBundle(b[:last], v)
		s.noteCarried(b[last], v)
	})
	if err != nil {
		return host, err
	}
	return s.client.CatchUpUntil(ctx, s.client.Current(), nil)
}

// noteBundle reports the tips that went before that of the undecided request, which has a verdict.
func (s *syncer) noteBundle(b bundle, v format.Verdict) {
	if v.Outcome == format.SetAside {
		return
	}
	for i, load := range b {
		verdict := format.Verdict{Outcome: format.Landed}
		for _, held := range s.undecided.HeldMeanwhile {
			if held.Request == v.Request.Part(i) {
				verdict = held
			}
		}
		s.noteCarried(load, verdict)
	}
}
