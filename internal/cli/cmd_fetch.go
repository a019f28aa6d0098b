package cli

import (
	"context"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) fetchCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "fetch [REMOTE]",
		Short:   "Download what others have saved, without changing any table here",
		Long:    "Download what others have saved, without changing any table here. Exits 5 if the host can't be reached.",
		Example: "  tabletrail fetch\n  tabletrail diff HEAD origin/main",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			name := argOr(args, 0, db.UsualRemote())
			branches, err := db.Fetch(ctx, name)
			if err != nil {
				return err
			}
			queued, err := db.Queued(name)
			if err != nil {
				return err
			}
			line := "fetched " + name
			if queued > 0 {
				line += "\n" + queuedLine(queued)
			}
			return a.report(map[string]any{"remote": name, "branches": branches, "queued": queued}, "%s", line)
		}),
	}
}
