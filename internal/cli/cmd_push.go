package cli

import (
	"context"
	"errors"
	"slices"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) pushCommand() *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:   "push [REMOTE [BRANCH]]",
		Short: "Save a branch or a tag on the host, without merging",
		Long: `Save a branch or a tag on the host, without merging. There is no forced push.

Exit codes: 4 if the host's branch has commits that this one lacks, 5 if the host can't be reached
(nothing was saved), 6 if it went away before answering (push again to learn the outcome), and 7 if the commits
are saved and some of their files are not (push again to go on).`,
		Example: "  tabletrail push\n  tabletrail push origin recode\n  tabletrail push --delete recode",
		Args:    cobra.MaximumNArgs(2),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			if remove {
				return a.deleteFromHost(ctx, db, args)
			}
			done, err := db.Push(ctx, argOr(args, 0, ""), argOr(args, 1, ""))
			if errors.Is(err, tabletrail.ErrFilesUnsent) && !a.json {
				return errors.Join(a.report(done, "the rows of %s are on %s/%s", tabletrail.Hash(done.Commit).Short(), done.Remote, done.Branch), err)
			}
			if err != nil {
				return err
			}
			if state, err := db.State(); err == nil && state.Branch() == done.Branch && !state.Clean() {
				a.tell("note: uncommitted changes are not pushed")
			}
			format := "saved %s on %s/%s"
			if !done.Moved {
				format = "%s is on %s/%s already"
			}
			if remotes, err := db.Remotes(); err == nil && slices.ContainsFunc(remotes, func(r tabletrail.Remote) bool { return r.Name == done.Remote && r.Carrier }) {
				a.tell("note: %s is a carrier, so work that is only there is not yet in the survey", done.Remote)
			}
			return a.report(done, format, tabletrail.Hash(done.Commit).Short(), done.Remote, done.Branch)
		}),
	}
	cmd.Flags().BoolVarP(&remove, "delete", "d", false, "delete the branch from the host; its commits stay readable")
	return cmd
}

// deleteFromHost takes the arguments [REMOTE] BRANCH.
func (a *app) deleteFromHost(ctx context.Context, db *tabletrail.DB, args []string) error {
	if len(args) == 0 {
		return usageError{errors.New("name the branch to delete")}
	}
	from := argOr(args[:len(args)-1], 0, db.UsualRemote())
	name := args[len(args)-1]
	moved, err := db.DeleteRemoteBranch(ctx, from, name)
	if err != nil {
		return err
	}
	format := "deleted %s from %s"
	if !moved {
		format = "%s is not on %s"
	}
	return a.report(map[string]any{"remote": from, "branch": name, "moved": moved}, format, name, from)
}
