package fleet

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/survey"
)

// A Scenario is everything that decides what happens in a run, on any machine.
type Scenario struct {
	Run    string        `json:"run"`
	Seed   uint64        `json:"seed"` // for backlogs, start times and faults
	Survey survey.Spec   `json:"survey"`
	Shape  survey.Shape  `json:"shape"`
	Link   link.Settings `json:"link"`
	Rates  link.Rates    `json:"rates"`           // of the whole host
	Cores  int           `json:"cores,omitempty"` // of each laptop that syncs; 0 is all of the machine's

	Window   time.Duration `json:"window_ns"`         // laptops start at random moments within it
	InTurn   bool          `json:"in_turn,omitempty"` // instead, each starts when the one before has ended
	Deadline time.Duration `json:"deadline_ns"`       // a laptop is stopped this long after its own start

	// Stale spreads the laptops over the earlier syncs. Otherwise they have none of them.
	Stale bool `json:"stale,omitempty"`

	// HoldBacklog sets the rule under which a clash holds all of a sync.
	HoldBacklog bool   `json:"hold_backlog,omitempty"`
	Photos      Photos `json:"photos,omitzero"`
	// NamesProved gives each laptop a key of its own, and has names proved.
	NamesProved bool `json:"names_proved,omitempty"`
	// Encrypted encrypts the host, and needs NamesProved. NewKey has a member revoked while all the laptops are away.
	Encrypted bool `json:"encrypted,omitempty"`
	NewKey    bool `json:"new_key,omitempty"`

	// Markers is how many tickets were deleted from the inbox before the run.
	Markers int `json:"markers,omitempty"`
	// Returner makes one of the laptops the absent one of an old survey.
	Returner bool `json:"returner,omitempty"`

	Lids      float64       `json:"lids,omitempty"`          // the share of laptops that are switched off for good once they are saved
	EdgeEvery int           `json:"edge_every,omitempty"`    // one laptop in this many is on EDGE
	KillEvery time.Duration `json:"kill_every_ns,omitempty"` // the laptop that made the last swap is killed

	// Office adds a machine that is caught up, and runs `sync --watch --land`.
	Office bool `json:"office,omitempty"`

	// OfficeCores are those of the machine that runs `exchange --watch` in a national programme.
	OfficeCores int `json:"office_cores,omitempty"`
	// Failure is what befalls a national programme in the middle of the window.
	Failure Failure `json:"failure,omitempty"`

	// LoseLeader freezes the leader of the bucket's nodes in the middle of the window, if the run has started them.
	LoseLeader bool `json:"lose_leader,omitempty"`

	GC    bool          `json:"gc,omitempty"` // `gc --remote` runs in a loop
	Grace time.Duration `json:"grace_ns,omitempty"`
}

// The names of the runs.
const (
	Storm        = "storm"
	National     = "national"
	BadDay       = "bad-day"
	FreshStorm   = "fresh-storm"
	BigStorm     = "big-storm"
	Burst        = "burst"
	LongStorm    = "long-storm"
	SlowListings = "slow-listings"
	CappedReads  = "capped-reads"
	EveryLid     = "every-lid"
	NodeLost     = "node-lost"
	Recode       = "recode"
	RoughStorm   = "rough-storm"
	LongAbsence  = "long-absence"
	BadLinks     = "bad-links"
	OneCell      = "one-cell"
	Morning      = "morning"
	Queue        = "queue"
	FirstDay     = "first-day"
)

// Standard returns a run as the benchmarks define it, but at a hundredth of the size.
func Standard(run string) Scenario {
	sc := Scenario{
		Run: run, Seed: 1, Survey: survey.Spec{Scale: 0.01, Seed: 1}, Shape: survey.Shape{Laptops: 300, Days: 3},
		Link: Links()["field"], Rates: link.S3Rates(), Window: time.Minute, Deadline: 10 * time.Minute,
	}
	sc.Link.Faults = 0.02
	if slices.Contains([]string{Storm, Recode, BadDay, BigStorm, RoughStorm, EveryLid, NodeLost, Morning, Queue}, run) {
		sc.Shape.Earlier = 1000
	}
	if run == Recode {
		sc.Shape.RecodeAll = true
		sc.Cores = 2
	}
	if run == National {
		return sc.national()
	}
	if run == Queue {
		sc.Shape.Laptops = 400
		sc.Cores = 2
		sc.Link = link.Settings{}
	}
	return sc.varied()
}

// national returns the national storm at full scale, in a sixth of its regions. Its shape is a mean region's.
func (sc Scenario) national() Scenario {
	sc.Survey.Scale = 1
	sc.Survey.Regions = survey.AllRegions / 6
	sc.Shape.Laptops = 50
	sc.Shape.Earlier = 125
	sc.NamesProved = true
	sc.Lids = 0.5
	sc.Cores = 2
	sc.OfficeCores = 8
	return sc
}

func (sc Scenario) isNational() bool { return sc.Survey.Regions > 0 }

