package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"tabletrail/internal/repo"
)

func (a *app) branchCommand() *cobra.Command {
	var remove, force bool
	cmd := &cobra.Command{
		Use:     "branch [-d] [NAME [REV]]",
		Short:   "List, make or delete branches",
		Example: "  tabletrail branch\n  tabletrail branch recode HEAD~2\n  tabletrail branch -d recode",
		Args:    cobra.MaximumNArgs(2),
		RunE: a.inRepo(func(ctx context.Context, r *repo.Repo, args []string) error {
			switch {
			case (remove || force) && len(args) != 1:
				return usageError{errors.New("name one branch to delete")}
			case len(args) == 0:
				return a.listBranches(r)
			case !remove && !force:
				return a.addName(ctx, r, "branch", (*repo.Work).AddBranch, args)
			}
			if err := r.Edit(ctx, func(w *repo.Work) error { return w.DeleteBranch(args[0], force) }); err != nil {
				return err
			}
			return a.report(map[string]any{"deleted": args[0]}, "deleted branch %s", args[0])
		}),
	}
	cmd.Flags().BoolVarP(&remove, "delete", "d", false, "delete the branch")
	cmd.Flags().BoolVarP(&force, "force-delete", "D", false, "delete the branch, even if its commits are on no other")
	return cmd
}

func (a *app) listBranches(r *repo.Repo) error {
	w, err := r.View()
	if err != nil {
		return err
	}
	var lines []string
	for _, name := range w.Branches.Names() {
		if name == w.Branch {
			lines = append(lines, "* "+name)
		} else {
			lines = append(lines, "  "+name)
		}
	}
	return a.report(map[string]any{"current": w.Branch, "branches": w.Branches}, "%s", strings.Join(lines, "\n"))
}
