package cli

import (
	"github.com/spf13/cobra"

	"tabletrail"
)

func (a *app) cloneCommand() *cobra.Command {
	var o tabletrail.CloneOptions
	cmd := &cobra.Command{
		Use:     "clone URL DIR [--seed DB]",
		Short:   "Make a full copy of a shared database",
		Long:    "Make a full copy of a shared database. If it is cut short, run it again: it goes on from where it was.",
		Example: "  tabletrail clone s3://surveys/rivers rivers\n  tabletrail clone s3://surveys/rivers rivers --seed /media/usb/rivers",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			suitAClone()
			dir := a.path(args[1])
			db, err := tabletrail.Clone(cmd.Context(), args[0], dir, o)
			if err == nil {
				a.tellWhatLandedWrongly(db)
				err = db.Close()
			}
			if err != nil {
				return err
			}
			return a.report(map[string]string{"folder": dir}, "cloned into %s", dir)
		},
	}
	cmd.Flags().StringVar(&o.Seed, "seed", "", "take what can be had from the copy in this `folder`, and fetch only the rest")
	cmd.Flags().StringVar(&o.Endpoint, "endpoint", "", "the `URL` of an S3 host other than AWS, or several with commas between")
	return cmd
}
