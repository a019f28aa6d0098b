package cli

import (
	"context"
	"errors"
	"fmt"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) vouchCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "vouch MAIL KEY",
		Short: "Give your word that a new laptop is a curator's",
		Long: `Print a code with which a curator who has lost their laptop gets back in. Do this only if they have told you the
key themselves, in person or by phone: enough such codes make that laptop a curator's, and the log names you.`,
		Example: "  tabletrail members vouch carla@example.org 3f9a61c07be2d418a4c1e07b55d2f6a90c83be17d4f2a6b8091e5c7d3a2f4b60",
		Args:    cobra.ExactArgs(2),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			code, err := db.Vouch(ctx, args[0], args[1])
			if err != nil {
				return err
			}
			a.tell("Send this code to %s only if they have told you that key themselves, in person or by phone.", oneLine(args[0]))
			return a.report(map[string]any{"code": code, "shared": a.shareMembers(ctx, db)}, "%s", code)
		}),
	}
}

func (a *app) reclaimCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "reclaim [CODE...]",
		Short: "Get back in when no curator's laptop is left",
		Long: `Admit this laptop under a curator's address, which it must sign with, and revoke that curator's other laptops.
It takes the codes that several members have made with 'members vouch'. Run it without any to learn what to ask them.
A spare invitation to yourself, kept in a safe place, spares you all this.`,
		Example: "  tabletrail members reclaim\n  tabletrail members reclaim $ANAS_CODE $BENS_CODE",
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, codes []string) error {
			err := db.Reclaim(ctx, codes...)
			if needed, ok := errors.AsType[*tabletrail.VouchesNeeded](err); ok {
				return fmt.Errorf("%w\nAsk each to sync and to run this, and give their codes to 'members reclaim':\n  tabletrail members vouch %q %s", err, needed.Address, needed.Key)
			}
			if err != nil {
				return err
			}
			key, err := db.LaptopKey()
			if err != nil {
				return err
			}
			return a.report(map[string]string{"key": key}, "this laptop, %.16s, is now a curator's: sync to go on", key)
		}),
	}
}
