package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tabletrail/internal/inspect"
	"tabletrail/internal/repo"
)

// diffFlags choose what is printed of a diff.
type diffFlags struct {
	table string
	stat  bool
}

func (f *diffFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.table, "table", "", "show only this `table`")
	cmd.Flags().BoolVar(&f.stat, "stat", false, "count the changes, and show no rows")
}

func (f *diffFlags) narrow(d *inspect.Diff) error {
	if f.table == "" {
		return nil
	}
	return d.Only(f.table)
}

func (a *app) diffCommand() *cobra.Command {
	var f diffFlags
	cmd := &cobra.Command{
		Use:   "diff [REV [REV]] [--table T] [--stat]",
		Short: "Show what changed, cell by cell",
		Long: "Show what changed from the first revision (HEAD, if none is given) to the second (the working set).\n" +
			"A row is marked + if it was added, - if it was deleted, and ~ if cells in it changed.",
		Example: "  tabletrail diff\n  tabletrail diff HEAD~3 HEAD --stat\n  tabletrail diff origin/main --table samples",
		Args:    cobra.MaximumNArgs(2),
		RunE: a.viewing(func(ctx context.Context, w *repo.Work, args []string) error {
			ends := struct {
				From string `json:"from"`
				To   string `json:"to"`
			}{argument(args, 0, "HEAD"), argument(args, 1, inspect.Working)}
			d, err := inspect.Between(ctx, w, ends.From, ends.To)
			if err != nil {
				return err
			}
			if err := f.narrow(d); err != nil {
				return err
			}
			if a.json {
				return a.page().diffJSON(ctx, ends, d, f.stat)
			}
			return a.page().diff(ctx, d, f.stat)
		}),
	}
	f.addTo(cmd)
	return cmd
}

// viewing runs a command that only reads, on the database as it is when the command starts.
func (a *app) viewing(run func(context.Context, *repo.Work, []string) error) func(*cobra.Command, []string) error {
	return a.inRepo(func(ctx context.Context, r *repo.Repo, args []string) error {
		w, err := r.View()
		if err != nil {
			return err
		}
		return run(ctx, w, args)
	})
}

// argument returns args[i], or the fallback if there are too few.
func argument(args []string, i int, fallback string) string {
	if i < len(args) {
		return args[i]
	}
	return fallback
}
