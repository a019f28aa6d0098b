package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tabletrail/internal/chunk"
	"tabletrail/internal/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

func (a *app) reviewCommand() *cobra.Command {
	var list bool
	var from string
	cmd := &cobra.Command{
		Use:   "review [BRANCH...] [--list]",
		Short: "Open the work that waits for review as one merge",
		Long: `Bring this branch up to date, then open the branches that sync saved for review as one merge, in name order.
"Ours" is the shared branch. It exits 3 while conflict rows remain: settle them, then commit and sync.
Exits 5 if the host can't be reached.`,
		Example: `  tabletrail review --list
  tabletrail review
  tabletrail review review/ana-3fa9c2d81b07`,
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, args []string) error {
			before, err := r.View()
			if err == nil && !list {
				err = readyToMerge(ctx, before)
			}
			if err != nil {
				return err
			}
			branches, err := a.fetch(ctx, r, from)
			if err != nil {
				return err
			}
			waiting, err := reviewSources(r, branches, from, before.Branch, args)
			if err != nil {
				return err
			}
			if list {
				return a.listReviews(r, branches[before.Branch], from, waiting)
			}
			return a.merging(ctx, r, func(w *repo.Work, who repo.Signature) (repo.MergeOutcome, error) {
				return a.review(ctx, w, who, from, before.Branch, branches, waiting)
			})
		}),
	}
	cmd.Flags().BoolVar(&list, "list", false, "only show what is waiting")
	cmd.Flags().StringVar(&from, "remote", defaultRemote, "the `name` of the host")
	return cmd
}

// readyToMerge refuses uncommitted changes, and an open merge. If that has conflict rows, the error says so.
func readyToMerge(ctx context.Context, w *repo.Work) error {
	open, err := w.OpenMerge(ctx)
	switch {
	case err == nil && open.Count() > 0:
		return fmt.Errorf("a merge is open already, and %w", repo.MergeOutcome{Conflicts: open.Count()}.Err())
	case err == nil || errors.Is(err, repo.ErrNoMerge):
		return w.RequireClean()
	default:
		return err
	}
}

// reviewSources returns, in order of name, the chosen branches that wait to be merged into a shared one, or all of them.
func reviewSources(r *repo.Repo, branches history.Refs, from, shared string, chosen []string) (sources []repo.Source, err error) {
	waiting := remote.Reviews(branches, shared)
	is := func(name, given string) bool {
		return name == strings.TrimPrefix(given, from+"/") || strings.HasSuffix(name, "/"+given)
	}
	for _, given := range chosen {
		if !slices.ContainsFunc(waiting, func(name string) bool { return is(name, given) }) {
			return nil, fmt.Errorf("no branch %s waits to be merged into %s: review --list shows those that do", given, shared)
		}
	}
	for _, name := range waiting {
		if len(chosen) > 0 && !slices.ContainsFunc(chosen, func(given string) bool { return is(name, given) }) {
			continue
		}
		c, err := r.Graph.Load(branches[name])
		if err != nil {
			return nil, err
		}
		sources = append(sources, repo.Source{Name: from + "/" + name, Commit: c})
	}
	return sources, nil
}

func (a *app) review(ctx context.Context, w *repo.Work, who repo.Signature, from, shared string, branches history.Refs, waiting []repo.Source) (repo.MergeOutcome, error) {
	if w.Branch != shared {
		return repo.MergeOutcome{}, errSwitched(w)
	}
	pulled, err := pullInto(ctx, w, who, from, shared, branches)
	if err != nil {
		return pulled, err
	}
	if pulled.Conflicts > 0 {
		a.tell("This laptop's own commits clash with %s/%s. Settle that and commit, then run review again.", from, shared)
		return pulled, nil
	}
	if len(waiting) == 0 {
		a.tell("Nothing waits for review.")
		return pulled, nil
	}
	message := "Review the work that clashed\n"
	for _, src := range waiting {
		message += "\n" + src.Name
	}
	outcome, err := w.MergeAll(ctx, waiting, who, message)
	if err == nil && outcome.Conflicts == 0 {
		a.tell("All of it is merged on this laptop. Sync to finish the review.")
	}
	return outcome, err
}

func (a *app) listReviews(r *repo.Repo, shared chunk.Hash, from string, waiting []repo.Source) error {
	type entry struct {
		Branch  string     `json:"branch"`
		Head    chunk.Hash `json:"head"`
		Author  string     `json:"author"`
		Time    time.Time  `json:"time"`
		Commits int        `json:"commits"`
	}
	landed := r.Graph.Ancestry()
	if !shared.IsZero() {
		head, err := r.Graph.Load(shared)
		if err != nil {
			return err
		}
		landed.Add(head)
	}
	entries, lines := []entry{}, []string{}
	for _, src := range waiting {
		commits, err := landed.Missing(src.Commit)
		if err != nil {
			return err
		}
		e := entry{strings.TrimPrefix(src.Name, from+"/"), src.Commit.Hash, src.Commit.Author, src.Commit.Time.UTC(), len(commits)}
		entries = append(entries, e)
		lines = append(lines, fmt.Sprintf("%s  %s  %s  commits: %d", e.Branch, e.Time.Format("2006-01-02 15:04 MST"), e.Author, e.Commits))
	}
	return a.report(map[string]any{"branches": entries}, "%s", cmp.Or(strings.Join(lines, "\n"), "nothing waits for review"))
}
