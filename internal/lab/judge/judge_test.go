package judge

import (
	"compress/gzip"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/lab/judge/ledger"
)

// storm is the record of a real run, made by `lab promises --keep --hold-backlog --plays=`.
func storm(t *testing.T) *Record { return readRecord(t, "testdata/record.json.gz") }

func readRecord(t *testing.T, name string) *Record {
	t.Helper()
	file, err := os.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	var r Record
	if err := json.NewDecoder(text).Decode(&r); err != nil {
		t.Fatal(err)
	}
	return &r
}

func TestTrueRecordsPassAndTryEveryCheck(t *testing.T) {
	tried := map[string]int{}
	verdicts := []Verdict{newJudge(anUpgrade(t)).apply(checkNamed("upgrade"))}
	for _, record := range []func(*testing.T) *Record{storm, stormOfAllParts, stormWithAPhoto, stormWithoutWarnings, aRejection, stormWithALinkedFile} {
		verdicts = append(verdicts, Check(record(t))...)
	}
	for _, v := range verdicts {
		tried[v.Check] += v.Tried
		if len(v.Broken) > 0 {
			t.Errorf("%s: %q", v.Check, v.Broken)
		}
	}
	for check, n := range tried {
		if n == 0 {
			t.Errorf("%s: nothing was tried", check)
		}
	}
}

// A forger changes one thing in a true record.
type forger struct {
	*Record
	*Graph
	t *testing.T
}

func (f forger) call(wanted func(*Call) bool) *Call {
	f.t.Helper()
	i := slices.IndexFunc(f.Calls, wanted)
	if i < 0 {
		f.t.Fatal("the record has no such call")
	}
	return f.Calls[i]
}

// soleCarrier is an acknowledged call, without a clash, whose commit is a work that nobody had offered before it ended.
func (f forger) soleCarrier(verb string) *Call {
	return f.call(func(c *Call) bool {
		return c.Verb == verb && c.Exit == Done && c.Branch != "" && !c.Editing && f.workMask.Bit(f.number[c.Sent]) == 1 &&
			f.readAfter(c) != nil && f.shows(f.readAfter(c), c.Sent) &&
			!slices.ContainsFunc(f.Calls, func(o *Call) bool { return o != c && o.Start < f.readAfter(c).End && f.has(o.Sent, c.Sent) })
	})
}

// shows reports whether a read saw the commit on any branch.
func (f forger) shows(read *Call, commit string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(read.Seen)), func(head string) bool { return f.has(head, commit) })
}

// readAfter is the first read to end that began after the call, or the call's own.
func (f forger) readAfter(c *Call) (first *Call) {
	for _, read := range f.Calls {
		if read.Seen != nil && (read == c || read.Start > c.End) && (first == nil || read.End < first.End) {
			first = read
		}
	}
	return first
}

func (f forger) lastRead() *Call {
	return f.call(func(c *Call) bool { return c.Verb == "clone" && strings.HasPrefix(c.Laptop, "final") })
}

func (f forger) firstMain() string {
	return f.call(func(c *Call) bool { return c.Seen != nil }).Seen[Main]
}

func (f forger) clashingMerge() *Merge {
	return &f.Merges[slices.IndexFunc(f.Merges, func(m Merge) bool { return m.Theirs != "" && len(m.Places) > 0 })]
}

func (f forger) lastView() *View { return &f.Views[len(f.Views)-1] }

var (
	aTally = ledger.Place{Table: "tallies", Row: "1", Column: "n"}
	aCell  = ledger.Place{Table: "cells", Row: "1", Column: "v"}
)

// forgetClashes leaves out of the record all that works did to the table in which they clash.
func (f forger) forgetClashes() {
	for _, w := range f.Works {
		w.Answers = nil
		maps.DeleteFunc(w.Writes, func(p ledger.Place, _ ledger.Write) bool { return p.Table == aCell.Table })
	}
}

func refuse(c *Call, exit int) {
	c.Exit = exit
	c.Saved = 0
	c.Merged = 0
	c.Report = Report{}
}

// leaveQueued has a sync killed as soon as it is saved.
func leaveQueued(c *Call) *Call {
	saved := c.Saved
	refuse(c, Killed)
	c.Saved = saved
	c.Seen = nil
	return c
}

// readWithout leaves in the record only a call that is saved, and a later read that finds the host as it was at first.
func (f forger) readWithout(c *Call, verb string) {
	f.Calls = []*Call{c, {Verb: verb, Start: c.Saved + 1, End: c.Saved + 2, Seen: map[string]string{Main: f.firstMain()}}}
}

