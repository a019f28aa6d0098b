package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tabletrail/internal/history"
	"tabletrail/internal/repo"
)

func (a *app) fetchCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "fetch [REMOTE]",
		Short:   "Download what others have saved, without changing any table here",
		Long:    "Download what others have saved, without changing any table here. Exits 5 if the host can't be reached.",
		Example: "  tabletrail fetch\n  tabletrail diff HEAD origin/main",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, args []string) error {
			name := argOr(args, 0, defaultRemote)
			branches, err := a.fetch(ctx, r, name)
			if err != nil {
				return err
			}
			return a.report(map[string]any{"remote": name, "branches": branches}, "fetched %s", name)
		}),
	}
}

// fetch fetches from a remote, and returns its branches.
func (a *app) fetch(ctx context.Context, r *repo.Repo, name string) (history.Refs, error) {
	host, err := a.connect(ctx, r, name, nil)
	if err == nil {
		err = host.Fetch(ctx)
	}
	if err != nil {
		return nil, err
	}
	notes, err := r.Notes()
	if err != nil {
		return nil, err
	}
	return notes.RemoteBranches(name)
}
