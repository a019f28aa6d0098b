package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// A state is every row of a database, by table and id.
type state map[*survey.Table]map[string]survey.Row

func (s state) with(changes ...survey.Change) state {
	next := state{}
	for t, table := range s {
		next[t] = maps.Clone(table)
	}
	for _, c := range changes {
		row := slices.Clone(next[c.Table][c.RowID()])
		switch c.Op {
		case survey.Insert:
			row = c.Row
		case survey.Update:
			row[c.Column] = c.Value
		case survey.Add:
			row[c.Column] = strconv.Itoa(must.Get(strconv.Atoi(row[c.Column])) + must.Get(strconv.Atoi(c.Value)))
		case survey.Delete:
			delete(next[c.Table], c.RowID())
			continue
		}
		next[c.Table][c.RowID()] = row
	}
	return next
}

// A world is a run whose every answer is right, until a test plants a wrong one.
type world struct {
	survey   *survey.Survey
	plan     []*survey.Backlog
	report   Report
	commits  map[string]judge.Commit
	branches map[string]string
	revs     map[string]state
	answers  map[string]string
}

func (w *world) Rows(_ context.Context, rev string, t *survey.Table, firsts []string) (found []survey.Row, _ error) {
	if w.revs[rev] == nil {
		return nil, errors.New("no such revision")
	}
	for _, row := range w.revs[rev][t] {
		if _, wanted := slices.BinarySearch(firsts, row[0]); wanted {
			found = append(found, row)
		}
	}
	return found, nil
}

func (w *world) Answer(_ context.Context, rev, query string) (string, error) {
	for t, table := range w.revs[rev] {
		if query == "SELECT count(*) FROM "+t.Name {
			return strconv.Itoa(len(table)), nil
		}
	}
	return w.answers[query], nil
}

func (w *world) Hash(_ context.Context, rev string) (string, error) { return "hash of " + rev, nil }

func (w *world) Branches(context.Context) (proc.Branches, error) {
	return proc.Branches{Current: w.branches[judge.Main], Remote: w.branches}, nil
}

func (w *world) Log(context.Context, string, int) (map[string]judge.Commit, error) {
	return maps.Clone(w.commits), nil
}

func (w *world) History(context.Context, []string, func(string) bool) (map[string]judge.Commit, error) {
	return nil, nil // Log has given them all
}

// In the world laptops 0 to 9 land one after another, 10 clashes, 11 is
// stopped after its work landed, and 12 before. One laptop pushes a branch.
const (
	clasher = 10 + iota
	silent
	unsent
	pusher
	curator
)

var inTurn = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, clasher, silent, unsent, pusher, curator}

// newWorld gives laptop i the two seconds around second 100+10i. The host takes their work in the given order.
func newWorld(order []int) *world {
	s := must.Get(survey.New(survey.Spec{Scale: 0.001, Seed: 1, Counter: true}))
	plan := must.Get(s.Plan(survey.Shape{Laptops: 13, Days: 1, Pushers: 1, SchemaChange: true}, 1))
	base := state{}
	for _, table := range s.Tables {
		base[table] = map[string]survey.Row{}
		for f := range table.Families {
			for _, row := range table.Family(f) {
				base[table][table.RowID(row)] = row
			}
		}
	}
	w := &world{
		survey:   s,
		plan:     plan,
		commits:  map[string]judge.Commit{"base": {}},
		branches: map[string]string{judge.Main: "base"},
		revs:     map[string]state{"": base, "base": base},
		answers:  map[string]string{plan[curator].Bulk.Query: plan[curator].Bulk.After},
	}
	for i, b := range plan {
		w.commits[b.Name] = judge.Commit{Parents: []string{"base"}, Message: workName(b)}
		saved := time.Duration(100+10*i) * time.Second
		call := &judge.Call{Laptop: b.Name, Verb: "sync", Branch: judge.Main, Sent: b.Name, Start: saved - time.Second, End: saved + time.Second}
		w.report.Record.Calls = append(w.report.Record.Calls, call)
		w.report.Samples = append(w.report.Samples, Sample{Laptop: b.Name, Outcome: Stopped})
	}
	for _, i := range order {
		w.play(i)
	}
	return w
}

