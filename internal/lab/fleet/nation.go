package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tabletrail/internal/bucket"
	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
	"tabletrail/internal/remote/format"
)

const (
	// staffForLaptop is how many members a region has for each whose laptop is in the storm.
	staffForLaptop = 3
	// A region's earlier syncs are played by a writer for every syncsForWriter of them, up to mostRegionWriters.
	syncsForWriter, mostRegionWriters = 100, 6
)

// nationalStaff returns the members of a national programme.
func (r *run) nationalStaff() []person {
	staff := []person{{name: officeMachine}, {name: spareMachine}, {name: survey.MovingCurator}}
	for _, s := range append([]*survey.Survey{r.survey}, r.survey.Regions...) {
		laptops := s.Own(r.Shape).Laptops
		for i := range laptops {
			staff = append(staff, person{s.Person("laptop", i), s.Name})
		}
		for i := range max(mostRegionWriters, (staffForLaptop-1)*laptops) {
			staff = append(staff, person{s.Person("away", i), s.Name})
		}
	}
	return staff
}

func (r *run) declareRegions(ctx context.Context, office *proc.Laptop) error {
	curators := strings.Join([]string{office.Name, officeMachine, spareMachine, survey.MovingCurator}, "@example.invalid,")
	if err := office.Do(ctx, "rule", "curators", curators+"@example.invalid"); err != nil {
		return err
	}
	return office.Do(ctx, "regions", "on", r.survey.RegionColumn())
}

// makeRegions ends a national programme's first day, and brings a clone up to date with that.
func (r *run) makeRegions(ctx context.Context, office, clone *proc.Laptop) error {
	r.logf("first day: making %d regions", len(r.survey.Regions))
	office.NameAddress(ctx, office.Endpoint)
	clone.NameAddress(ctx, clone.Endpoint)
	if err := office.Do(ctx, "exchange"); err != nil {
		return err
	}
	return clone.Do(ctx, "sync")
}

// prepareNation makes the crew's laptops, adds the earlier syncs once all parts have made theirs, and then makes the
// machines that are caught up. seed is a copy of the whole, or empty.
func (c crew) prepareNation(ctx context.Context, seed string, others peers) error {
	if err := c.nameStandby(ctx, seed); err != nil {
		return err
	}
	c.logf("making the laptops")
	if err := c.inEachArea(ctx, seed, crew.makeLaptops); err != nil {
		return err
	}
	dir := c.earlierInNation()
	isCached := exists(dir) // which only part 1's word decides
	err := meet(ctx, others, "cloned", &isCached)
	if err == nil && !isCached {
		err = c.playEarlierInNation(ctx, seed, others)
	}
	if err == nil && c.part.Number == 1 {
		err = c.prepareOffices(ctx, cache(dir), isCached)
	}
	if err == nil {
		err = c.handOutInvitations(ctx, others)
	}
	if err != nil || c.part.Number < c.part.Of {
		return err
	}
	if c.part.Number == 1 {
		seed = cache(dir).clone()
	}
	return c.clone(ctx, lookoutName, c.seedOf(area{Survey: c.survey}, seed))
}

// earlierInNation returns the folder of the cache for the earlier syncs. With a standby they serve only this run.
func (c crew) earlierInNation() string {
	if c.hasStandby() {
		return filepath.Join(c.scratch, "earlier")
	}
	return fmt.Sprint(c.cache().earlier(c.Shape.Earlier), "-", c.Shape.Days)
}

// inEachArea calls do for each of the crew's areas but a curator's, with the crew at that area's remote, and a copy of
// that remote's first day.
func (c crew) inEachArea(ctx context.Context, wholeSeed string, do func(crew, context.Context, area, string) error) error {
	return forEach(ctx, c.areas(), func(ctx context.Context, a area) (err error) {
		there := c
		if there.site, err = c.site.region(a.Name); err != nil || a.isCurator {
			return err
		}
		seed := c.seedOf(a, wholeSeed)
		if !exists(seed) {
			first := c.run.laptop(there.site, filepath.Dir(seed), filepath.Base(seed))
			if err := first.Clone(ctx, there.site.url, ""); err != nil {
				return err
			}
		}
		return do(there, ctx, a, seed)
	})
}

func (c crew) seedOf(a area, wholeSeed string) string {
	if a.Name == "" && wholeSeed != "" {
		return wholeSeed
	}
	return filepath.Join(c.scratch, "seeds", "seed-"+a.Name)
}

func (c crew) makeLaptops(ctx context.Context, a area, seed string) error {
	plan, err := a.plan(c.Scenario)
	if err != nil {
		return err
	}
	return forEach(ctx, plan[len(earlierIn(plan)):], func(ctx context.Context, b *survey.Backlog) error {
		if err := c.clone(ctx, b.Name, seed); err != nil {
			return err
		}
		return commitBacklog(ctx, c.laptop(b.Name), b)
	})
}

