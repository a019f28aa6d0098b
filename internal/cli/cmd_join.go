package cli

import (
	"github.com/spf13/cobra"

	"tabletrail"
)

func (a *app) joinCommand() *cobra.Command {
	var o tabletrail.JoinOptions
	cmd := &cobra.Command{
		Use:   "join FILE DIR [--seed DB] [--from STICK]",
		Short: "Make a full copy of a survey from an invitation",
		Long: `Make a full copy of a survey from an invitation, and remember your name and your key. The key is kept in your own
settings folder, and not with the copy. If it is cut short, run it again: it goes on from where it was.

If DIR holds a copy of that survey already, it just takes the invitation's key, address and name.
An invitation admits one laptop: the first whose work lands with it.`,
		Example: "  tabletrail join ana.invitation rivers\n  tabletrail join ana.invitation rivers --seed /media/usb/rivers",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			inv, err := tabletrail.ReadInvitation(args[0])
			if err != nil {
				return err
			}
			suitAClone()
			dir := a.path(args[1])
			db, err := tabletrail.Join(cmd.Context(), inv, dir, o)
			if err != nil {
				return err
			}
			a.tellWhatLandedWrongly(db)
			_ = db.Remember() // the page then just doesn't offer it
			if err := db.Close(); err != nil {
				return err
			}
			result := map[string]string{"folder": dir, "name": inv.Name, "email": inv.Email}
			if inv.Spare {
				a.tell("A spare admits only its first laptop. A later one reads, and needs an invitation or 'tabletrail members reclaim' to write.")
				return a.report(result, "joined as %s, in %s. Put the spare back in its safe place, since it still holds the keys of private columns", inv.Name, dir)
			}
			return a.report(result, "joined as %s, in %s. You can delete the invitation now", inv.Name, dir)
		},
	}
	cmd.Flags().StringVar(&o.Seed, "seed", "", "take what can be had from the copy in this `folder`, and fetch only the rest")
	cmd.Flags().StringVar(&o.From, "from", "", "clone the carrier in this `folder` instead, with no network")
	return cmd
}
