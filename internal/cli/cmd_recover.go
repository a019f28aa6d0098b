package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tabletrail/internal/remote/dial"
	"tabletrail/internal/repo"
)

func (a *app) remoteRecoverCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "recover [NAME]",
		Short: "Let laptops put back what a host has lost",
		Long: `Give a new identity to a host that was restored from a backup, or emptied, or whose log is damaged.
Each laptop's next sync then puts back the branches and tags that it had seen there, merged with what the host has.
Run it once, on a laptop that was told to. A host that has lost nothing which this laptop saw is left as it is.`,
		Example: "  tabletrail remote recover origin && tabletrail sync",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, args []string) error {
			name := argOr(args, 0, repo.Origin)
			host, err := dial.Host(ctx, r, name, nil)
			if err != nil {
				return err
			}
			recovered, err := host.Recover(ctx)
			if err != nil {
				return err
			}
			line := "%s needs no recovery: sync works as usual"
			if recovered {
				line = "%s has a new identity. Run sync here and on each laptop, to put back what it lost"
			}
			return a.report(map[string]bool{"recovered": recovered}, line, name)
		}),
	}
}
