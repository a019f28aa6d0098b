package cli

import (
	"context"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) hashCommand() *cobra.Command {
	var at, name string
	cmd := &cobra.Command{
		Use:     "hash [--at REV] [--table T]",
		Short:   "Print the hash of the data",
		Long:    "Print the hash of the data. Equal tables, columns, keys and rows give an equal hash, whatever their history.",
		Example: "  tabletrail hash\n  tabletrail hash --at origin/main --table samples",
		Args:    cobra.NoArgs,
		RunE: a.viewing(func(ctx context.Context, state *tabletrail.State, _ []string) error {
			h, err := hashAt(ctx, state, at, name)
			if err != nil {
				return err
			}
			return a.report(map[string]any{"hash": h}, "%s", h)
		}),
	}
	cmd.Flags().StringVar(&at, "at", "", "hash this `revision` or date, not the working set")
	cmd.Flags().StringVar(&name, "table", "", "hash one `table`")
	return cmd
}

// hashAt returns the hash of one table, or of all if name is empty.
func hashAt(ctx context.Context, state *tabletrail.State, revision, name string) (tabletrail.Hash, error) {
	if name == "" {
		data, err := state.At(ctx, revision)
		if err != nil {
			return "", err
		}
		return data.Hash()
	}
	outline, err := state.Outline(revision)
	if err != nil {
		return "", err
	}
	return outline.TableHash(ctx, name)
}
