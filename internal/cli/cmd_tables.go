package cli

import (
	"context"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

// tablesAt gives a command the flag --at, and runs it on the tables at that revision or in the working set.
func (a *app) tablesAt(cmd *cobra.Command, run func(context.Context, *tabletrail.Outline, []string) error) *cobra.Command {
	at := cmd.Flags().String("at", "", "look at this `revision` or date, not the working set")
	cmd.RunE = a.viewing(func(ctx context.Context, state *tabletrail.State, args []string) error {
		data, err := state.Outline(*at)
		if err != nil {
			return err
		}
		return run(ctx, data, args)
	})
	return cmd
}

func (a *app) tablesCommand() *cobra.Command {
	return a.tablesAt(&cobra.Command{
		Use:     "tables [--at REV]",
		Short:   "List the tables and views",
		Example: "  tabletrail tables\n  tabletrail tables --at HEAD~5",
		Args:    cobra.NoArgs,
	}, a.listTables)
}

func (a *app) listTables(ctx context.Context, data *tabletrail.Outline, _ []string) error {
	type tableJSON struct {
		Name    string   `json:"table"`
		Rows    int64    `json:"rows"`
		Columns []string `json:"columns"`
		Key     []string `json:"key"`
	}
	sizes, err := data.Tables(ctx)
	if err != nil {
		return err
	}
	tables := []tableJSON{}
	var lines [][]string
	for _, t := range sizes {
		entry := tableJSON{Name: t.Name, Rows: t.Rows, Key: []string{}}
		for _, c := range t.Columns {
			entry.Columns = append(entry.Columns, c.Name)
		}
		for _, i := range t.Key {
			entry.Key = append(entry.Key, t.Columns[i].Name)
		}
		key := "no key"
		if len(entry.Key) > 0 {
			key = "key " + strings.Join(entry.Key, ", ")
		}
		tables = append(tables, entry)
		lines = append(lines, []string{t.Name, plural(t.Rows, "row"), plural(len(t.Columns), "column"), key})
	}
	views := data.Views()
	for _, name := range views {
		lines = append(lines, []string{name, "view"})
	}
	if a.json {
		return a.report(map[string]any{"tables": tables, "views": views}, "")
	}
	p := a.page()
	p.columns(lines)
	return p.Flush()
}

func (a *app) schemaCommand() *cobra.Command {
	return a.tablesAt(&cobra.Command{
		Use:     "schema [TABLE] [--at REV]",
		Short:   "Print the SQL that would make the tables",
		Example: "  tabletrail schema samples\n  tabletrail schema > schema.sql",
		Args:    cobra.MaximumNArgs(1),
	}, a.printSchema)
}

func (a *app) printSchema(_ context.Context, data *tabletrail.Outline, args []string) error {
	statements, err := data.Statements(args...)
	if err != nil {
		return err
	}
	if a.json {
		return a.report(map[string]any{"statements": statements}, "")
	}
	p := a.page()
	for _, sql := range statements {
		p.raw(sql + ";\n") // as it is, so that it can be run; a terminal is guarded by the console
	}
	return p.Flush()
}