func (w *world) play(i int) {
	switch i {
	case clasher:
		w.review(i)
	case silent:
		w.land(i)
		w.call(i).Exit = judge.Killed
	case unsent:
		w.call(i).Exit = judge.Killed
	case pusher:
		call := w.call(i)
		call.Verb = "push"
		call.Branch = w.plan[i].Name
		call.Report.Moved = true
		w.putAside(i, call.Branch)
	default:
		w.land(i)
		w.tell(i, judge.Done, judge.Landed)
	}
	if i <= clasher {
		w.look(i)
	}
}

func (w *world) call(i int) *judge.Call { return w.report.Record.Calls[i] }

func (w *world) view(i int) *judge.View {
	views := w.report.Record.Views
	return &views[slices.IndexFunc(views, func(v judge.View) bool { return v.Laptop == w.plan[i].Name })]
}

// land merges a laptop's commit and its rows into main.
func (w *world) land(i int) {
	head := fmt.Sprint("head ", i)
	w.commits[head] = judge.Commit{Parents: []string{w.branches[judge.Main], w.plan[i].Name}}
	w.branches[judge.Main] = head
	w.plant(w.plan[i].Changes()...)
	w.revs[head] = w.revs[""]
}

func (w *world) putAside(i int, branch string) {
	w.branches[branch] = w.plan[i].Name
	w.revs["origin/"+branch] = w.revs["base"].with(w.plan[i].Changes()...)
}

func (w *world) review(i int) {
	branch := fmt.Sprint("review/", i)
	w.putAside(i, branch)
	w.tell(i, judge.Conflict, judge.InReview)
	w.call(i).Report.ReviewBranch = branch
}

// tell gives a laptop's sync its answer.
func (w *world) tell(i, exit int, outcome string) {
	call := w.call(i)
	call.Exit = exit
	call.Saved = call.Start + time.Second
	call.Merged = call.Saved
	call.ForReview = outcome == judge.InReview
	call.Report.Outcome = outcome
	call.Report.Commit = call.Sent
	w.report.Samples[i].Outcome = Outcome(outcome)
}

// look leaves a laptop up to date with the host as it is now.
func (w *world) look(i int) {
	call := w.call(i)
	head := w.branches[judge.Main]
	call.Report.UpToDate = true
	call.Report.Head = head
	call.After = head
	call.Seen = maps.Clone(w.branches)
	holds := must.Get(survey.NewWitnesses(w.plan).Look(context.Background(), w, head))
	w.report.Record.Views = append(w.report.Record.Views, judge.View{Laptop: call.Laptop, Commit: head, Hash: "hash of " + head, Holds: holds})
}

// copy returns a world that can be changed apart from this one.
func (w *world) copy() *world {
	c := *w
	c.commits = maps.Clone(w.commits)
	c.branches = maps.Clone(w.branches)
	c.revs = maps.Clone(w.revs)
	c.answers = maps.Clone(w.answers)
	c.report = Report{}
	must.Do(json.Unmarshal(must.Get(json.Marshal(w.report)), &c.report))
	return &c
}

func (w *world) verdict(t *testing.T, skew time.Duration) Verdict {
	t.Helper()
	trial := newTrial(w.survey, w.plan, []Report{w.report}, skew)
	if err := trial.hold(t.Context(), w); err != nil {
		t.Fatal(err)
	}
	return trial.Verdict
}

func (w *world) plant(changes ...survey.Change) { w.revs[""] = w.revs[""].with(changes...) }

// last returns a laptop's last change of a kind.
func (w *world) last(laptop int, op survey.Op) (found survey.Change) {
	for _, c := range w.plan[laptop].Changes() {
		if c.Op == op {
			found = c
		}
	}
	return found
}

func undo(c survey.Change) survey.Change {
	switch c.Op {
	case survey.Insert:
		c.Op = survey.Delete
	case survey.Add:
		c.Value = "-" + c.Value
	default:
		c.Op = survey.Insert // of the row as the survey has it
	}
	return c
}

