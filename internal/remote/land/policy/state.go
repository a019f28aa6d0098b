package policy

import (
	"time"

	"tabletrail/internal/remote/format"
)

// A Role is what a sync is doing. The package's comment describes each.
type Role string

// The roles. A sync is Idle until Started.
const (
	Idle      Role = "idle"
	Solo      Role = "solo"
	Candidate Role = "candidate"
	Waiting   Role = "waiting"
	Landing   Role = "landing"
	Following Role = "following"
	Offering  Role = "offering"
	Merging   Role = "merging"
	Done      Role = "done"
)

// Config is what a sync is given once.
type Config struct {
	// Me names this sync as a lander.
	Me format.ID
	// Chance is a random number from 0 up to 1, which keeps syncs from acting at the same moment.
	Chance float64
	// MostDownloads is how many may be on their way when nothing must pass them.
	MostDownloads int
	// Hurried is set if the laptop needs its uplink for something else once it is up to date.
	Hurried bool
	// Errand is set if the laptop has more to save afterwards. It then lands for others only until this work has its verdict.
	Errand bool
	// Stay is how long it may be the lander all the same.
	Stay time.Duration
	// Large is set if the laptop's own work is a large entry.
	Large bool
	// Lands is set on an office machine, which stands by for as long as others are at work.
	Lands bool
}

// A State is all that one sync knows, as far as its decisions go.
type State struct {
	config  Config
	now     time.Time
	actions []Action
	// role began at roleAt, and the sync at beganAt.
	role            Role
	roleAt, beganAt time.Time
	// firstGeneration is that of the manifest then.
	firstGeneration uint64
	// savedAt is when its work was saved. stepsIn is set if it may then take the place of the laptop that saved it.
	savedAt time.Time
	stepsIn bool

	// How far the laptop's own job has come, in order.
	saved, decided, enough, updated bool
	updatedAt                       time.Time
	// decidedBy is the generation of the manifest that brought its verdict.
	decidedBy uint64

	// host is the newest manifest. heardAt is when its lander was last seen to swap, or to be overtaken by the one
	// foreign swap that it must allow for.
	host      ManifestSeen
	heardAt   time.Time
	overtaken bool
	// readAfter is a time before which a manifest is too old to swap on, since the host asked for a pause.
	readAfter time.Time
	// sawRivals is set once a swap has been lost or throttled, and sawThrottle in the second case.
	sawRivals, sawThrottle bool
	// isRefused is set while the host seems to take nobody's swaps. Tickets are then not worth listing.
	isRefused bool
	// losses counts the swaps that it lost after its ticket had been passed over.
	losses int

	ticket, offer notice
	line          line
	work          WorkSeen
	shift         shift

	// caughtUp is the last catch-up that ended, and near is set while it counts although the log has moved on.
	caughtUp     CaughtUp
	near         bool
	slowCatchUps int
	downloads    int

	// What has been started, and has not ended.
	polling, catchingUp, swapping, watching, merging, entryPrepared bool
}

// New returns the state of a sync that has not begun.
func New(c Config) *State {
	return &State{config: c, role: Idle, downloads: c.MostDownloads}
}

// Role returns the present role.
func (s *State) Role() Role { return s.role }

// Step takes in events that belong together, and returns what must be done, in order. The first must be a ManifestSeen.
func (s *State) Step(now time.Time, events ...Event) []Action {
	s.now = now
	s.actions = nil
	for _, e := range events {
		e.note(s)
	}
	for !s.swapping {
		before := s.role
		s.act()
		if s.role == before {
			break
		}
	}
	return s.actions
}

// act lets the present role do what is due, or become another.
func (s *State) act() {
	switch s.role {
	case Solo:
		s.stepSolo()
	case Candidate:
		s.stepCandidate()
	case Waiting:
		s.stepWaiting()
	case Landing:
		s.stepLanding()
	case Following:
		if !s.stepIn() {
			s.stepFollowing()
		}
	case Offering:
		s.stepOffering()
	case Merging:
		s.stepMerging()
	case Idle, Done:
	}
}

// become changes the role, and stops whatever the new one has no use for.
func (s *State) become(role Role) {
	before := s.role
	s.role = role
	s.roleAt = s.now
	if role != Candidate && role != Landing {
		s.watch(false)
	}
	if before == Solo || s.merging && role != Landing && role != Offering && role != Merging {
		s.merging = false
		s.work.Batch = false
		s.emit(StopMerging{})
	}
	s.offer = notice{posting: s.offer.posting}
	if role == Waiting || role == Landing {
		s.limitDownloads(firstDownloads)
	}
}

func (s *State) emit(a Action) { s.actions = append(s.actions, a) }

func (s *State) watch(on bool) {
	on = on && !s.isRefused
	switch {
	case on && !s.watching:
		s.emit(WatchInbox{})
	case !on && s.watching:
		s.emit(UnwatchInbox{})
	}
	s.watching = on
}

// poll has the manifest read as soon as the host's pace allows.
func (s *State) poll() {
	due := s.host.ReadAt.Add(format.LeastPoll - s.host.RoundTrip)
	s.pollAfter(latest(due, s.readAfter).Sub(s.now))
}

func (s *State) pollAfter(pause time.Duration) {
	if !s.polling {
		s.polling = true
		s.emit(ReadManifest{After: max(pause, 0)})
	}
}

// manifestIsStale reports whether the manifest is too old to say who is landing, as after a long upload or download.
func (s *State) manifestIsStale() bool {
	return s.host.ReadAt.Before(s.readAfter) || s.now.Sub(s.host.ReadAt) > s.patience()/2
}

// share returns this sync's own random part of a time.
func (s *State) share(d time.Duration) time.Duration {
	return time.Duration(s.config.Chance * float64(d))
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
