package fleet

import (
	"context"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// A nationalTrial judges both levels of a national programme. The whole's log says which backlogs have landed, and must
// have all that were saved. The survey's census then says what every row must be, in the whole and in each region. Each
// region's calls also go to package judge, as a survey's do.
type nationalTrial struct {
	*run
	site    *site
	reports map[string]Report // by region, with none for the full copies
	skew    time.Duration
	census  *survey.Census

	mu sync.Mutex
	Verdict
}

// checkNation adds to result the verdict on a national programme, given a fresh clone of the whole.
func (r *run) checkNation(ctx context.Context, s *site, clone *proc.Laptop, reports []Report, skew time.Duration, result *Result) (err error) {
	t := &nationalTrial{run: r, site: s, reports: byRegion(reports), skew: skew}
	for _, report := range reports {
		t.Wrong = append(t.Wrong, report.Wrong...)
	}
	defer func() { result.Verdict = t.Verdict }()
	timeArrivals(result.Samples, reports)
	if err := t.holdWhole(ctx, clone); err != nil {
		return err
	}
	if r.Failure == CrowdJoins {
		wrong, err := checkCrowd(ctx, clone, result.Samples)
		if err != nil {
			return err
		}
		t.add(theWhole, Verdict{Wrong: wrong})
	}
	r.logf("checking a fresh clone of each region")
	regions := slices.Clone(r.survey.Regions)
	if t.census.Landed[survey.MovingCurator] {
		regions = append(regions, &survey.Survey{Name: survey.SplitName})
	}
	if err := forEach(ctx, shareOf(regions, r.Share), t.holdRegion); err != nil {
		return err
	}
	if r.Verify {
		if err := clone.Do(ctx, "verify", "--regions"); err != nil {
			return err
		}
	}
	result.BucketBytes, err = s.size(ctx)
	return err
}

// shareOf returns the regions that one machine is to judge.
func shareOf(regions []*survey.Survey, share Part) (own []*survey.Survey) {
	for i, region := range regions {
		if share.Of <= 1 || i%(share.Of-1) == share.Number-2 {
			own = append(own, region)
		}
	}
	return own
}

// byRegion regroups what the laptops with backlogs have reported.
func byRegion(reports []Report) map[string]Report {
	regrouped, regionOf := map[string]Report{}, map[string]string{}
	edit := func(laptop string, add func(*Report)) {
		if region, known := regionOf[laptop]; known {
			report := regrouped[region]
			add(&report)
			regrouped[region] = report
		}
	}
	for _, report := range reports {
		for _, sample := range slices.DeleteFunc(slices.Clone(report.Samples), func(s Sample) bool { return s.Outcome == "" }) {
			regionOf[sample.Laptop] = sample.Region
			edit(sample.Laptop, func(r *Report) { r.Samples = append(r.Samples, sample) })
		}
		for _, call := range report.Record.Calls {
			edit(call.Laptop, func(r *Report) { r.Record.Calls = append(r.Record.Calls, call) })
		}
		for _, view := range report.Record.Views {
			edit(view.Laptop, func(r *Report) { r.Record.Views = append(r.Record.Views, view) })
		}
	}
	return regrouped
}

// timeArrivals gives each laptop's sample its wait until its work was in the whole.
func timeArrivals(samples []Sample, reports []Report) {
	arrivals := map[string]Seconds{}
	for _, report := range reports {
		maps.Copy(arrivals, report.Arrivals)
	}
	for i, s := range samples {
		if at, arrived := arrivals[s.Laptop]; arrived {
			samples[i].InWhole = at - s.Began
		} else if s.Outcome != "" {
			samples[i].InWhole = never
		}
	}
}

func (t *nationalTrial) add(where string, v Verdict) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, wrong := range v.Wrong {
		t.Wrong = append(t.Wrong, where+": "+wrong)
	}
	t.RowsChecked += v.RowsChecked
	t.ViewsChecked += v.ViewsChecked
}

const theWhole = "the whole"

func (t *nationalTrial) holdWhole(ctx context.Context, clone *proc.Laptop) error {
	branches, err := clone.Branches(ctx)
	if err != nil {
		return err
	}
	commits, err := clone.Log(ctx, branches.Current, math.MaxInt32)
	if err != nil {
		return err
	}
	end := survey.Ending{Shape: t.Shape, Seed: t.Seed}
	var wrong []string
	end.Landed, wrong = t.checkWholeLog(commits, branches.Current)
	if end.Held, err = (database{clone}).Held(ctx); err != nil {
		return err
	}
	t.RowsHeld = len(end.Held)
	if t.census, err = t.survey.Census(ctx, end); err != nil {
		return err
	}
	plan, err := area{Survey: t.survey}.plan(t.Scenario)
	if err != nil {
		return err
	}
	full := t.reports[""]
	t.add(theWhole, Verdict{Wrong: slices.Concat(wrong, t.census.Wrong, checkFullCopies(plan, full, t.skew)), ViewsChecked: len(full.Record.Views)})
	if t.Share.Number > 1 {
		return nil
	}
	return t.holdRows(ctx, "", clone)
}

