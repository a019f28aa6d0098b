package fleet

import (
	"encoding/json"
	"math"
	"slices"
	"time"

	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/proc"
)

// Seconds is a wait. One that never ended is longer than any other, and null in JSON.
type Seconds float64

const never Seconds = math.MaxFloat64

func since(t time.Time) Seconds { return Seconds(time.Since(t).Round(time.Millisecond).Seconds()) }

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if s == never {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(s)*1e3) / 1e3)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Seconds) UnmarshalJSON(data []byte) error {
	*s = never
	return json.Unmarshal(data, (*float64)(s)) // null leaves it alone
}

// An Outcome is what a laptop was told about its backlog.
type Outcome string

// The outcomes.
const (
	Landed   Outcome = "landed"    // it is on the shared branch
	InReview Outcome = "in-review" // it clashed, and is on a branch for review
	Pushed   Outcome = "pushed"    // it is on a branch of its own
	Closed   Outcome = "closed"    // the laptop was switched off as soon as it was saved
	Stopped  Outcome = "stopped"   // the laptop was stopped before it reported
	Failed   Outcome = "failed"    // the program failed in a way that it shouldn't
)

// A Sample is what one laptop's sync or push cost, or one step of the first day.
// Waits count from the laptop's own start, and cover all its attempts.
type Sample struct {
	Laptop    string     `json:"laptop"`
	Region    string     `json:"region,omitempty"`
	Group     string     `json:"group"`             // samples are compared within a group
	Outcome   Outcome    `json:"outcome,omitempty"` // empty for a step
	Had       string     `json:"had,omitempty"`     // the shared branch's head, as the laptop knew it before the race
	Start     Seconds    `json:"start_s"`
	Began     Seconds    `json:"began_s,omitempty"` // when it did start, from the time that all parts share
	Saved     Seconds    `json:"saved_s"`
	Photos    Seconds    `json:"photos_s,omitempty"` // until they were saved too, if it has any
	Merged    Seconds    `json:"merged_s"`
	Done      Seconds    `json:"done_s"`               // for a sync: it is up to date
	InWhole   Seconds    `json:"in_whole_s,omitempty"` // in a national programme
	CPU       Seconds    `json:"cpu_s"`
	PeakRSS   int64      `json:"peak_rss"`
	Written   int64      `json:"written"`
	DiskBytes int64      `json:"disk_bytes,omitempty"` // after a step
	Attempts  int        `json:"attempts,omitempty"`
	Kills     int        `json:"kills,omitempty"`
	Link      link.Stats `json:"link"`
	// OnStandby says that it was told that the standby has its work. MayBeLost says that only a destroyed home had that.
	OnStandby bool `json:"on_standby,omitempty"`
	MayBeLost bool `json:"may_be_lost,omitempty"`
}

func (s *Sample) addCosts(laptop *proc.Laptop, wire *link.Link) {
	used := laptop.TakeUsage()
	s.CPU = Seconds(used.CPU.Seconds())
	s.PeakRSS = used.PeakRSS
	s.Written = used.Written
	s.Link = wire.Stats()
}

// A Result is one run with one seed.
type Result struct {
	Scenario Scenario `json:"scenario"`
	Build    string   `json:"build"`
	Verdict
	BucketBytes int64     `json:"bucket_bytes"`
	Cleanups    int       `json:"cleanups,omitempty"`
	Machines    []Machine `json:"machines"`
	Samples     []Sample  `json:"samples"`
}

// Correct reports whether every answer was right. Laptops may still have missed the deadline.
func (r Result) Correct() bool { return len(r.Wrong) == 0 }

// A Summary pools the results of one run over several seeds.
type Summary struct {
	Correct bool     `json:"correct"`
	Groups  []Group  `json:"groups"`
	Nation  *Nation  `json:"nation,omitempty"`
	Results []Result `json:"results"`
}

