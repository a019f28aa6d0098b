package cli

import (
	"github.com/spf13/cobra"

	"tabletrail"
)

func (a *app) initCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "init [DIR]",
		Short:   "Make an empty database",
		Example: "  tabletrail init survey",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := a.path(argOr(args, 0, "."))
			db, err := tabletrail.Init(cmd.Context(), dir)
			if err == nil {
				err = db.Close()
			}
			if err != nil {
				return err
			}
			return a.report(map[string]string{"folder": dir}, "made an empty database in %s", dir)
		},
	}
}
