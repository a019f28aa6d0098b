package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

func (a *app) pushCommand() *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:   "push [REMOTE [BRANCH]]",
		Short: "Save a branch or a tag on the host, without merging",
		Long: `Save a branch or a tag on the host, without merging. There is no forced push.

Exit codes: 4 if the host's branch has commits that this one lacks, 5 if the host can't be reached
(nothing was saved), and 6 if it went away before answering (push again to learn the outcome).`,
		Example: "  tabletrail push\n  tabletrail push origin recode\n  tabletrail push --delete recode",
		Args:    cobra.MaximumNArgs(2),
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, args []string) error {
			if remove && len(args) == 0 {
				return usageError{errors.New("name the branch to delete")}
			}
			if remove && len(args) == 1 {
				args = []string{defaultRemote, args[0]}
			}
			w, err := r.View()
			if err != nil {
				return err
			}
			to, name := argOr(args, 0, defaultRemote), argOr(args, 1, w.Branch)
			host, err := a.connect(ctx, r, to, nil)
			if err != nil {
				return err
			}
			if !remove {
				return a.push(ctx, w, host, to, name)
			}
			moved, err := host.Delete(ctx, name)
			if err != nil {
				return err
			}
			return a.report(map[string]any{"remote": to, "branch": name, "moved": moved}, "deleted %s from %s", name, to)
		}),
	}
	cmd.Flags().BoolVarP(&remove, "delete", "d", false, "delete the branch from the host; its commits stay readable")
	return cmd
}

func (a *app) push(ctx context.Context, w *repo.Work, host *remote.Host, to, name string) error {
	push := host.Push
	if _, isBranch := w.Branches[name]; !isBranch {
		if _, isTag := w.Tags[name]; !isTag {
			return fmt.Errorf("there is no branch or tag %s", name)
		}
		push = host.PushTag
	}
	tip, err := w.Resolve(name)
	if err != nil {
		return err
	}
	moved, err := push(ctx, name, tip)
	if err != nil {
		return err
	}
	format := "saved %s on %s/%s"
	if !moved {
		format = "%s is on %s/%s already"
	}
	return a.report(map[string]any{"remote": to, "branch": name, "commit": tip.Hash, "moved": moved}, format, tip.Hash.Short(), to, name)
}