func TestRightAnswersPass(t *testing.T) {
	w := newWorld(inTurn)
	for _, stoppedAfterSaved := range []bool{false, true} {
		if stoppedAfterSaved {
			w.call(clasher).Exit = judge.Killed
			w.call(clasher).Report = judge.Report{}
			w.report.Samples[clasher].Outcome = Stopped
		}
		v := w.verdict(t, 0)
		if len(v.Wrong) > 0 || v.LandedSilently != 1 || v.ViewsChecked != 11 || v.RowsChecked < 3000 {
			t.Errorf("%+v", v)
		}
	}
}

func TestALaptopThatDidNotStartBehindIsWrong(t *testing.T) {
	plan := []*survey.Backlog{{Name: "first", Role: survey.Earlier}, {Name: "second", Role: survey.Earlier}, {Name: "late", Role: survey.Syncer}}
	commits := map[string]judge.Commit{
		"none": {},
		"one":  {Parents: []string{"none"}, Message: workName(plan[0])},
		"both": {Parents: []string{"one"}, Message: workName(plan[1])},
	}
	for _, c := range []struct {
		had          string
		stale, wrong bool
	}{{"none", false, false}, {"one", false, true}, {"one", true, false}, {"both", true, true}} {
		trial := newTrial(nil, plan, []Report{{Samples: []Sample{{Laptop: "late", Outcome: Landed, Had: c.had}}}}, 0)
		trial.record.Commits = commits
		trial.stale = c.stale
		trial.checkBehind()
		if len(trial.Wrong) > 0 != c.wrong {
			t.Errorf("%+v: %q", c, trial.Wrong)
		}
	}
}

const differs = "and should be"