// varied returns the scenario with what sets its run apart.
func (sc Scenario) varied() Scenario {
	switch sc.Run {
	case BadDay:
		sc.Markers = 100_000
		sc.NamesProved = true
		sc.Lids = 1.0 / 3
		sc.Photos.Every = 10
		sc.Returner = true
	case BigStorm:
		sc.Shape.Laptops = 1200
	case Burst:
		sc.Window = time.Second
	case LongStorm:
		sc.Shape.Laptops = 10_000
		sc.Window = 10 * time.Minute
	case SlowListings:
		sc.Shape.Laptops = 100
		sc.Window = 20 * time.Second
		sc.Link.ListDelay = 1500 * time.Millisecond
	case CappedReads:
		sc.Shape.Laptops = 200
		sc.Window = 10 * time.Second
		sc.Rates.Reads = 900
	case EveryLid:
		sc.Lids = 1
	case NodeLost:
		sc.LoseLeader = true
	case LongAbsence:
		sc.Shape.Laptops = 20
		sc.Shape.Days = 120
		sc.Window = 12 * time.Second
	case RoughStorm:
		sc.Rates.Swaps = 1
		sc.Link.Stalls = 0.01
		sc.EdgeEvery = 10
		sc.KillEvery = 15 * time.Second
	case BadLinks:
		sc.Shape.Laptops = 12
		sc.Shape.Earlier = 300
		sc.Link = Links()["poor"]
		sc.Link.Faults = 0.02
		sc.Link.Drops = link.Drops{Every: 30 * time.Second, For: 2 * time.Second}
		sc.GC = true
		sc.Grace = time.Minute
	case OneCell:
		sc.Survey.Single = true
		sc.Shape.Laptops = 2
		sc.InTurn = true
		sc.Window = 0
		sc.Link.Faults = 0
	case Morning:
		sc.Shape.Laptops = 1
		sc.Window = 0
	case FirstDay:
		sc.Shape.Laptops = 0
		sc.Window = 0
		sc.Link = link.Settings{}
	}
	return sc
}

// Links returns the standard links by name, without faults.
func Links() map[string]link.Settings {
	const hostDelay, tcpAndTLS = 30 * time.Millisecond, 2
	return map[string]link.Settings{
		"field":    {RTT: 150 * time.Millisecond, DownBits: 10e6, UpBits: 2e6, HostDelay: hostDelay, SetupTrips: tcpAndTLS},
		"3g":       {RTT: 300 * time.Millisecond, DownBits: 1.6e6, UpBits: 768e3, HostDelay: hostDelay, SetupTrips: tcpAndTLS},
		"edge":     {RTT: 840 * time.Millisecond, DownBits: 240e3, UpBits: 200e3, HostDelay: hostDelay, SetupTrips: tcpAndTLS},
		"poor":     {RTT: 840 * time.Millisecond, DownBits: 100e3, UpBits: 100e3, HostDelay: hostDelay, SetupTrips: tcpAndTLS},
		"loopback": {},
	}
}

// newSurvey checks the scenario and returns its survey.
func (sc Scenario) newSurvey() (*survey.Survey, error) {
	s, err := survey.New(sc.Survey)
	switch {
	case err != nil:
		return nil, err
	case min(sc.Window, sc.KillEvery, sc.Grace) < 0 || min(sc.EdgeEvery, sc.Cores, sc.Markers) < 0:
		return nil, errors.New("a window, grace, period or number of cores or markers can't be negative")
	case !(sc.Lids >= 0 && sc.Lids <= 1):
		return nil, fmt.Errorf("the share of lids, %v, is not from 0 to 1", sc.Lids)
	case sc.Photos.Every < 0 || sc.Photos.Every > 0 && (sc.Photos.Each < 1 || sc.Photos.Bytes < 1):
		return nil, errors.New("the number and size of photos must be above zero")
	case sc.Deadline <= 0:
		return nil, fmt.Errorf("the deadline %v is not in the future", sc.Deadline)
	}
	return s, errors.Join(sc.checkNation(), sc.checkAbsences(), sc.checkEncryption(), s.Check(sc.Shape), sc.Link.Validate(), sc.Rates.Validate())
}

func (sc Scenario) checkNation() error {
	switch {
	case sc.isNational() != (sc.Run == National):
		return errors.New("the national storm needs regions, and no other run has any")
	case sc.Failure != "" && !slices.Contains(Failures(), sc.Failure):
		return fmt.Errorf("there is no failure %q: choose among %v", sc.Failure, Failures())
	case sc.isNational() && (sc.Shape.Laptops < 1 || sc.OfficeCores < 0):
		return errors.New("a mean region needs a laptop, and the office's cores can't be negative")
	}
	return nil
}

func (sc Scenario) checkEncryption() error {
	switch {
	case sc.NewKey && !sc.Encrypted:
		return errors.New("only an encrypted host gets a new key: add --encrypted")
	case sc.Encrypted && !sc.NamesProved:
		return errors.New("laptops can read an encrypted host only as members: add --names-proved")
	case sc.Encrypted && sc.Run == Queue:
		return errors.New("the queue's clerk writes only to a plain host")
	}
	return nil
}

func (sc Scenario) checkAbsences() error {
	switch {
	case sc.Stale && sc.Shape.Earlier == 0:
		return errors.New("stale laptops need earlier syncs to be behind: set --behind")
	case sc.Returner && (sc.Stale || sc.Shape.Laptops < 2):
		return errors.New("a run with a returner needs two laptops or more, and can't have --stale")
	}
	return nil
}
