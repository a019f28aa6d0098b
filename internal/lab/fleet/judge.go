package fleet

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/judge/ledger"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// A Verdict lists what is wrong with a run. It is correct if nothing is.
type Verdict struct {
	Wrong          []string `json:"wrong,omitempty"`
	RowsChecked    int      `json:"rows_checked"`
	PhotosChecked  int      `json:"photos_checked,omitempty"`
	ViewsChecked   int      `json:"views_checked"`
	RowsHeld       int      `json:"rows_held"`       // of work that was split
	LandedSilently int      `json:"landed_silently"` // work of stopped laptops that is on the shared branch
}

// judge joins the reports of all parts, and checks them against a fresh clone.
func (r *run) judge(ctx context.Context, s *site, reports []Report, skew time.Duration) (Result, error) {
	result := Result{Scenario: r.Scenario, Build: reports[0].Build}
	for _, report := range reports {
		result.Samples = append(result.Samples, report.Samples...)
		result.Machines = append(result.Machines, report.Machine)
		result.Cleanups += report.Cleanups
	}
	r.logf("checking a fresh clone")
	clone := r.laptop(s, r.scratch, "judge")
	err := clone.Clone(ctx, s.url, "")
	if err == nil && r.isNational() {
		err = r.checkNation(ctx, s, clone, reports, skew, &result)
	} else if err == nil {
		err = r.checkSurvey(ctx, s, clone, reports, skew, &result)
	}
	if err != nil && ctx.Err() == nil { // a host that can't be read back is a wrong answer, and the times still tell something
		result.Wrong = append(result.Wrong, err.Error())
		return result, nil
	}
	return result, err
}

// checkSurvey adds to result the verdict on a run without regions.
func (r *run) checkSurvey(ctx context.Context, s *site, clone *proc.Laptop, reports []Report, skew time.Duration, result *Result) error {
	plan, err := r.plan()
	if err == nil && slices.ContainsFunc(result.Samples, func(s Sample) bool { return s.Done == never }) {
		// The host may still be applying the last swap of a stopped laptop. One sync must then merge all that is saved.
		async.Pause(ctx, time.Second)
		err = clone.Do(ctx, "sync")
	}
	if err != nil {
		return err
	}
	return r.check(ctx, s, clone, newTrial(r.survey, plan, reports, skew), result)
}

// check adds to result the verdict of a trial against a clone.
func (r *run) check(ctx context.Context, s *site, clone *proc.Laptop, t *trial, result *Result) error {
	t.holdsBacklog = r.HoldBacklog
	t.stale = r.Stale
	t.mustLandBulk = r.Shape.RecodeAll && r.Lids == 0 && r.KillEvery == 0 && !r.HoldBacklog
	var err error
	if t.cachedHeads, err = r.cachedHeads(ctx, s); err != nil {
		return err
	}
	err = t.hold(ctx, database{clone})
	if err == nil {
		r.checkPhotos(ctx, clone, t)
	}
	result.Verdict = t.Verdict
	if err != nil {
		return err
	}
	if r.NamesProved {
		if err := checkNames(ctx, clone); err != nil {
			return err
		}
	}
	if r.Verify {
		for _, args := range [][]string{{"verify"}, {"verify", "--remote"}} {
			if err := clone.Do(ctx, args...); err != nil {
				return err
			}
		}
	}
	result.BucketBytes, err = s.size(ctx)
	return err
}

// cachedHeads returns the heads of a reused cache's branches, and the returner's, if this machine has them.
func (r *run) cachedHeads(ctx context.Context, s *site) (heads []string, err error) {
	dirs := []string{r.cache().clone()}
	if r.Returner {
		dirs = append(dirs, r.plainCache().absent())
	}
	for _, dir := range dirs {
		if r.Cache == "" || !exists(dir) {
			continue
		}
		cached := r.laptop(s, r.scratch, "cached")
		cached.Dir = dir
		branches, err := cached.Branches(ctx)
		if err != nil {
			return nil, err
		}
		heads = append(heads, branches.All...)
	}
	return heads, nil
}

// A freshClone is what a trial reads of the host.
type freshClone interface {
	survey.Database
	Hash(ctx context.Context, rev string) (string, error)
	Branches(ctx context.Context) (proc.Branches, error)
	Log(ctx context.Context, head string, most int) (map[string]judge.Commit, error)
	History(ctx context.Context, heads []string, known func(hash string) bool) (map[string]judge.Commit, error)
}