var plantedWrongs = []struct {
	name, want string
	plant      func(w *world)
}{
	{"a lost insert", differs, func(w *world) { w.plant(undo(w.last(3, survey.Insert))) }},
	{"a lost correction", differs, func(w *world) { w.plant(undo(w.last(3, survey.Update))) }},
	{"a lost delete", differs, func(w *world) { w.plant(undo(w.last(3, survey.Delete))) }},
	{"a lost count", "tallies(", func(w *world) { w.plant(undo(w.last(3, survey.Add))) }},
	{"a count added twice", "tallies(", func(w *world) { w.plant(w.last(3, survey.Add)) }},
	{"a changed neighbouring cell", differs, func(w *world) {
		c := w.last(3, survey.Insert)
		c.Op = survey.Update
		c.Column = 3
		c.Value = "99"
		w.plant(c)
	}},
	{"a changed row that nobody touched", "sites(", func(w *world) {
		sites := w.survey.Tables[0]
		w.plant(survey.Change{Op: survey.Update, Table: sites, Row: sites.Family(4)[0], Column: 1, Value: "Elsewhere"})
	}},
	{"a row from nowhere", "sites has 21 rows", func(w *world) {
		w.plant(survey.Change{Table: w.survey.Tables[0], Row: survey.Row{"999", "", "", "", "", ""}})
	}},
	{"a side picked silently", "picked a side", func(w *world) {
		w.land(clasher)
		w.tell(clasher, judge.Done, judge.Landed)
	}},
	{"work in review on the shared branch", differs, func(w *world) { w.plant(w.plan[clasher].Commits[0]...) }},
	{"pushed work on the shared branch", differs, func(w *world) { w.plant(w.plan[pusher].Changes()...) }},
	{"half of a stopped laptop's work", differs, func(w *world) { w.plant(w.plan[unsent].Commits[0]...) }},
	{"the other half", differs, func(w *world) { w.plant(w.plan[unsent].Commits[1]...) }},
	{"saved, stopped and lost", "the final clone lacks", func(w *world) { w.call(unsent).Saved = w.call(unsent).End }},
	{"a review without a clash", "clashes with nothing", func(w *world) { w.review(unsent) }},
	{"a review branch that lacks a change", "not whole on review/10", func(w *world) {
		w.revs["origin/review/10"] = w.revs["origin/review/10"].with(undo(w.last(clasher, survey.Update)))
	}},
	{"a missing pushed branch", "no order of the calls on pusher", func(w *world) { delete(w.branches, w.plan[pusher].Name) }},
	{"a lost schema change", "not checked_by", func(w *world) { w.answers[w.plan[curator].Bulk.Query] = "notes" }},
	{"a stale laptop", "lacks the rows of laptop-0002", func(w *world) { w.view(5).Holds[0] &^= 1 << 2 }},
	{"a laptop without its own work", "lacks the rows of laptop-0005", func(w *world) { w.view(5).Holds[0] &^= 1 << 5 }},
	{"work that a laptop saw and the host lost", "has the rows of laptop-0012", func(w *world) { w.view(5).Holds[1] |= 1 << (unsent - 8) }},
	{"a laptop with other data than its head", "different hashes", func(w *world) { w.view(0).Hash = "other" }},
	{"no saved line", `reports "landed"`, func(w *world) { w.call(2).Saved = 0 }},
	{"a crash", "panic", func(w *world) {
		w.call(unsent).Exit = 2
		w.call(unsent).Stderr = "panic"
	}},
	{"a missing report", "no report", func(w *world) { w.report.Samples = w.report.Samples[1:] }},
	{"a repeated report", "twice", func(w *world) { w.report.Samples = append(w.report.Samples, w.report.Samples[0]) }},

	// The rows say which backlogs a branch has, and so does its history. These wrongs are in both.
	{"a commit in review merged into the shared branch", "no order of the calls on main", func(w *world) { w.land(clasher) }},
	{"a pushed commit merged into the shared branch", "no order of the calls on main", func(w *world) { w.land(pusher) }},
	{"a landed commit dropped with its rows", "the final clone lacks", func(w *world) {
		w.branches[judge.Main] = "head 11"
		w.answers[w.plan[curator].Bulk.Query] = w.plan[curator].Bulk.Before
	}},
	{"an earlier sync lost with its rows", "saved before the run", func(w *world) {
		earlier := *w.plan[unsent]
		earlier.Role = survey.Earlier
		w.plan = slices.Clone(w.plan)
		w.plan[unsent] = &earlier
	}},
	{"a laptop at an old head", "lacks what laptop-0004", func(w *world) {
		w.call(5).Seen = w.call(3).Seen
		w.call(5).Report.Head = w.call(3).Report.Head
		*w.view(5) = *w.view(3)
	}},
	{"work in review on another branch than it was told", "the final clone lacks", func(w *world) {
		delete(w.branches, "review/10")
		w.putAside(clasher, "review/elsewhere")
	}},
	{"an unreadable pushed branch", "can't be read on pusher", func(w *world) { delete(w.revs, "origin/"+w.plan[pusher].Name) }},
	{"nothing to save at the first try", "no order of the calls on main", func(w *world) { w.tell(2, judge.Done, judge.NothingToSave) }},
	{"a retry that reports another commit", "reports commit", func(w *world) {
		w.call(2).Retry = true
		w.call(2).Report.Commit = "head 1"
	}},
}

func TestPlantedWrongAnswersAreFound(t *testing.T) {
	right := newWorld(inTurn)
	for _, test := range plantedWrongs {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			w := right.copy()
			test.plant(w)
			wrong := w.verdict(t, 0).Wrong
			if !strings.Contains(strings.Join(wrong, "\n"), test.want) {
				t.Errorf("want %q; got %q", test.want, wrong[:min(3, len(wrong))])
			}
		})
	}
}

func TestClockSkewExcusesOnlyWhatItCovers(t *testing.T) {
	order := slices.Clone(inTurn)
	order[4] = 5
	order[5] = 4 // so laptop 5 lacks work that was saved 9 s before it began
	w := newWorld(order)
	for skew, isWrong := range map[time.Duration]bool{8 * time.Second: true, 10 * time.Second: false} {
		if wrong := w.verdict(t, skew).Wrong; (len(wrong) > 0) != isWrong {
			t.Errorf("skew %v: %q", skew, wrong)
		}
	}
}
