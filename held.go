package tabletrail

import (
	"context"
	"iter"
	"slices"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/split"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
	"tabletrail/internal/storage/chunk"
)

// A HeldRow is one row of trail_held: a change that is saved on the host, and waits there for review.
type HeldRow struct {
	// Table is the name of a table or view.
	Table string
	// RowKey is a JSON array, or empty if a definition waits. Key has the same as values, for a table that has a key.
	RowKey string
	Key    []Value
	// Values are the row that waits, in these Columns. They are nil if its deletion waits.
	Columns []string
	Values  []Value
	// Held is what waits, and Shared what the shared branch has: a row as a JSON object, a definition as SQL, or nothing.
	Held, Shared string

	Author, Reason, Branch string
	// Since is the time of the last commit of its sync.
	Since time.Time
	// Own says that this copy's author wrote it, perhaps under an earlier address.
	Own bool
}

// Held yields the rows that wait to be merged into the current branch, as this copy last heard from the survey's home: all, or
// those of one table. They come in order of branch, table and key. An error ends the sequence.
func (s *State) Held(ctx context.Context, table string) iter.Seq2[*HeldRow, error] {
	reviews, err := inspect.Reviews(s.work, repo.Survey)
	if err != nil {
		return failed[*HeldRow](err)
	}
	return s.heldOn(ctx, reviews, table)
}

// FirstHeld is Held for no more than the first rows of each branch.
func (s *State) FirstHeld(ctx context.Context, table string, most int) iter.Seq2[*HeldRow, error] {
	reviews, err := inspect.Reviews(s.work, repo.Survey)
	if err != nil {
		return failed[*HeldRow](err)
	}
	return func(yield func(*HeldRow, error) bool) {
		for i := range reviews {
			left := most
			for row, err := range s.heldOn(ctx, reviews[i:i+1], table) {
				if left == 0 {
					break
				}
				if !yield(row, err) || err != nil {
					return
				}
				left--
			}
		}
	}
}

func (s *State) heldOn(ctx context.Context, reviews []inspect.Review, table string) iter.Seq2[*HeldRow, error] {
	return func(yield func(*HeldRow, error) bool) {
		if len(reviews) == 0 {
			return
		}
		self, err := s.self()
		if err != nil {
			yield(nil, err)
			return
		}
		for row, err := range inspect.HeldRows(ctx, s.work.Repo.Graph, reviews, table) {
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(heldRowOf(row, self), nil) {
				return
			}
		}
	}
}

func heldRowOf(row inspect.HeldRow, reader repo.Self) *HeldRow {
	held := &HeldRow{
		Table: row.Name, RowKey: row.RowKey, Held: row.Held, Shared: row.Shared,
		Author: row.Author, Reason: row.Reason, Branch: row.Branch, Since: row.Since, Own: reader.Is(row.Author),
	}
	if row.Table == nil {
		return held
	}
	for _, c := range row.Table.Columns {
		held.Columns = append(held.Columns, c.Name)
	}
	for _, v := range row.Values {
		held.Values = append(held.Values, Value(v.Clone()))
	}
	if !row.Table.Keyless() {
		for _, v := range row.KeyValues {
			held.Key = append(held.Key, Value(v.Clone()))
		}
	}
	return held
}

// countHeld returns how many rows wait at home, and how many of those this copy's author wrote. With onlyOwn, the
// first number may leave out other people's branches.
func (s *State) countHeld(ctx context.Context, onlyOwn bool) (all, own int, err error) {
	reviews, err := inspect.Reviews(s.work, repo.Survey)
	if len(reviews) == 0 || err != nil {
		return 0, 0, err
	}
	self, err := s.self()
	if err != nil {
		return 0, 0, err
	}
	for _, review := range reviews {
		coauthored, err := s.isCoauthored(review)
		if err != nil {
			return 0, 0, err
		}
		if onlyOwn && !coauthored && !self.Is(review.Head.Author) {
			continue
		}
		rows, err := split.Count(ctx, s.work.Repo.Graph, review.Shared, review.Head, remote.IsUntried(review.Branch))
		if err != nil {
			return 0, 0, err
		}
		all += rows
		if coauthored {
			if rows, err = s.countOwn(ctx, review); err != nil {
				return 0, 0, err
			}
		} else if !self.Is(review.Head.Author) {
			rows = 0
		}
		own += rows
	}
	return all, own, nil
}

// isCoauthored reports whether a review branch may have rows by others than the author of its last commit.
func (s *State) isCoauthored(review inspect.Review) (bool, error) {
	if h := review.Head.Holding(); h != nil {
		return h.Coauthored, nil
	}
	work, err := s.work.Repo.Graph.Ancestry(review.Shared).Missing(review.Head)
	return slices.ContainsFunc(work, func(c *history.Commit) bool { return c.Author != review.Head.Author }), err
}

// countOwn reads the rows on a review branch, and returns how many this copy's author wrote.
func (s *State) countOwn(ctx context.Context, review inspect.Review) (own int, err error) {
	for row, err := range s.heldOn(ctx, []inspect.Review{review}, "") {
		if err != nil {
			return 0, err
		}
		if row.Own {
			own++
		}
	}
	return own, nil
}

// heldShown is the most held rows that are spelled out after a sync.
const heldShown = 20

// tellHeld completes the report of a sync that began at the commit was. Rows of its work may have been held by this
// sync, or after an earlier one had been closed.
func (db *DB) tellHeld(ctx context.Context, report *SyncReport, was *history.Commit) error {
	s, err := db.State()
	if err != nil {
		return err
	}
	reviews, err := inspect.Reviews(s.work, repo.Survey)
	if len(reviews) == 0 || err != nil {
		return err
	}
	known := db.repo.Graph.Ancestry(was)
	reviews = slices.DeleteFunc(reviews, func(review inspect.Review) bool {
		return review.Branch != report.ReviewBranch && !db.isNewsTo(known, review.Head)
	})
	for row, err := range s.heldOn(ctx, reviews, "") {
		if err != nil {
			return err
		}
		if !row.Own && row.Branch != report.ReviewBranch { // a crew's laptops have each other's work
			continue
		}
		if report.Held = append(report.Held, *row); len(report.Held) == heldShown {
			break
		}
	}
	_, report.OwnHeld, err = s.countHeld(ctx, true)
	return err
}

// isNewsTo reports whether a review holds rows that a history has, and has not seen held back.
func (db *DB) isNewsTo(known *history.Ancestry, review *history.Commit) bool {
	has := func(h chunk.Hash) bool {
		c, _ := known.Find(h) // a commit that can't be read is no news
		return c != nil
	}
	if !review.WaitsForReview() || has(review.Parents[0]) {
		return false
	}
	backlog, _ := db.repo.Graph.BacklogOf(review.Holding())
	return slices.ContainsFunc(backlog, func(c *history.Commit) bool { return c.Holding() == nil && has(c.Hash) })
}