// A trial gives the history of a run to package judge, and its rows to the survey's model.
type trial struct {
	Verdict
	survey       *survey.Survey
	plan         []*survey.Backlog
	record       judge.Record
	outcomes     map[string]Outcome // by backlog
	had          map[string]string  // by backlog, the shared branch's head as its laptop knew it at the start
	holdsBacklog bool
	stale        bool
	mustLandBulk bool     // by the laptops of the race, with no help from the judge's sync
	cachedHeads  []string // where the run's own history begins
}

// newTrial joins the parts' reports. Each backlog but the Earlier ones must be in exactly one.
func newTrial(s *survey.Survey, plan []*survey.Backlog, reports []Report, skew time.Duration) *trial {
	t := &trial{survey: s, plan: plan, outcomes: map[string]Outcome{}, had: map[string]string{}}
	t.record.Skew = skew
	for _, report := range reports {
		t.record.Calls = append(t.record.Calls, report.Record.Calls...)
		t.record.Views = append(t.record.Views, report.Record.Views...)
		t.Wrong = append(t.Wrong, report.Wrong...)
		for _, sample := range report.Samples {
			if t.outcomes[sample.Laptop] != "" {
				t.wrong("%s: reported twice", sample.Laptop)
			}
			t.outcomes[sample.Laptop] = sample.Outcome
			t.had[sample.Laptop] = sample.Had
		}
	}
	t.ViewsChecked = len(t.record.Views)
	for _, b := range plan {
		t.record.Works = append(t.record.Works, workOf(b))
		if t.outcomes[b.Name] == "" && b.Role != survey.Earlier {
			t.wrong("%s: no report", b.Name)
		}
	}
	return t
}

// workOf describes a backlog to the judge. No laptop corrects a cell in which it has seen another's correction.
func workOf(b *survey.Backlog) *judge.Work {
	w := &judge.Work{
		Name:    workName(b),
		Deed:    ledger.Deed{Writes: map[ledger.Place]ledger.Write{}},
		Earlier: b.Role == survey.Earlier,
		Marked:  b.Bulk == nil,
	}
	for _, c := range b.Listed() {
		if c.Op == survey.Update {
			place := ledger.Place{Table: c.Table.Name, Row: c.RowID(), Column: c.Table.Columns[c.Column].Name}
			w.Writes[place] = ledger.Write{Value: c.Value}
		}
	}
	return w
}

func (t *trial) wrong(format string, args ...any) {
	t.Wrong = append(t.Wrong, fmt.Sprintf(format, args...))
}

// hold fills in the verdict. An error means that it couldn't tell.
func (t *trial) hold(ctx context.Context, clone freshClone) error {
	if err := t.holdHistory(ctx, clone); err != nil {
		return err
	}
	return t.checkRows(ctx, clone)
}

// holdHistory is hold for all but the clone's rows.
func (t *trial) holdHistory(ctx context.Context, clone freshClone) error {
	if err := t.readHistory(ctx, clone); err != nil {
		return err
	}
	// An older program always holds whole backlogs.
	splits := slices.ContainsFunc(t.record.Calls, func(c *judge.Call) bool { return c.Report.HeldRows != nil })
	t.record.HoldsRows = !t.holdsBacklog && (splits || judge.NewGraph(&t.record).HasSplits())
	t.checkBehind()
	t.sampleHashes(ctx, clone)
	for _, v := range judge.Check(&t.record) {
		t.Wrong = append(t.Wrong, v.Broken...)
	}
	return nil
}

// checkBehind checks that no laptop had the earlier syncs before the race. Stale ones have only to lack some.
func (t *trial) checkBehind() {
	graph := judge.NewGraph(&t.record)
	earlier := earlierIn(t.plan)
	for _, laptop := range slices.Sorted(maps.Keys(t.had)) {
		had := 0
		for _, b := range earlier {
			if graph.HasWork(t.had[laptop], workName(b)) {
				had++
			}
		}
		if had > 0 && (!t.stale || had == len(earlier)) {
			t.wrong("%s did not start behind: it had %d of the %d earlier syncs", laptop, had, len(earlier))
		}
	}
}

