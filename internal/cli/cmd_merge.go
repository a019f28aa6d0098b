package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"tabletrail/internal/chunk"
	"tabletrail/internal/repo"
)

func (a *app) mergeCommand() *cobra.Command {
	var abort bool
	var message string
	cmd := &cobra.Command{
		Use:   "merge REV... | merge --abort",
		Short: "Merge other work into this branch, cell by cell",
		Long: "Merge other work into this branch, cell by cell, and commit if nothing clashes.\n" +
			"Otherwise it exits 3 and leaves conflict rows: settle them, then commit, or drop the merge with --abort.",
		Example: `  tabletrail merge lab-results
  tabletrail merge origin/main
  tabletrail merge --abort`,
		Args: func(_ *cobra.Command, args []string) error {
			if abort == (len(args) > 0) {
				return errors.New("give either a revision to merge, or --abort")
			}
			return nil
		},
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, args []string) error {
			if abort {
				if err := r.Edit(ctx, func(w *repo.Work) error { return w.AbortMerge(ctx) }); err != nil {
					return err
				}
				return a.report(map[string]any{"outcome": "aborted"}, "dropped the merge")
			}
			return a.merging(ctx, r, func(w *repo.Work, who repo.Signature) (repo.MergeOutcome, error) {
				sources := make([]repo.Source, len(args))
				for i, name := range args {
					c, err := w.Resolve(name)
					if sources[i] = (repo.Source{Name: name, Commit: c}); err != nil {
						return repo.MergeOutcome{}, err
					}
				}
				return w.MergeAll(ctx, sources, who, cmp.Or(message, "Merge "+strings.Join(args, ", ")))
			})
		}),
	}
	cmd.Flags().BoolVar(&abort, "abort", false, "drop the open merge, and put the tables back as they were")
	cmd.Flags().StringVarP(&message, "message", "m", "", "the message of a clean merge's commit")
	return cmd
}

// merging runs a command that merges, saves what it did, and reports how it ended.
func (a *app) merging(ctx context.Context, r *repo.Repo, run func(*repo.Work, repo.Signature) (repo.MergeOutcome, error)) error {
	var done struct {
		repo.MergeOutcome
		Head chunk.Hash `json:"head"`
	}
	err := r.Edit(ctx, func(w *repo.Work) error {
		who, err := repo.Sign(w.Notes.Config)
		if err == nil {
			done.MergeOutcome, err = run(w, who)
		}
		done.Head = w.Head.Hash
		return err
	})
	if err != nil {
		return err
	}
	line := map[repo.MergeKind]string{
		repo.UpToDate:    "nothing to change; still at %s",
		repo.FastForward: "fast-forwarded to %s",
		repo.Merged:      "committed %s",
	}[done.Kind]
	return cmp.Or(a.report(done, line, done.Head.Short()), done.Err())
}