// A forgery is a wrong, and some words from the name of the check that must catch it.
type forgery struct {
	name, check string
	forge       func(forger)
}

var forgeries = []forgery{
	{"verify fails", "answers", func(f forger) { f.call(func(c *Call) bool { return c.Verb == "verify" }).Exit = Failed }},
	{"a sync hangs", "answers", func(f forger) { f.soleCarrier("sync").Exit = Hung }},
	{"landed without saying saved", "answers", func(f forger) { f.soleCarrier("sync").Saved = 0 }},
	{"success without a link", "answers", func(f forger) { f.soleCarrier("push").Offline = true }},
	{"a stale fetch", "one order", func(f forger) {
		f.call(func(c *Call) bool { return c.Seen != nil && c.Start > f.soleCarrier("sync").End }).Seen[Main] = f.firstMain()
	}},
	{"a fetch from the future", "one order", func(f forger) { f.call(func(c *Call) bool { return c.Seen != nil }).Seen[Main] = f.Final[Main] }},
	{"a push that is no fast-forward", "one order", func(f forger) {
		c := f.call(func(c *Call) bool { return c.Verb == "push" && c.Exit == Refused && c.Branch != Main })
		c.Exit = Done
		c.Report.Moved = true
	}},
	{"a fast-forward is refused", "one order", func(f forger) {
		refuse(f.call(func(c *Call) bool { return c.Verb == "push" && c.Report.Moved && c.Branch != Main }), Refused)
	}},
	{"a deletion that didn't happen", "one order", func(f forger) {
		c := f.call(func(c *Call) bool { return c.Verb == "push" && c.Report.Moved && c.Branch != Main })
		f.Calls = append(f.Calls, &Call{Verb: "delete", Branch: c.Branch, Sent: c.Sent, Start: c.End + 1, End: c.End + 2, Report: Report{Moved: true}})
	}},
	{"main goes back", "forward", func(f forger) { f.lastRead().Seen[Main] = f.firstMain() }},
	{"saved, and lost at the end", "later fetch", func(f forger) { f.Final[Main] = f.firstMain() }},
	{"a sync is up to date before the queue is merged", "later fetch", func(f forger) { f.readWithout(leaveQueued(f.soleCarrier("sync")), "sync") }},
	{"a fetch misses the queue", "later fetch", func(f forger) { f.readWithout(leaveQueued(f.soleCarrier("sync")), "fetch") }},
	{"a sync that was edited meanwhile is up to date at an old head", "later fetch", func(f forger) {
		f.call(func(c *Call) bool { return c.Report.UpToDate && c.Editing && c.Report.Head != f.firstMain() }).Report.Head = f.firstMain()
	}},
	{"queued, and up to date", "answers", func(f forger) {
		c := f.call(func(c *Call) bool { return c.Report.Outcome == Landed && c.Report.UpToDate })
		c.Report.Outcome = Queued
		c.Merged = 0
	}},
	{"a review branch vanishes", "later fetch", func(f forger) {
		c := f.call(func(c *Call) bool { return c.ForReview && c.Seen != nil && !f.has(c.Seen[Main], c.Sent) })
		maps.DeleteFunc(c.Seen, func(name, _ string) bool { return name != Main })
	}},
	{"exit 5 lands", "never lands", func(f forger) { refuse(f.soleCarrier("sync"), Unreachable) }},
	{"exit 4 lands", "never lands", func(f forger) { refuse(f.soleCarrier("push"), Refused) }},
	{"a refused deletion's swap wins", "never lands", func(f forger) {
		f.Calls = append(f.Calls, &Call{Verb: "delete", Exit: Refused, Swaps: 1, Wins: 1})
	}},
	{"others land a killed push", "never lands", func(f forger) {
		c := f.soleCarrier("push")
		refuse(c, Killed)
		c.Swaps = 0
	}},
	{"landed twice", "says which", func(f forger) {
		c := f.soleCarrier("sync")
		again := *c
		again.Start = f.lastRead().End + 1
		again.End = f.lastRead().End + 2
		refuse(c, Unknown)
		f.Calls = append(f.Calls, &again)
	}},
	{"review without a clash", "truly clashes", func(f forger) {
		f.forgetClashes()
	}},
	{"in review, and on main", "one order", func(f forger) {
		c := f.call(func(c *Call) bool { return c.Report.Outcome == "nothing-to-save" })
		c.Saved = c.End
		c.Merged = c.End
		c.ForReview = true
	}},
	{"a sync builds on a restored host", "restored host", func(f forger) { f.Restored.Before[0] = Done }},
	{"recovery leaves work out", "restored host", func(f forger) { f.Restored.Main = f.firstMain() }},
	{"recovery leaves damage", "restored host", func(f forger) { f.Restored.Damage = []string{"a pack is missing"} }},
	{"a commit is forgotten", "local commits", func(f forger) {
		c := f.call(func(c *Call) bool { return c.Verb == "commit" && c.Exit == Done })
		c.After = c.Before
	}},
	{"half a commit's rows", "rows, counts", func(f forger) { f.lastView().Rows-- }},
	{"a lost count", "rows, counts", func(f forger) { f.lastView().Values[aTally] += "0" }},
	{"a wrong cell", "rows, counts", func(f forger) { f.lastView().Values[aCell] = "wrong" }},
	{"two hashes of one commit", "rows, counts", func(f forger) { f.lastView().Hash = "other" }},
	{"a clash merged cleanly", "picked silently", func(f forger) {
		m := f.clashingMerge()
		f.Commits["forged"] = Commit{Parents: []string{m.Ours, m.Theirs}}
	}},
	{"an edit overwrites what arrived meanwhile", "picked silently", func(f forger) {
		w := f.works[slices.IndexFunc(f.works, func(w placed) bool { return w.Writes[aCell].Value != "" })]
		w.Writes[aCell] = ledger.Write{Saw: "older", Value: w.Writes[aCell].Value}
	}},
	{"a missing conflict row", "same everywhere", func(f forger) { f.clashingMerge().Places = nil }},
	{"a needless conflict row", "same everywhere", func(f forger) { f.clashingMerge().Places = append(f.clashingMerge().Places, aTally) }},
	{"other conflict rows elsewhere", "same everywhere", func(f forger) { f.Merges[len(f.Merges)-1].Conflicts += "more" }},
	{"another hash elsewhere", "same everywhere", func(f forger) { f.Merges[len(f.Merges)-1].Hash = "other" }},
	{"committed with conflict rows", "same everywhere", func(f forger) { f.clashingMerge().CommitExit = Done }},
}