// checkWholeLog returns the backlogs that a head has. Those must be all that were saved, and no full copy may have had
// an earlier one before the race.
func (t *nationalTrial) checkWholeLog(commits map[string]judge.Commit, head string) (landed map[string]bool, wrong []string) {
	earlier, works := t.worksOf("earlier"), t.worksOf("laptop")
	due := slices.Collect(maps.Values(earlier))
	reported := map[string]bool{}
	for _, report := range t.reports {
		for _, s := range report.Samples {
			reported[s.Laptop] = true
			if s.Saved != never && !s.MayBeLost {
				due = append(due, s.Laptop)
			}
			if s.Region == "" && s.Laptop != survey.MovingCurator && len(firstSightings(commits, []sighting{{head: s.Had}}, earlier)) > 0 {
				wrong = append(wrong, s.Laptop+" did not start behind")
			}
		}
	}
	for _, name := range works {
		if !reported[name] {
			wrong = append(wrong, name+": no report")
		}
	}
	maps.Copy(works, earlier)
	landed = map[string]bool{}
	for name := range firstSightings(commits, []sighting{{head: head}}, works) {
		landed[name] = true
	}
	for _, name := range due {
		if !landed[name] {
			wrong = append(wrong, "it lacks what "+name+" saved")
		}
	}
	return landed, wrong
}

// checkFullCopies checks that one which is up to date has the rows of its own backlog, and of every other full copy's
// that was saved before it began.
func checkFullCopies(plan []*survey.Backlog, full Report, skew time.Duration) (wrong []string) {
	samples := map[string]Sample{}
	for _, s := range full.Samples {
		samples[s.Laptop] = s
	}
	for _, v := range full.Record.Views {
		for i, b := range plan {
			s := samples[b.Name]
			isDue := b.Role == survey.Earlier || b.Name == v.Laptop || s.Began+s.Saved+Seconds(skew.Seconds()) < samples[v.Laptop].Began
			if v.Laptop != survey.MovingCurator && isDue && v.Holds[i/8]>>(i%8)&1 == 0 {
				wrong = append(wrong, fmt.Sprintf("%s is up to date, and lacks the rows of %s", v.Laptop, b.Name))
			}
		}
	}
	return wrong
}

func (t *nationalTrial) holdRegion(ctx context.Context, region *survey.Survey) error {
	host, err := t.site.region(region.Name)
	if err != nil {
		return err
	}
	clone := t.laptop(host, t.scratch, "judge-"+region.Name)
	defer func() { _ = os.RemoveAll(clone.Dir) }() // or else with the rest of the scratch
	if err := clone.Clone(ctx, host.url, ""); err != nil {
		return err
	}
	if region.Name != survey.SplitName {
		if err := t.holdCalls(ctx, region, clone); err != nil {
			return err
		}
	}
	return t.holdRows(ctx, region.Name, clone)
}

// holdCalls gives a region's calls and history to package judge.
func (t *nationalTrial) holdCalls(ctx context.Context, region *survey.Survey, clone *proc.Laptop) error {
	plan, err := region.Plan(t.Shape, t.Seed)
	if err != nil {
		return err
	}
	own := newTrial(region, plan, []Report{t.reports[region.Name]}, t.skew)
	own.record.IsRegion = true
	for i, b := range plan { // a row that leaves the region can't tell that a laptop has its backlog
		witness, _ := b.Witness()
		own.record.Works[i].Marked = !t.census.HasLeft(witness)
	}
	err = own.holdHistory(ctx, database{clone})
	t.add(region.Name, own.Verdict)
	return err
}

// holdRows compares a clone of a region, or with no name of the whole, with the census.
func (t *nationalTrial) holdRows(ctx context.Context, region string, clone *proc.Laptop) error {
	audit, err := t.census.Check(ctx, region, database{clone})
	if err == nil && t.census.Landed[survey.MovingCurator] {
		change := survey.SchemaChange()
		if last, _ := (database{clone}).Answer(ctx, "", change.Query); last != change.After {
			audit.Wrong = append(audit.Wrong, "it lacks the new column")
		}
	}
	if region == "" {
		region = theWhole
	}
	t.add(region, Verdict{Wrong: audit.Wrong, RowsChecked: audit.RowsChecked})
	if err != nil {
		return err
	}
	return checkNames(ctx, clone)
}
