package fleet

import (
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/survey"
)

// A wholeLog has every backlog of a tiny national programme, the earlier ones first, and a sample for each laptop.
type wholeLog struct {
	*nationalTrial
	commits map[string]judge.Commit
	head    string
	samples []Sample
}

func newWholeLog() *wholeLog {
	r := &run{Scenario: Standard(National)}
	r.Survey = survey.Spec{Scale: 0.001, Regions: 2}
	r.Shape = survey.Shape{Laptops: 1, Days: 1, Earlier: 1}
	r.survey = must.Get(survey.New(r.Survey))
	l := &wholeLog{nationalTrial: &nationalTrial{run: r}, commits: map[string]judge.Commit{"first day": {}}, head: "first day"}
	for _, kind := range []string{"earlier", "laptop"} {
		for message, name := range r.worksOf(kind) {
			l.commits[name] = judge.Commit{Parents: []string{l.head}, Message: message}
			l.head = name
			if region, _, inRegion := strings.Cut(name, "-laptop"); inRegion {
				l.samples = append(l.samples, Sample{Laptop: name, Region: region, Outcome: Closed})
			}
		}
	}
	l.samples = append(l.samples, Sample{Laptop: "laptop-0000", Outcome: Landed, Had: "first day"})
	return l
}

func (l *wholeLog) lose(name string) {
	l.commits[name] = judge.Commit{Parents: l.commits[name].Parents}
}

func TestTheWholesLogMustHaveAllThatWasSaved(t *testing.T) {
	for want, plant := range map[string]func(*wholeLog){
		"": func(l *wholeLog) { // one that was never saved may be missing
			l.lose(l.samples[0].Laptop)
			l.samples[0].Saved = never
		},
		"it lacks what region-002-laptop-0000 saved":  func(l *wholeLog) { l.lose("region-002-laptop-0000") },
		"it lacks what region-001-earlier-0001 saved": func(l *wholeLog) { l.lose("region-001-earlier-0001") },
		"laptop-0000 did not start behind":            func(l *wholeLog) { l.samples[len(l.samples)-1].Had = "earlier-0000" },
		"laptop-0000: no report":                      func(l *wholeLog) { l.samples = l.samples[:len(l.samples)-1] },
	} {
		l := newWholeLog()
		plant(l)
		l.reports = byRegion([]Report{{Samples: l.samples}})
		if _, wrong := l.checkWholeLog(l.commits, l.head); strings.Join(wrong, "\n") != want {
			t.Errorf("want %q, and got %q", want, wrong)
		}
	}
}

func TestAFullCopyMustHaveWhatWasSavedBeforeItBegan(t *testing.T) {
	plan := []*survey.Backlog{{Name: "earlier", Role: survey.Earlier}, {Name: "first", Role: survey.Syncer}, {Name: "second", Role: survey.Syncer}}
	samples := []Sample{{Laptop: "first", Began: 1, Saved: 1}, {Laptop: "second", Began: 3, Saved: 1}}
	for _, c := range []struct {
		laptop string
		holds  byte
		wrongs int
	}{{"first", 0b011, 0}, {"second", 0b111, 0}, {"first", 0b010, 1}, {"first", 0b001, 1}, {"second", 0b101, 1}} {
		full := Report{Samples: samples, Record: judge.Record{Views: []judge.View{{Laptop: c.laptop, Holds: []byte{c.holds}}}}}
		if wrong := checkFullCopies(plan, full, 0); len(wrong) != c.wrongs {
			t.Errorf("%+v: %q", c, wrong)
		}
	}
}

func TestWorkIsInTheWholeFromTheFirstHeadThatHasIt(t *testing.T) {
	commits := map[string]judge.Commit{
		"a": {Message: "work a"}, "b": {Message: "work b"}, "unseen": {Message: "work c"},
		"one": {Parents: []string{"a"}}, "two": {Parents: []string{"one", "b"}},
	}
	arrivals := firstSightings(commits, []sighting{{"one", 5}, {"two", 9}}, map[string]string{"work a": "A", "work b": "B", "work c": "C"})
	samples := []Sample{{Laptop: "A", Began: 1, Outcome: Closed}, {Laptop: "B", Began: 2, Outcome: Landed}, {Laptop: "C", Outcome: Landed}}
	timeArrivals(samples, []Report{{Arrivals: arrivals}})
	if got := []Seconds{samples[0].InWhole, samples[1].InWhole, samples[2].InWhole}; !slices.Equal(got, []Seconds{4, 7, never}) {
		t.Errorf("got %v", got)
	}
}

func TestEachAreaIsOnePartsAndPartOneKeepsToTheOffice(t *testing.T) {
	r := &run{Scenario: Standard(National)}
	r.survey = must.Get(survey.New(r.Survey))
	for _, parts := range []int{1, 2, 3, 7} {
		var numbers []uint64
		for part := 1; part <= parts; part++ {
			own := crew{run: r, part: Part{part, parts}}.areas()
			for _, a := range own {
				numbers = append(numbers, a.number)
			}
			if isEmpty := len(own) == 0; isEmpty != (part == 1 && parts > 2) {
				t.Errorf("part %d of %d has %d areas", part, parts, len(own))
			}
		}
		slices.Sort(numbers)
		if want := r.Survey.Regions + 1; len(numbers) != want || len(slices.Compact(numbers)) != want {
			t.Errorf("%d parts have the areas %v", parts, numbers)
		}
	}
}

func TestEachRegionIsInOneShareOfTheJudging(t *testing.T) {
	regions := must.Get(survey.New(Standard(National).Survey)).Regions
	for _, shares := range []int{1, 2, 5} {
		var names []string
		for n := 1; n <= shares; n++ {
			for _, region := range shareOf(regions, Part{n, shares}) {
				names = append(names, region.Name)
			}
		}
		slices.Sort(names)
		if len(names) != len(regions) || len(slices.Compact(names)) != len(regions) {
			t.Errorf("%d shares have %v", shares, names)
		}
	}
}
