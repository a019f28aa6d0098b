package syncing

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/roster"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// countRows counts the rows of a sync that began with the database as it was before.
func countRows(ctx context.Context, l *laptop.Laptop, report *Report, before *repo.Work, remoteName string) error {
	g := l.Repo.Graph
	after, err := l.Repo.View()
	if err != nil {
		return err
	}
	if report.RowsReceived, err = rowsReceived(g, before.Head, after.Head); report.Outcome == land.NothingToSave || err != nil {
		return err
	}
	unsaved, _, err := inspect.NeverSaved(before, remoteName)
	if err != nil {
		return err
	}
	unsaved = slices.DeleteFunc(unsaved, roster.IsAboutMembers)
	for _, c := range unsaved {
		if c.Holding() != nil {
			continue
		}
		n, err := rowsOf(ctx, g, c)
		if err != nil {
			return err
		}
		report.RowCounts.Added += n.Added
		report.RowCounts.Changed += n.Changed
		report.RowCounts.Deleted += n.Deleted
	}
	report.RowsSent, err = g.RowsIn(history.Backward(unsaved))
	return err
}

// rowsOf returns how many rows a commit added, changed and deleted. It reads them only if the commit doesn't say.
func rowsOf(ctx context.Context, g *history.Graph, c *history.Commit) (n table.Counts, err error) {
	if c.KnowsRows() {
		return c.Rows(), nil
	}
	diff, err := inspect.Commit(ctx, g, c)
	if err != nil {
		return n, err
	}
	tables, err := diff.Summarize(ctx)
	for _, t := range tables {
		n.Added += t.Added
		n.Changed += t.Changed
		n.Deleted += t.Deleted
	}
	return n, err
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
func restLanded(ctx context.Context, w *repo.Work, report Report, remoteName string) (bool, error) {
	if report.Outcome != land.InReview || report.WaitsWhole {
		return false, nil
	}
	g := w.Repo.Graph
	review, err := w.RemoteHead(remoteName, report.ReviewBranch)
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
