// Package season plays months of a survey's syncs and reviews in one database, to measure what holding work costs its
// people. Merges, splits and reviews are the product's own. There is no host and no link, and a sync takes no time.
package season

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/query"
	"tabletrail/internal/repo"
)

// Settings describe a season.
type Settings struct {
	Seed    uint64
	Laptops int
	Days    int
	// SyncEvery and ReviewEvery are in days.
	SyncEvery, ReviewEvery int
	// NewRows is how many rows each backlog adds. It also corrects a cell in one of HotRows rows.
	NewRows, HotRows int
	HoldBacklog      bool
	Counting
}

// A Result is what a season came to. Times are in days.
type Result struct {
	Syncs, SyncsInReview int
	// Rows counts the row changes that were saved, and RowsHeld those that did not land with their own sync.
	Rows, RowsHeld int
	// Clashes counts the conflict rows that the curator settled.
	Clashes int
	// MostCutOff is the most laptops, at one time, whose last sync left them without the others' work.
	MostCutOff int
	// Ages has, for each laptop and day and in rising order, how long it has been since its tables had everyone's work.
	Ages []float64
	CountResult
}

type laptop struct {
	head *history.Commit
	// current is when it last got the shared tables.
	current float64
	cutOff  bool
}

type season struct {
	Settings
	Result
	repo    *repo.Repo
	session *query.Session
	random  *rand.Rand
	laptops []laptop
	shared  *history.Commit
	reviews []*history.Commit
	// seen holds the true total of each tally.
	seen map[int]int64
	// now is in days.
	now float64
}

// Play plays a season in a new database, and checks that every new row is on the shared branch in the end.
func Play(ctx context.Context, dir string, settings Settings) (Result, error) {
	r, err := repo.Init(ctx, dir, repo.Authorship{Author: "office"}, repo.Options{})
	if err != nil {
		return Result{}, err
	}
	defer r.Close()
	s := &season{Settings: settings, repo: r, session: query.NewSession(r, query.Options{}), random: rand.New(rand.NewPCG(settings.Seed, 0))}
	defer s.session.Close()
	s.seen = map[int]int64{}
	if err := s.found(ctx); err != nil {
		return Result{}, err
	}
	for day := 1; day <= s.Days; day++ {
		if err := s.playDay(ctx, day); err != nil {
			return Result{}, fmt.Errorf("day %d: %w", day, err)
		}
	}
	slices.Sort(s.Ages)
	if err := s.review(ctx); err != nil {
		return Result{}, err
	}
	if err := s.sumTallies(ctx); err != nil {
		return Result{}, err
	}
	return s.Result, s.checkRows(ctx)
}

// playDay has a share of the laptops sync, spread over the day. The review is in the evening.
func (s *season) playDay(ctx context.Context, day int) error {
	for i := day % s.SyncEvery; i < s.Laptops; i += s.SyncEvery {
		s.now = float64(day-1) + float64(i)/float64(s.Laptops)
		if err := s.sync(ctx, i); err != nil {
			return err
		}
	}
	s.now = float64(day)
	cutOff := 0
	for _, l := range s.laptops {
		s.Ages = append(s.Ages, s.now-l.current)
		if l.cutOff {
			cutOff++
		}
	}
	s.MostCutOff = max(s.MostCutOff, cutOff)
	if day%s.ReviewEvery == 0 {
		return s.review(ctx)
	}
	return nil
}

func (s *season) sign(author string) repo.Authorship {
	return repo.Authorship{Author: author, Time: time.Unix(int64(s.now*24*60*60), 0)}
}

func (s *season) sync(ctx context.Context, i int) (err error) {
	l := &s.laptops[i]
	if l.head, err = s.commitBacklog(ctx, i); err != nil {
		return err
	}
	if l.head, err = s.commitTally(ctx, l.head); err != nil {
		return err
	}
	out, err := s.land(ctx, l.head)
	if err != nil {
		return err
	}
	s.Syncs++
	changed := s.NewRows + 1 + min(s.Tallies, 1)
	s.Rows += changed
	s.RowsHeld += min(out.Rows, changed) // a backlog that waits whole has earlier ones in it
	if out.Waits != nil {
		s.SyncsInReview++
	}
	if l.cutOff = out.Lands == nil; !l.cutOff {
		l.head = s.shared
		l.current = s.now
	}
	return nil
}

// land does with a backlog what a lander does.
func (s *season) land(ctx context.Context, tip *history.Commit) (out split.Outcome, err error) {
	g := s.repo.Graph
	m, err := merge.Start(ctx, g, s.shared)
	if err != nil {
		return out, err
	}
	splitter := &split.Splitter{Graph: g, Rules: rules.Rules{HoldBacklog: s.HoldBacklog}}
	if out, err = splitter.Split(ctx, m, tip); err != nil {
		return out, err
	}
	// A laptop's new work takes the place of what it had in review.
	own := g.Ancestry(tip)
	s.reviews = slices.DeleteFunc(s.reviews, func(c *history.Commit) bool {
		has, _ := own.Contains(c) // the merge has read these commits
		return has
	})
	if out.Waits != nil {
		s.reviews = append(s.reviews, out.Waits)
	}
	if out.Lands == nil {
		return out, nil
	}
	if _, err := m.Add(ctx, out.Lands, ""); err != nil {
		return out, err
	}
	s.shared, err = m.Commit(ctx, history.Draft{Author: "lander", Fields: history.Fields{{Tag: history.TagLanded}}})
	return out, err
}

// review settles each branch in turn, for one side or the other.
func (s *season) review(ctx context.Context) error {
	for _, head := range s.reviews {
		var outcome repo.MergeOutcome
		err := s.edit(ctx, func(w *repo.Work) (err error) {
			if err = w.MoveTo(ctx, s.shared); err == nil {
				outcome, err = w.MergeAll(ctx, []repo.Source{{Name: "review", Commit: head}}, s.sign("curator"), "Merge review")
			}
			return err
		})
		if err == nil && outcome.Conflicts > 0 {
			err = s.settle(ctx)
		}
		if err != nil {
			return err
		}
		s.Clashes += outcome.Conflicts
	}
	s.reviews = nil
	return nil
}

func (s *season) settle(ctx context.Context) error {
	if err := s.settleTallies(ctx); err != nil {
		return err
	}
	if _, err := s.session.Resolve(ctx, query.Resolution{Take: [...]string{"ours", "theirs"}[s.random.IntN(2)]}); err != nil {
		return err
	}
	return s.edit(ctx, func(w *repo.Work) error { return w.Commit(ctx, s.sign("curator"), "Review") })
}

// edit changes the curator's copy, whose head becomes the shared one.
func (s *season) edit(ctx context.Context, change func(*repo.Work) error) error {
	return s.repo.Edit(ctx, func(w *repo.Work) error {
		err := change(w)
		s.shared = w.Head
		return err
	})
}
