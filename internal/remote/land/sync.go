// Package land is sync: it saves a laptop's commits on the host, has them merged with everyone's, and brings the laptop
// up to date.
//
// To read one sync from top to bottom, start at Sync. It uploads the work (begin), and runs a driver, which carries out
// what package policy decides. The work is saved by a swap that puts it in the queue: this laptop's, or that of the
// lander, whose gate admits the tickets in the inbox. A laptop that has caught up runs a merger, whose batches take
// entries out of the queue again. Last, update moves the laptop's branch.
package land

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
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
	// WaitsWhole says that none of the work has landed. The laptop's branch then stays as it is, unless WentOn says that
	// it has moved to the shared head without that work. Both are known once the laptop has caught up.
	WaitsWhole, WentOn bool
	// SentAgain says why an earlier try to save this work was set aside, if one was.
	SentAgain string
	// Behind says why the laptop is not up to date. It is nil if it is.
	Behind     error
	SwapsTried int
}

// Options say who syncs, and who listens. Each function may be nil, and all but Moved are called at most once.
type Options struct {
	// Who signs the merges that this laptop makes. Its time is that of the call's start.
	Who repo.Authorship
	// Understudy first merges the entries that another laptop may have died of.
	Understudy Understudy
	// Saved is called the moment that the work is safe, and Merged once it is on the shared branch or in review.
	Saved, Merged func(Report)
	// UpToDate is called once the laptop's branch has moved. The sync may then go on, but only for others' sake.
	UpToDate func(Report)
	// Leading is called when the laptop, its own work safe, has begun to land that of others.
	Leading func()
	// Joining is called when the laptop, up to date, begins to join small files for those who come later.
	Joining func()
	// Moved is called whenever the current branch has moved on from a commit, in the step that saves that.
	Moved func(w *repo.Work, was *history.Commit)
}

var (
	// errSetAside ends a driver whose work was taken out of the queue unmerged.
	errSetAside = errors.New("the work was set aside")
	// errBranchGone ends one that finds the shared branch deleted, with the work that it held.
	errBranchGone = errors.New("the shared branch was deleted during the sync")
)

// A syncer is one call of Sync.
type syncer struct {
	client  *remote.Client
	options Options
	began   time.Time
	branch  string
	tip     *history.Commit
	// undecided is the request of the last work that was sent, for as long as it is not saved.
	undecided *remote.Request
	// sentNothing is set if the laptop took the shared branch to hold its work.
	sentNothing bool
	// self is whose work is the laptop's own.
	self repo.Self
	// notes are the laptop's as the sync began, and savedSome is set once anything else than its tip has been saved.
	notes     *repo.Metadata
	savedSome bool
	// claimed is the joining that its swaps have taken on.
	claimed []remote.Stretch
	// jobs does the joining that landers have given it, beside the sync.
	jobs sync.WaitGroup

	// mu guards what follows, and is held while the options' functions are called.
	mu     sync.Mutex
	report Report
	// safe is set while the work is known to be saved.
	safe bool
	// What the options' functions have been told.
	saved, merged, upToDate bool
}

// Sync saves the current branch's commits on the host, has them merged with everyone's, and brings the laptop up to
// date. Once the work is saved it returns no error; Report.Behind says what else went wrong.
func Sync(ctx context.Context, client *remote.Client, o Options) (Report, error) {
	w, err := client.Repo.View()
	if err != nil {
		return Report{}, err
	}
	if err := w.RequireClean(); err != nil {
		return Report{}, err
	}
	s := &syncer{client: client, options: o, began: time.Now(), branch: w.Branch, tip: w.Head}
	s.notes = w.Metadata
	s.self = w.Metadata.Self(o.Who.Author)
	s.report.Commit = w.Head.Hash
	stopBuilding := client.BuildAhead(ctx, s.branch)
	defer stopBuilding()
	defer s.jobs.Wait()
	err = s.run(ctx)
	if errors.Is(err, errSetAside) || errors.Is(err, errBranchGone) {
		err = s.run(ctx)
	}
	if errors.Is(err, errSetAside) {
		err = fmt.Errorf("%w twice, and is safe only on this laptop: %s", err, s.report.SentAgain)
	}
	if !s.safe && s.savedSome && err != nil {
		err = remote.PartlySaved(err)
	}
	if !s.safe {
		return s.report, client.Finish(s.undecided, err)
	}
	if err == nil {
		s.takeLaterWork(ctx)
		err = s.sendAgain(ctx)
	}
	saving := client.Finish(nil, err)
	if !s.upToDate {
		s.report.Behind = cmp.Or(err, saving)
		s.report.Head = client.Mirror.Refs[s.branch]
	}
	if s.upToDate {
		s.tidyCarriers(ctx)
	}
	s.join(ctx)
	s.report.SwapsTried = client.Swaps
	return s.report, nil
}

