package age

import (
	"context"
	"fmt"

	"tabletrail/internal/query"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// With every few reviews the curator also reverts a commit, or changes a schema.
const (
	reviewsPerRevert = 3
	reviewsPerChange = 8
)

// curate does the curator's work in the office after so many syncs, and publishes it.
func (g *grower) curate(ctx context.Context, syncs int) error {
	if err := g.catchUp(ctx, g.head()); err != nil {
		return err
	}
	who := repo.Authorship{Author: curator, Time: g.timeOf(syncs - 1)}
	session := query.NewSession(g.repo, query.Options{})
	defer session.Close()
	err := g.review(ctx, session, who)
	reviews := syncs / g.ReviewEvery
	if err == nil && reviews%reviewsPerRevert == 1 && g.diaryEntry != nil {
		err = g.revert(ctx, who)
	}
	if err == nil && reviews%reviewsPerChange == 2 && syncs < g.Syncs {
		err = g.changeSchema(ctx, session, who, reviews)
	}
	if err != nil {
		return err
	}
	return g.publishCurated(ctx, syncs-1)
}

func (g *grower) review(ctx context.Context, session *query.Session, who repo.Authorship) error {
	if len(g.waiting) == 0 {
		return nil
	}
	const message = "Review the work that waited"
	err := g.repo.Edit(ctx, func(w *repo.Work) error {
		_, err := w.Review(ctx, g.waiting, false, who, message)
		return err
	})
	if err == nil {
		_, err = session.Resolve(ctx, query.Resolution{Take: "theirs"})
	}
	if err != nil {
		return fmt.Errorf("reviewing: %w", err)
	}
	return g.commit(ctx, who, message)
}

func (g *grower) commit(ctx context.Context, who repo.Authorship, message string) error {
	return g.repo.Edit(ctx, func(w *repo.Work) error { return w.Commit(ctx, who, message) })
}

func (g *grower) revert(ctx context.Context, who repo.Authorship) error {
	entry := g.diaryEntry
	g.diaryEntry = nil
	return g.repo.Edit(ctx, func(w *repo.Work) error {
		outcome, err := w.Revert(ctx, entry, 0, who)
		if err == nil && outcome.Conflicts > 0 {
			err = fmt.Errorf("the revert of %q clashes", entry.Message)
		}
		return err
	})
}

func (g *grower) changeSchema(ctx context.Context, session *query.Session, who repo.Authorship, n int) error {
	tables := []string{"sightings", "plots", "gauges"}
	change := fmt.Sprintf("ALTER TABLE %s ADD COLUMN extra_%d TEXT", tables[n/reviewsPerChange%len(tables)], n)
	if _, err := session.Exec(ctx, change); err != nil {
		return err
	}
	return g.commit(ctx, who, change)
}

// publishCurated moves the shared branch to the office's, and removes the review branches that it has taken in.
func (g *grower) publishCurated(ctx context.Context, sync int) error {
	w, err := g.repo.View()
	if err != nil || w.Head.Hash == g.head().Hash {
		return err
	}
	reviewed := g.repo.Graph.Ancestry(g.head())
	l := &landing{sync: sync}
	l.record.Moves = []format.Move{{Ref: repo.MainBranch, Head: w.Head.Hash}}
	for _, src := range g.waiting {
		reviewed.Add(src.Commit)
		l.record.Moves = append(l.record.Moves, format.Move{Ref: src.Name})
	}
	if l.backlog, err = reviewed.Missing(w.Head); err != nil {
		return err
	}
	g.waiting = nil
	g.heads[len(g.heads)-1] = w.Head
	return g.publish(ctx, []*landing{l})
}
