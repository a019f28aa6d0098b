package tabletrail

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// countRows counts the rows of a sync that began with the database as it was before. It reads commits alone.
func (db *DB) countRows(report *SyncReport, before *repo.Work, remoteName string) error {
	g := db.repo.Graph
	after, err := db.repo.View()
	if err != nil {
		return err
	}
	if report.RowsReceived, err = rowsReceived(g, before.Head, after.Head); report.Outcome == NothingToSave || err != nil {
		return err
	}
	unsaved, _, err := inspect.Unsaved(before, remoteName)
	if err != nil {
		return err
	}
	unsaved = slices.DeleteFunc(unsaved, isAboutMembers)
	for _, c := range unsaved {
		if c.Holding() == nil {
			n := c.Rows()
			report.RowCounts.Added += n.Added
			report.RowCounts.Changed += n.Changed
			report.RowCounts.Deleted += n.Deleted
		}
	}
	report.RowsSent, err = g.RowsIn(history.Backward(unsaved))
	return err
}

// rowsReceived counts the rows of the commits that a branch has gained, but for those about members.
func rowsReceived(g *history.Graph, before, after *history.Commit) (int64, error) {
	const far = 2000 // the index's totals pay only for a long way
	if after.Height > before.Height+far {
		return g.RowsGained(before, after, history.TagJoins, history.TagMembers)
	}
	return g.RowsIn(g.Ancestry(before).Outside(nil, after), history.TagJoins, history.TagMembers)
}

// restLanded reports whether a sync whose rows wait has changed the shared branch all the same.
func (s *State) restLanded(ctx context.Context, report SyncReport, remoteName string) (bool, error) {
	if report.Outcome != InReview || report.WaitsWhole {
		return false, nil
	}
	g := s.work.Repo.Graph
	review, err := s.work.RemoteHead(remoteName, report.ReviewBranch)
	if review == nil || !review.WaitsForReview() || len(review.Holding().Bases) != 1 {
		return err == nil, err
	}
	base, err := g.Load(review.Holding().Bases[0])
	if err != nil {
		return false, err
	}
	rest, err := g.Load(review.Parents[0])
	if err != nil {
		return false, err
	}
	delta, err := g.Delta(ctx, base, rest)
	if err != nil {
		return false, err
	}
	for _, t := range delta.Tables {
		for _, err := range t.Rows {
			return err == nil, err
		}
	}
	return delta.From.Hash() != delta.To.Hash(), nil
}