// run uploads the work, and drives the sync to its end.
func (s *syncer) run(ctx context.Context) error {
	s.safe = false
	s.merged = false
	s.undecided = nil
	s.report.Outcome = NothingToSave
	own, err := s.begin(ctx)
	if err != nil {
		return err
	}
	if own != nil {
		s.report.Outcome = Queued
		s.undecided = own.request
	}
	s.sentNothing = own == nil
	d := newDriver(s.client, job{
		branch:     s.branch,
		own:        own,
		began:      s.client.Current().Generation,
		sign:       s.sign,
		given:      func(job remote.Stretch) { s.startJob(ctx, job) },
		understudy: s.options.Understudy,
		saved:      s.noteSaved,
		decided:    s.noteVerdict,
		leading:    s.noteLeading,
		update:     s.update,
	})
	err = d.run(ctx)
	s.claimed = append(s.claimed, d.swapper.claimed...)
	switch {
	case errors.Is(err, errSetAside):
		s.safe = false
		s.undecided = nil
	case errors.Is(err, remote.ErrRewound) && d.unsaved():
		own.voidTicketIfBaseIsLost()
	case err != nil && !d.unsaved():
		s.noteSaved() // the driver may have failed before it could say so
		s.takeWhatIsMerged(ctx, d.fetched)
	}
	return err
}

// takeWhatIsMerged moves the branch of a laptop that could not have the whole queue merged, as with a key that can
// only read. It is then not up to date, but has all that it can get.
func (s *syncer) takeWhatIsMerged(ctx context.Context, host remote.Fetched) {
	if s.upToDate || ctx.Err() != nil {
		return
	}
	if held, _ := s.client.Reaches(history.Refs{s.branch: host.Refs[s.branch]}, s.tip.Hash); held {
		_ = s.moveTo(ctx, host.Refs) // the sync's own error says why the laptop is behind
	}
}

// takeLaterWork moves the branch once more, if the laptop has fetched more since it was up to date, as a lander does.
func (s *syncer) takeLaterWork(ctx context.Context) {
	refs := s.client.Mirror.Refs
	if !s.upToDate || s.report.WaitsWhole || refs[s.branch] == s.report.Head {
		return
	}
	if s.moveTo(ctx, refs) == nil { // if not, the laptop is up to date all the same
		s.report.Head = refs[s.branch]
	}
}

// join does the joining that the laptop has taken on, once it is up to date. If that fails, a later joiner makes up for it.
func (s *syncer) join(ctx context.Context) {
	if !s.mayJoin() {
		return
	}
	if s.options.Joining != nil {
		s.options.Joining()
	}
	if err := s.client.Join(ctx, s.claimed); err != nil {
		s.client.Options.Trace("joining: %v", err)
	}
}

// startJob joins at once, since other laptops of the storm are waiting for the file.
func (s *syncer) startJob(ctx context.Context, job remote.Stretch) {
	s.jobs.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, longestJob)
		defer cancel()
		err := s.client.DoJob(ctx, job)
		s.client.Options.Trace("joined its job of records %d to %d: %v", job.First, job.Last, err)
	})
}

// longestJob bounds how long a job may keep a sync from ending.
const longestJob = 15 * time.Second

func (s *syncer) mayJoin() bool { return len(s.claimed) > 0 && s.upToDate }

func (s *syncer) sign() repo.Authorship {
	return repo.Authorship{Author: s.options.Who.Author, Time: s.options.Who.Time.Add(time.Since(s.began))}
}

// tell calls one of the options' functions, unless it has been. The lock must be held.
func (s *syncer) tell(told *bool, listener func(Report)) {
	if !*told && listener != nil {
		listener(s.report)
	}
	*told = true
}

func (s *syncer) noteSaved() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.safe = true
	s.tell(&s.saved, s.options.Saved)
	if s.report.Outcome != Queued && len(s.report.Carried) == 0 { // or else update counts those first
		s.tell(&s.merged, s.options.Merged)
	}
}

func (s *syncer) noteVerdict(v format.Verdict) {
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

// update brings the laptop's branch to the shared one, unless all its work is in review.
func (s *syncer) update(ctx context.Context, refs history.Refs) error {
	s.mu.Lock()
	inReview := s.report.Outcome == InReview
	review := refs[s.report.ReviewBranch]
	s.mu.Unlock()
	waitsWhole := false
	if inReview || s.sentNothing && len(s.tip.Parents) > 0 {
		landed, err := s.client.Reaches(history.Refs{s.branch: refs[s.branch]}, s.tip.Hash)
		if err != nil || !landed && (!inReview || s.holdsOnlyRows(review)) {
			return cmp.Or(err, errBranchGone)
		}
		waitsWhole = !landed
	}
	var err error
	wentOn := false
	if waitsWhole {
		wentOn, err = s.goOnWithoutDecisions(ctx, refs)
	} else {
		err = s.moveTo(ctx, refs)
	}
	if err != nil {
		return err
	}
	if err := s.client.Remember(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.report.Head = refs[s.branch]
	s.report.WaitsWhole = waitsWhole
	s.report.WentOn = wentOn
	s.countCarried(refs)
	s.tell(&s.merged, s.options.Merged)
	s.tell(&s.upToDate, s.options.UpToDate)
	return nil
}

// holdsOnlyRows reports whether a review branch's head is that of a split, whose other rows were merged.
func (s *syncer) holdsOnlyRows(review chunk.Hash) bool {
	head, err := s.client.Repo.Graph.Load(review)
	return err == nil && head.WaitsForReview()
}

func (s *syncer) moveTo(ctx context.Context, refs history.Refs) error {
	head, err := s.client.Build(ctx, refs[s.branch])
	if head == nil || err != nil {
		return err
	}
	return s.moveBranch(context.WithoutCancel(ctx), refs, head)
}
