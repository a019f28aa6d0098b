package policy

import (
	"time"

	"tabletrail/internal/remote/format"
)

const (
	// quickCatchUp is one so short that the laptop counts as caught up, though the log has moved on meanwhile. So it
	// does after mostSlowCatchUps longer ones, since it may never gain on the log.
	quickCatchUp     = 1500 * time.Millisecond
	mostSlowCatchUps = 4
	// firstDownloads is how many may be on their way while polls or listings must pass them, until those show what
	// the link takes.
	firstDownloads = 16
)

// keepCatchingUp fetches until the laptop has enough.
func (s *State) keepCatchingUp() {
	if !s.catchingUp && !s.enough && s.caughtUp.Generation < s.host.Generation {
		s.catchingUp = true
		s.emit(CatchUp{})
	}
}

// stoppedShort reports whether the last catch-up ended before the laptop's verdict, up to which is likely to be enough.
func (s *State) stoppedShort() bool {
	return !s.enough && s.caughtUp.Generation > 0 && s.caughtUp.Generation < s.decidedBy
}

// prepareToMerge fetches and builds, and reports whether the laptop is near enough to the log's end to merge the queue.
func (s *State) prepareToMerge() (ready bool) {
	if s.catchingUp {
		return false
	}
	ready = s.near || s.caughtUp.Built && s.caughtUp.Generation >= s.host.Generation
	s.near = false
	if !ready {
		s.catchingUp = true
		s.emit(CatchUp{Build: true})
	}
	return ready
}

func (s *State) mergeQueue() {
	if !s.merging {
		s.merging = true
		s.work.Backlog = true
		s.emit(MergeQueue{})
	}
}

// adaptDownloads keeps downloads from queueing ahead of the requests that saving needs, given how long the last one took.
func (s *State) adaptDownloads(took time.Duration) {
	if took > s.host.RoundTrip*5/4+format.LeastPoll {
		s.limitDownloads(s.downloads * 3 / 4)
	} else {
		s.limitDownloads(s.downloads + 1 + s.downloads/8)
	}
}

func (s *State) limitDownloads(requests int) {
	requests = max(2, min(requests, s.config.MostDownloads))
	if requests != s.downloads {
		s.downloads = requests
		s.emit(LimitDownloads{Requests: requests})
	}
}