// readHistory adds the clone's commits and branches to the record, as a read after every other call.
func (t *trial) readHistory(ctx context.Context, clone freshClone) error {
	branches, err := clone.Branches(ctx)
	if err != nil {
		return err
	}
	commits, err := clone.Log(ctx, branches.Current, math.MaxInt32)
	if err != nil {
		return err
	}
	aside, err := clone.History(ctx, branches.All, func(hash string) bool {
		_, known := commits[hash]
		return known
	})
	if err != nil {
		return err
	}
	maps.Copy(commits, aside)
	cutHistory(commits, t.cachedHeads)
	t.record.Commits = commits
	t.record.Final = branches.Remote

	read := &judge.Call{Laptop: "judge", Verb: "clone", Args: []string{"clone"}, Seen: branches.Remote}
	for _, c := range t.record.Calls {
		read.Start = max(read.Start, c.End+t.record.Skew+1)
	}
	read.End = read.Start + 1
	t.record.Calls = append(t.record.Calls, read)
	return nil
}

// cutHistory makes some heads into first commits, and drops their ancestors. The judge's memory grows with the square
// of the commits, and an old survey has 700,000 that no run made.
func cutHistory(commits map[string]judge.Commit, heads []string) {
	var roots []string
	for _, head := range heads {
		if _, ok := commits[head]; ok {
			roots = append(roots, head)
		}
	}
	for old := slices.Clone(roots); len(old) > 0; old = old[1:] {
		old = append(old, commits[old[0]].Parents...)
		delete(commits, old[0])
	}
	for _, root := range roots {
		commits[root] = judge.Commit{}
	}
}

// hashSamples is how many views have their hash compared with the clone's, which may mean building an old tree.
const hashSamples = 8

func (t *trial) sampleHashes(ctx context.Context, clone freshClone) {
	views := t.record.Views
	for i := 0; i < len(views); i += 1 + len(views)/hashSamples {
		hash, err := clone.Hash(ctx, views[i].Commit)
		if err != nil {
			t.wrong("the head of %s can't be read in a fresh clone: %v", views[i].Laptop, err)
			continue
		}
		t.record.Views = append(t.record.Views, judge.View{Laptop: "judge", Commit: views[i].Commit, Hash: hash})
	}
}

// checkRows checks that each branch has the rows of the backlogs in its history. The judge says which those must be.
func (t *trial) checkRows(ctx context.Context, clone freshClone) error {
	graph := judge.NewGraph(&t.record)
	landed := map[*survey.Backlog]bool{}
	held := map[*survey.Backlog]map[string]bool{}
	for _, b := range t.plan {
		landed[b] = graph.HasWork(t.record.Final[judge.Main], workName(b))
		rows, waiting := graph.Held(t.record.Final[judge.Main], workName(b))
		held[b] = map[string]bool{}
		for _, row := range rows {
			held[b][row.Row] = true
		}
		t.RowsHeld += len(held[b])
		hasIt := func(c *judge.Call) bool { return c.Verb == "sync" && graph.HasWork(c.Report.Head, workName(b)) }
		if b.Bulk != nil && t.mustLandBulk && !slices.ContainsFunc(t.record.Calls, hasIt) {
			t.wrong("%s was still in the queue when the last laptop ended", b.Name)
		}
		if !landed[b] || waiting != "" {
			t.checkAside(ctx, clone, graph, b, waiting)
		} else if b.Role != survey.Earlier && t.outcomes[b.Name] != Landed {
			t.LandedSilently++
		}
	}
	audit, err := t.survey.Audit(ctx, clone, t.plan, landed, held)
	t.RowsChecked = audit.RowsChecked
	t.Wrong = append(t.Wrong, audit.Wrong...)
	return err
}

// checkAside checks a backlog that is not whole on the shared branch, on each other branch that has it or, if it
// was split, on the branch whose head is waiting.
func (t *trial) checkAside(ctx context.Context, clone freshClone, graph *judge.Graph, b *survey.Backlog, waiting string) {
	for branch, head := range t.record.Final {
		if !graph.HasWork(head, workName(b)) || waiting != "" && head != waiting {
			continue
		}
		whole, err := b.IsWholeAt(ctx, clone, "origin/"+branch)
		if err != nil {
			t.wrong("%s can't be read on %s: %v", b.Name, branch, err)
		} else if !whole {
			t.wrong("%s is not whole on %s", b.Name, branch)
		}
	}
}
