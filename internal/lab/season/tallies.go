package season

import (
	"context"
	"fmt"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/files"
	"tabletrail/internal/query"
	"tabletrail/internal/repo"
)

// Counting says how a season's laptops keep tallies. Each backlog changes one of them, mostly by adding 1.
type Counting struct {
	// Tallies is the number of COUNTERs, which may be 0.
	Tallies int
	// Typed and Imported are the percentages of backlogs that type a new total instead, or import it from a file.
	Typed, Imported int
	// Recounts makes such a total the true one, whatever the laptop shows. Otherwise it is one more than it shows.
	Recounts bool
}

// CountResult is what became of the tallies.
type CountResult struct {
	// CountClashes is how many of the conflict rows were over a tally, and AddedUp how many of those the answer add settled.
	CountClashes, AddedUp int
	// Sightings is what all tallies should come to in the end, and Counted what they do.
	Sightings, Counted int64
}

// commitTally commits a change to one tally on top of a laptop's backlog.
func (s *season) commitTally(ctx context.Context, head *history.Commit) (tip *history.Commit, err error) {
	if s.Tallies == 0 {
		return head, nil
	}
	if err := s.repo.Edit(ctx, func(w *repo.Work) error { return w.MoveTo(ctx, head) }); err != nil {
		return nil, err
	}
	if err := s.changeTally(ctx, s.random.IntN(s.Tallies)); err != nil {
		return nil, err
	}
	err = s.repo.Edit(ctx, func(w *repo.Work) (err error) {
		if w.Dirty() {
			err = w.Commit(ctx, s.sign(head.Author), "Tally")
		}
		tip = w.Head
		return err
	})
	return tip, err
}

func (s *season) changeTally(ctx context.Context, id int) error {
	way := s.random.IntN(100)
	adds := way >= s.Typed+s.Imported
	total := s.seen[id]
	if adds || !s.Recounts {
		shown, err := s.number(ctx, "SELECT n FROM tallies WHERE id = ?", id)
		if err != nil {
			return err
		}
		total = shown + 1
		s.seen[id]++
		s.Sightings++
	}
	var err error
	switch {
	case adds:
		_, err = s.session.Exec(ctx, "UPDATE tallies SET n = n + 1 WHERE id = ?", id)
	case way < s.Typed:
		_, err = s.session.Exec(ctx, "UPDATE tallies SET n = ? WHERE id = ?", total, id)
	default:
		file := strings.NewReader(fmt.Sprintf("id,n\n%d,%d\n", id, total))
		_, err = files.Import(ctx, s.repo, "tallies", file, files.ImportOptions{Mode: files.Update, Base: files.BaseNow, SameAs: files.SameAsNone})
	}
	return err
}

// settleTallies answers the conflict rows over tallies, as a curator would who knows what a typed total means.
func (s *season) settleTallies(ctx context.Context) error {
	clashes, err := s.number(ctx, "SELECT count(*) FROM trail_conflicts_tallies")
	if clashes == 0 || err != nil {
		return err
	}
	s.CountClashes += int(clashes)
	if s.Recounts {
		_, err := s.session.Exec(ctx, "UPDATE trail_conflicts_tallies SET take = 'ours'")
		return err
	}
	added, err := s.session.Resolve(ctx, query.Resolution{Take: "add", Filter: query.ConflictFilter{Table: "tallies"}})
	if err != nil {
		return err
	}
	s.AddedUp += added.Settled
	_, err = s.session.Exec(ctx, "UPDATE trail_conflicts_tallies SET value = ours + theirs - base")
	return err
}

// sumTallies notes what the shared branch has counted.
func (s *season) sumTallies(ctx context.Context) (err error) {
	if err = s.repo.Edit(ctx, func(w *repo.Work) error { return w.MoveTo(ctx, s.shared) }); err == nil {
		s.Counted, err = s.number(ctx, "SELECT coalesce(sum(n), 0) FROM tallies")
	}
	return err
}

// number returns the one value that a query gives.
func (s *season) number(ctx context.Context, sql string, args ...any) (int64, error) {
	rows, err := s.session.Query(ctx, sql, args...)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	if !rows.Next() {
		return 0, rows.Err()
	}
	return rows.Values()[0].Int(), nil
}