// playEarlierInNation plays those of the crew's areas. Part 1's office machine exchanges meanwhile, so that regions' logs
// have receipts and others' changes to shared tables among their syncs.
func (c crew) playEarlierInNation(ctx context.Context, seed string, others peers) error {
	c.logf("playing the earlier syncs")
	watching, stop := context.WithCancel(ctx)
	ended := make(chan error, 1)
	if c.part.Number > 1 {
		ended <- nil
	} else {
		go func() { ended <- c.watchEarlier(watching, seed) }()
	}
	err := c.inEachArea(ctx, seed, crew.playEarlierInArea)
	if err == nil {
		err = meet(ctx, others, "played", nil)
	}
	stop()
	return errors.Join(err, <-ended)
}

// watchEarlier clones the office machine, and runs its exchange until ctx ends.
func (c crew) watchEarlier(ctx context.Context, seed string) error {
	if err := c.clone(context.WithoutCancel(ctx), officeMachine, seed); err != nil {
		return err
	}
	exit, err := c.laptop(officeMachine).Run(ctx, proc.Command{Args: []string{"exchange", "--watch"}})
	if ctx.Err() != nil {
		return nil
	}
	return errors.Join(err, fmt.Errorf("the exchange of the earlier syncs ended by itself, with code %d: %s", exit.Code, exit.Stderr))
}

func (c crew) playEarlierInArea(ctx context.Context, a area, seed string) error {
	plan, err := a.plan(c.Scenario)
	earlier := earlierIn(plan)
	if err != nil || len(earlier) == 0 {
		return err
	}
	var names []string
	for i := range min(mostRegionWriters, 1+len(earlier)/syncsForWriter) {
		names = append(names, a.Person("away", i))
	}
	w, err := c.newWriters(ctx, names, seed, earlier)
	defer w.dismiss()
	if err != nil {
		return err
	}
	return w.playUpTo(ctx, len(earlier))
}

// prepareOffices puts the earlier syncs on the host or else in the cache, and has each office machine exchange once.
func (c crew) prepareOffices(ctx context.Context, earlier cache, isCached bool) (err error) {
	if isCached {
		err = c.site.upload(ctx, earlier.bucket())
	} else {
		err = c.cacheEarlierInNation(ctx, earlier)
	}
	if err != nil {
		return err
	}
	c.logf("making the office machines")
	for _, name := range c.officeNames() {
		if err := errors.Join(os.RemoveAll(c.laptop(name).Dir), c.clone(ctx, name, earlier.clone())); err != nil {
			return err
		}
		if err := c.laptop(name).Do(ctx, "exchange"); err != nil {
			return err
		}
	}
	return c.prepareFailure(ctx, earlier.clone())
}

func (c crew) cacheEarlierInNation(ctx context.Context, earlier cache) error {
	c.logf("exchanging the earlier syncs")
	if err := c.laptop(officeMachine).Do(ctx, "exchange"); err != nil {
		return err
	}
	have, err := filesIn(c.cache().bucket())
	if err != nil {
		return err
	}
	return c.cached(string(earlier), func(draft string) error {
		if err := c.site.download(ctx, cache(draft).bucket(), have); err != nil {
			return err
		}
		clone := c.run.laptop(c.site, draft, "clone")
		return clone.Clone(ctx, c.site.url, c.laptop(officeMachine).Dir)
	})
}

// enrolNation makes the office machines' links addresses of every region's host, which early builds don't take from the
// whole's. It also posts the lookout.
func (r *race) enrolNation(ctx context.Context) error {
	if r.part.Number == r.part.Of {
		r.lookout = r.newLookout()
	}
	if r.hasStandby() {
		r.shapeStandby()
	}
	var endpoints []string
	for _, o := range r.offices {
		endpoints = append(endpoints, o.laptop.Endpoint)
		o.wire.OnSwap(func() { o.note(&o.atLastSwap) })
	}
	if len(endpoints) == 0 {
		return nil
	}
	return forEach(ctx, r.survey.Regions, func(ctx context.Context, region *survey.Survey) error {
		host, err := r.site.region(region.Name)
		if err != nil {
			return err
		}
		manifest, err := host.files.Get(ctx, format.ManifestName, bucket.GetOptions{})
		if err != nil {
			return err
		}
		return host.storeManifest(ctx, manifest.Data, endpoints...)
	})
}

// endNation checks the laptops that are up to date. An office machine then exchanges once more, since a watcher may put off
// what regions need not hear of at once.
func (r *race) endNation(ctx context.Context) {
	r.logf("checking the laptops")
	_ = forEach(ctx, r.members, func(ctx context.Context, m *member) error { // the race tells if ctx ends
		if m.isKept {
			m.retire(ctx)
		}
		return nil
	})
	if r.hasStandby() {
		r.settleLostHome()
		r.standby.wire.Reset(link.Settings{}, nil)
	}
	if len(r.offices) == 0 {
		return
	}
	o := r.offices[len(r.offices)-1]
	o.wire.Reset(link.Settings{}, nil)
	o.laptop.Cores = 0
	if exit, err := o.laptop.Run(ctx, proc.Command{Args: []string{"exchange"}}); err != nil || exit.Code != judge.Done && exit.Code != judge.Conflict {
		o.err = errors.Join(o.err, err, fmt.Errorf("the last exchange exited %d: %s", exit.Code, exit.Stderr))
	}
}