func TestPlantedWrongsAreCaught(t *testing.T) { plant(t, storm, forgeries) }

func checkNamed(words string) check {
	return checks[slices.IndexFunc(checks, func(c check) bool { return strings.Contains(c.name, words) })]
}

func plant(t *testing.T, storm func(*testing.T) *Record, forgeries []forgery) {
	for _, forgery := range forgeries {
		t.Run(forgery.name, func(t *testing.T) {
			t.Parallel()
			r := storm(t)
			forgery.forge(forger{r, NewGraph(r), t})
			c := checkNamed(forgery.check)
			if v := newJudge(r).apply(c); len(v.Broken) == 0 || strings.Contains(v.Broken[0], "(Unknown)") {
				t.Errorf("%s: %q", c.name, v.Broken)
			}
		})
	}
}

func TestAFetchMayFindSavedWorkInTheQueue(t *testing.T) {
	r := storm(t)
	f := forger{r, NewGraph(r), t}
	f.readWithout(leaveQueued(f.soleCarrier("sync")), "fetch")
	r.Calls[1].Report.Queued = 1
	if v := newJudge(r).apply(check{run: (*judge).savedStays}); len(v.Broken) > 0 {
		t.Errorf("%q", v.Broken)
	}
}

func TestASyncMayLackALargeEntryOnlyUntilThatIsMerged(t *testing.T) {
	for _, isQueued := range []bool{true, false} {
		r := storm(t)
		f := forger{r, NewGraph(r), t}
		large := f.soleCarrier("sync")
		large.Large = true
		large.Merged = large.Saved
		if isQueued {
			leaveQueued(large).Merged = 0
		}
		f.readWithout(large, "sync")
		if v := newJudge(r).apply(check{run: (*judge).savedStays}); (len(v.Broken) == 0) != isQueued {
			t.Errorf("queued %v: %q", isQueued, v.Broken)
		}
	}
}

func TestACopyHasOnlyTheWorkFromBeforeItWasMade(t *testing.T) {
	r := storm(t)
	r.Copies = map[string]Copy{"twin": {Of: "original", At: 2}}
	own := &Call{Laptop: "twin", Verb: "sync", Sent: "own", Start: 5, End: 6}
	r.Calls = append(r.Calls, own,
		&Call{Laptop: "original", Verb: "sync", Remote: "stick", Sent: "before", End: 1},
		&Call{Laptop: "original", Verb: "sync", Remote: "stick", Sent: "after", Start: 3, End: 4})
	tips := newJudge(r).tipsOf(own)
	if !slices.Equal(tips, []string{"own", "before"}) {
		t.Errorf("its sync may mean %q", tips)
	}
}