// A Group sums up like samples.
type Group struct {
	Name      string          `json:"name"`
	Samples   int             `json:"samples"`
	Outcomes  map[Outcome]int `json:"outcomes,omitempty"`
	Unsaved   int             `json:"unsaved"`
	Saved     Spread[Seconds] `json:"saved_s"`
	Photos    Spread[Seconds] `json:"photos_s,omitzero"`
	Merged    Spread[Seconds] `json:"merged_s"`
	Done      Spread[Seconds] `json:"done_s"`
	CPU       Spread[Seconds] `json:"cpu_s"`
	PeakRSS   Spread[int64]   `json:"peak_rss"`
	Written   Spread[int64]   `json:"written"`
	DiskBytes Spread[int64]   `json:"disk_bytes,omitzero"`
	BytesUp   Spread[int64]   `json:"bytes_up"`
	BytesDown Spread[int64]   `json:"bytes_down"`
	Requests  Spread[int64]   `json:"requests"`
}

// A Spread holds percentiles by nearest rank.
type Spread[T Seconds | int64] struct {
	P50 T `json:"p50"`
	P99 T `json:"p99"`
	Max T `json:"max"`
}

func spreadOf[T Seconds | int64](samples []Sample, field func(Sample) T) Spread[T] {
	if len(samples) == 0 {
		return Spread[T]{}
	}
	values := make([]T, len(samples))
	for i, s := range samples {
		values[i] = field(s)
	}
	slices.Sort(values)
	percentile := func(p int) T { return values[(p*len(values)+99)/100-1] }
	return Spread[T]{percentile(50), percentile(99), percentile(100)}
}

// Summarize pools results.
func Summarize(results []Result) Summary {
	summary := Summary{Correct: true, Results: results}
	var all []Sample
	for _, r := range results {
		summary.Correct = summary.Correct && r.Correct()
		all = append(all, r.Samples...)
	}
	summary.Groups = groupsOf(all)
	if len(results) > 0 && results[0].Scenario.isNational() {
		summary.Nation = nationOf(results, all)
	}
	return summary
}

// groupsOf sums up samples by group, in the order in which the groups appear.
func groupsOf(samples []Sample) (groups []Group) {
	byName := map[string][]Sample{}
	for _, s := range samples {
		if byName[s.Group] == nil {
			groups = append(groups, Group{Name: s.Group, Outcomes: map[Outcome]int{}})
		}
		byName[s.Group] = append(byName[s.Group], s)
	}
	for i := range groups {
		groups[i].sumUp(byName[groups[i].Name])
	}
	return groups
}

func (g *Group) sumUp(samples []Sample) {
	g.Samples = len(samples)
	for _, s := range samples {
		if s.Outcome == "" {
			continue
		}
		g.Outcomes[s.Outcome]++
		if s.Saved == never {
			g.Unsaved++
		}
	}
	g.Saved = spreadOf(samples, func(s Sample) Seconds { return s.Saved })
	g.Photos = spreadOf(samples, func(s Sample) Seconds { return s.Photos })
	g.Merged = spreadOf(samples, func(s Sample) Seconds { return s.Merged })
	g.Done = spreadOf(samples, func(s Sample) Seconds { return s.Done })
	g.CPU = spreadOf(samples, func(s Sample) Seconds { return s.CPU })
	g.PeakRSS = spreadOf(samples, func(s Sample) int64 { return s.PeakRSS })
	g.Written = spreadOf(samples, func(s Sample) int64 { return s.Written })
	g.DiskBytes = spreadOf(samples, func(s Sample) int64 { return s.DiskBytes })
	g.BytesUp = spreadOf(samples, func(s Sample) int64 { return s.Link.BytesUp })
	g.BytesDown = spreadOf(samples, func(s Sample) int64 { return s.Link.BytesDown })
	g.Requests = spreadOf(samples, func(s Sample) int64 { return s.Link.Requests })
}
