package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) readersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "readers",
		Short: "Show who reads private columns, or add and remove them",
		Long: `Show the laptops and the spares of each group of readers. Anybody can write a column of the type PRIVATE(GROUP),
and only that group can read it.`,
		Example: "  tabletrail readers\n  tabletrail readers add office carla@example.org --spare ../safe.invitation",
		Args:    cobra.NoArgs,
		RunE: a.viewing(func(ctx context.Context, state *tabletrail.State, _ []string) error {
			all, err := state.Readers(ctx)
			if err != nil {
				return err
			}
			if a.json || len(all) == 0 {
				return a.report(map[string]any{"readers": all}, "the survey has no group of readers")
			}
			return a.page().readers(all)
		}),
	}
	cmd.AddCommand(a.addReaderCommand(), a.removeReaderCommand(), a.recoverKeysCommand())
	return cmd
}

func (p page) readers(all []tabletrail.Reader) error {
	lines := [][]string{{"group", "email", "key", "reads"}}
	for _, r := range all {
		key := "laptop " + r.Key
		if r.Spare {
			key = "spare " + r.Key
		} else if r.Key == "" {
			key = "no laptop"
		}
		lines = append(lines, []string{r.Group, r.Email, key, r.Reads})
	}
	p.columns(lines)
	return p.Flush()
}

func (a *app) addReaderCommand() *cobra.Command {
	var spare string
	cmd := &cobra.Command{
		Use:   "add GROUP MAIL [--spare FILE]",
		Short: "Let a member read a group's private columns",
		Long: `Give a group's keys to a member's laptops, and make the group if it is new. Run it again when they have a new laptop.
It takes a curator who reads the group, or who has its spare.

A new group needs --spare, which writes the one file that brings the values back if every reader's laptop is lost.
A spare that is there already is used, and never overwritten.`,
		Example: "  tabletrail readers add office carla@example.org --spare ../safe.invitation\n  tabletrail readers add office dev@example.org",
		Args:    cobra.ExactArgs(2),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			return a.addReader(ctx, db, args[0], args[1], spare)
		}),
	}
	cmd.Flags().StringVar(&spare, "spare", "", "the `file` of the group's spare, which is written if it isn't there")
	return cmd
}

func (a *app) addReader(ctx context.Context, db *tabletrail.DB, group, person, spare string) error {
	proved := namesAreProved(db)
	added, err := db.AddReader(ctx, group, person, spare)
	if errors.Is(err, tabletrail.ErrNoSpare) || errors.Is(err, tabletrail.ErrNotReader) {
		return fmt.Errorf("%w: name its file with --spare", err)
	}
	if err != nil {
		return err
	}
	if !proved {
		a.tellNamesProved(ctx, db)
	}
	if added.NamedCurator {
		a.tell("You are now the survey's curator, since without one any member could change who reads: see 'tabletrail rule curators'.")
	}
	if added.WroteSpare {
		a.tell("Move %s off this laptop to a safe place. It reads every value of the group, and nothing else does if the readers' laptops are lost.", spare)
	}
	result := map[string]any{"group": group, "email": person, "laptops": append([]string{}, added.Laptops...), "shared": a.shareReaders(ctx, db)}
	if len(added.Laptops) == 0 {
		return a.report(result, "%s has no laptop listed yet, and reads %s once they have synced, then you, and then they again", person, group)
	}
	return a.report(result, "%s reads %s on %s: %s", person, group, plural(len(added.Laptops), "laptop"), strings.Join(added.Laptops, ", "))
}

// shareReaders is shareMembers, for a survey that may not be shared yet.
func (a *app) shareReaders(ctx context.Context, db *tabletrail.DB) bool {
	remotes, err := db.Remotes()
	return (err != nil || len(remotes) > 0) && a.shareMembers(ctx, db)
}

func (a *app) removeReaderCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove GROUP MAIL",
		Short: "Keep a reader from what is written from now on",
		Long: `Give a group a new key, which that person doesn't get. They can still read what was written before, and what a
laptop writes until it has synced. A spare's key in place of MAIL revokes that spare.`,
		Example: "  tabletrail readers remove office dev@example.org",
		Args:    cobra.ExactArgs(2),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			if err := db.RemoveReader(ctx, args[0], args[1]); err != nil {
				return err
			}
			result := map[string]any{"group": args[0], "email": args[1], "shared": a.shareReaders(ctx, db)}
			return a.report(result, "removed %s from %s. They can still read the earlier values, and what a laptop writes until it has synced", args[1], args[0])
		}),
	}
}

func (a *app) recoverKeysCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "recover FILE",
		Short: "Read private columns on this laptop with a spare",
		Long: `Let this copy read all that a spare reads now. It changes nothing in the survey, and the spare is not kept.
On a laptop that has no copy, give the spare to join.`,
		Example: "  tabletrail readers recover ../safe.invitation",
		Args:    cobra.ExactArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			spare, err := tabletrail.ReadInvitation(args[0])
			if err != nil {
				return err
			}
			groups, err := db.RecoverKeys(ctx, spare)
			if err != nil {
				return err
			}
			return a.report(map[string]any{"groups": groups}, "this copy now reads %s", strings.Join(groups, ", "))
		}),
	}
}
