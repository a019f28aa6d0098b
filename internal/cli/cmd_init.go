package cli

import (
	"github.com/spf13/cobra"

	"tabletrail/internal/repo"
)

func (a *app) initCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "init [DIR]",
		Short:   "Make an empty database",
		Example: "  tabletrail init survey",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := a.path(append(args, ".")[0])
			who, err := repo.Sign(nil)
			if err != nil {
				return err
			}
			r, err := repo.Init(cmd.Context(), dir, who, a.options())
			if err != nil {
				return err
			}
			if err := r.Close(); err != nil {
				return err
			}
			return a.report(map[string]string{"folder": dir}, "made an empty database in %s", dir)
		},
	}
}
