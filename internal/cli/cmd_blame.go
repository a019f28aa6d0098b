package cli

import (
	"context"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) blameCommand() *cobra.Command {
	var at string
	cmd := &cobra.Command{
		Use:   "blame TABLE KEY... [--at REV]",
		Short: "Show who last wrote each cell of a row",
		Long: "Show who last wrote each cell of a row, across merges and renames. Give one value for each key column,\n" +
			"and put -- before them if one starts with a minus.",
		Example: "  tabletrail blame samples S17\n  tabletrail blame counts S17 mayfly --at season-2025",
		Args:    cobra.MinimumNArgs(2),
		RunE: a.viewing(func(ctx context.Context, state *tabletrail.State, args []string) error {
			cells, err := state.Blame(ctx, at, args[0], args[1:]...)
			if err != nil {
				return err
			}
			if a.json {
				return a.report(blameJSON(cells), "")
			}
			lines := make([][]string, len(cells))
			for i, cell := range cells {
				writer := []string{"uncommitted", "", "", ""}
				if cell.Commit != nil {
					writer = headline(*cell.Commit)
				}
				lines[i] = append([]string{cell.Column, string(appendLiteral(nil, cell.Value))}, writer...)
			}
			p := a.page()
			p.columns(lines)
			return p.Flush()
		}),
	}
	cmd.Flags().StringVar(&at, "at", "", "look at this `revision` or date, not the working set")
	return cmd
}

func blameJSON(cells []tabletrail.BlamedCell) any {
	type cellJSON struct {
		Column    string           `json:"column"`
		Value     tabletrail.Value `json:"value"`
		Committed bool             `json:"committed"`
		*tabletrail.Commit
	}
	list := make([]cellJSON, len(cells))
	for i, cell := range cells {
		list[i] = cellJSON{Column: cell.Column, Value: cell.Value, Committed: cell.Commit != nil, Commit: cell.Commit}
	}
	return map[string]any{"cells": list}
}
