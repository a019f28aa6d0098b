package committing

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/laptop/news"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Merged is what a merge did.
type Merged struct {
	repo.MergeOutcome
	// Head is the branch's commit afterwards.
	Head chunk.Hash
	// Notes are lines for the person, and News is what came in about their work.
	Notes []string
	News  []news.Item
}

// Merge merges revisions into the current branch, cell by cell and as one merge, and commits unless something clashes.
func Merge(ctx context.Context, l *laptop.Laptop, message string, revisions ...string) (Merged, error) {
	return MergeBy(ctx, l, func(w *repo.Work, who repo.Authorship) (repo.MergeOutcome, error) {
		sources := make([]repo.Source, len(revisions))
		for i, name := range revisions {
			c, err := w.Resolve(name)
			if err != nil {
				return repo.MergeOutcome{}, err
			}
			sources[i] = repo.Source{Name: name, Commit: c}
		}
		branches, err := w.Metadata.RemoteBranches(w.Metadata.LatestHome())
		if err != nil {
			return repo.MergeOutcome{}, err
		}
		if err := gate.RequireCuratorToMerge(ctx, l, w, branches, sources...); err != nil {
			return repo.MergeOutcome{}, err
		}
		return w.MergeShared(ctx, sources, branches, who, cmp.Or(message, "Merge "+strings.Join(revisions, ", ")))
	})
}

// Revert undoes one commit with a new one, in some tables or in all, and keeps all later work.
func Revert(ctx context.Context, l *laptop.Laptop, revision string, parent int, tables ...string) (Merged, error) {
	return MergeBy(ctx, l, func(w *repo.Work, who repo.Authorship) (repo.MergeOutcome, error) {
		c, err := w.Resolve(revision)
		if err != nil {
			return repo.MergeOutcome{}, err
		}
		return w.Revert(ctx, c, parent, who, tables...)
	})
}

// Pull fetches, and merges a remote's branch into the current one, which an empty name stands for.
func Pull(ctx context.Context, l *laptop.Laptop, remote, branch string) (Merged, error) {
	before, err := l.Repo.View()
	if err == nil {
		err = before.RequireClean()
	}
	if err != nil {
		return Merged{}, err
	}
	remote = cmp.Or(remote, l.UsualRemote())
	branch = cmp.Or(branch, before.Branch)
	branches, err := l.FetchNewest(ctx, remote)
	if err != nil {
		return Merged{}, err
	}
	return MergeBy(ctx, l, func(w *repo.Work, who repo.Authorship) (repo.MergeOutcome, error) {
		return PullInto(ctx, l, w, who, before.Branch, remote, branch, branches)
	})
}

// PullInto merges one of the branches that were fetched from a remote, if the current branch is still into.
func PullInto(ctx context.Context, l *laptop.Laptop, w *repo.Work, who repo.Authorship, into, remote, branch string, branches history.Refs) (repo.MergeOutcome, error) {
	if w.Branch != into {
		return repo.MergeOutcome{}, remedy.Retry.For(fmt.Errorf("the current branch was switched to %s during the download", w.Branch), ": try again")
	}
	if _, ok := branches[branch]; !ok {
		return repo.MergeOutcome{}, fmt.Errorf("%s has no branch %s", remote, branch)
	}
	theirs, err := w.Repo.Graph.Load(branches[branch])
	if err != nil {
		return repo.MergeOutcome{}, err
	}
	source := repo.Source{Name: remote + "/" + branch, Commit: theirs}
	if err := gate.RequireCuratorToMerge(ctx, l, w, branches, source); err != nil {
		return repo.MergeOutcome{}, err
	}
	return w.MergeShared(ctx, []repo.Source{source}, branches, who, "Merge "+source.Name)
}

// MergeBy runs something that merges, and saves what it did.
func MergeBy(ctx context.Context, l *laptop.Laptop, run func(*repo.Work, repo.Authorship) (repo.MergeOutcome, error)) (result Merged, err error) {
	err = l.Edit(ctx, func(w *repo.Work, who repo.Authorship) error {
		was := w.Head
		outcome, err := run(w, who)
		result = Merged{MergeOutcome: outcome, Head: w.Head.Hash}
		if err == nil {
			result.News = news.Keep(w, who.Author, was, w.Head)
			result.Notes = news.Notes(result.News)
		}
		return err
	})
	if err != nil {
		return Merged{}, err
	}
	return result, nil
}
