package land

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Outcome is what became of a laptop's commits.
type Outcome string

// The outcomes of a sync.
const (
	Landed        Outcome = "landed"
	NothingToSave Outcome = "nothing-to-save"
	InReview      Outcome = "in-review"
	// Queued work is saved, and has not been merged yet. Any later sync, of any laptop, merges it.
	Queued Outcome = "queued"
)

// A Report is the result of a sync.
type Report struct {
	Outcome Outcome
	// AtHome says that the host is the survey's home. On a carrier, work is not yet in the survey whatever the outcome.
	AtHome bool
	// Carried are the syncs from carriers that went first, in order. Once the laptop is up to date, the outcome counts
	// those that are its own.
	Carried []Carried
	// Commit is the laptop's last commit before the call, and Head the shared branch's head as last seen.
	Commit, Head chunk.Hash
	// ReviewBranch, Conflicts and HeldRows are set for InReview.
	ReviewBranch string
	Conflicts    int
	HeldRows     int
	// ByRule says that a rule holds some of it.
	ByRule bool
	// WaitsWhole says that none of the work has landed. The laptop's branch then stays as it is, unless WentOn says that
	// it has moved to the shared head without that work. That is known once the laptop has caught up.
	WaitsWhole, WentOn bool
	// SentAgain says why an earlier try to save this work was set aside, if one was.
	SentAgain string
	// Behind says why the laptop is not up to date. It is nil if it is.
	Behind error
	// Unread is set if the host has saved work that no lander could read. The laptop then lacks that, whatever Behind says.
	Unread error
	// LargeWaits wraps ErrLargeWaits if the laptop is up to date, but for a large entry that is still in the queue.
	LargeWaits error
	// Undone says what was left undone beside the laptop's own work, such as upgrading the host, or sending other work again.
	Undone     error
	SwapsTried int
}

// A stage is how far a sync has come. It goes back only if the work must be sent again.
type stage int

const (
	unsaved stage = iota
	// saved: the log names the work.
	saved
	// merged: the work has its verdict.
	merged
	// upToDate: the laptop's branch has moved.
	upToDate
)

// reach moves the sync on to a stage, and tells the options' functions of each that it passes. The lock must be held.
func (s *syncer) reach(to stage) {
	listeners := [...]func(Report){saved: s.options.Saved, merged: s.options.Merged, upToDate: s.options.UpToDate}
	for s.stage < to {
		s.stage++
		s.wasSaved = true
		if listener := listeners[s.stage]; listener != nil {
			listener(s.report)
		}
		s.options.Saved = nil // work that is sent again was called saved before
	}
}

func (s *syncer) noteSaved() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reach(saved)
	if s.report.Outcome != Queued && len(s.report.Carried) == 0 { // or else update counts those first
		s.reach(merged)
	}
}

// orFirstTry returns the verdict on an earlier try to send some of this work, if that has held rows during this sync and
// the rest has landed.
func (s *syncer) orFirstTry(v format.Verdict) format.Verdict {
	if v.Outcome != format.AlreadyThere && v.Outcome != format.Landed || s.undecided == nil {
		return v
	}
	for _, held := range s.undecided.HeldMeanwhile {
		isFirstTry := func(sent repo.Sent) bool {
			if sent.Request != held.Request.String() || sent.Branch != s.branch {
				return false
			}
			tip, err := s.client.Repo.Graph.Load(sent.Tip)
			return err == nil && s.buildsOn(tip)
		}
		if !held.Whole && slices.ContainsFunc(s.notes.Remotes[s.client.Name].Sent, isFirstTry) {
			return held
		}
	}
	return v
}

func (s *syncer) noteVerdict(v format.Verdict) {
	s.noteBundle(s.bundle, v)
	v = s.orFirstTry(v)
	s.mu.Lock()
	switch v.Outcome {
	case format.Landed:
		s.report.setOutcome(Landed, v)
	case format.AlreadyThere:
		s.report.setOutcome(NothingToSave, v)
	case format.InReview:
		s.report.setOutcome(InReview, v)
	case format.SetAside:
		s.report.SentAgain = v.Reason
	}
	s.mu.Unlock()
	if v.Outcome != format.SetAside {
		s.noteSaved()
	}
}

func (r *Report) setOutcome(outcome Outcome, v format.Verdict) {
	r.Outcome = outcome
	r.ReviewBranch = v.Branch
	r.Conflicts = v.Clashes
	r.HeldRows = v.Held
	r.WaitsWhole = v.Whole
	r.ByRule = v.ByRule
}

// notePutBack takes the verdict on a commit that the host had lost. If that is the laptop's own, and some of it is
// held, nothing is left to send, and this is the sync's outcome.
func (s *syncer) notePutBack(branch string, tip *history.Commit, v format.Verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v.Outcome == format.InReview && branch == s.branch && tip.Hash == s.tip.Hash {
		s.report.setOutcome(InReview, v)
	}
}

func (s *syncer) noteLeading() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.options.Leading != nil {
		s.options.Leading()
	}
}

// endMerged tells of a verdict that was waiting for update to count the carried work, in a sync that didn't get so far.
func (s *syncer) endMerged() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stage == saved && s.report.Outcome != Queued {
		s.countCarried(s.client.Mirror.Refs)
		s.reach(merged)
	}
}
