package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tabletrail"

	"github.com/spf13/cobra"
)

type exportFlags struct {
	tabletrail.ExportOptions
	all    bool
	query  string
	points []string
}

func (a *app) exportCommand() *cobra.Command {
	f := exportFlags{ExportOptions: tabletrail.ExportOptions{Spell: asFlag}}
	cmd := &cobra.Command{
		Use:   "export TABLE FILE",
		Short: "Write a table, a query or the whole database to a file",
		Long: `Write a table, in key order, a view or the rows of a query to a file. The extension picks the format: .csv, .tsv,
.xlsx, .jsonl, .parquet, .sqlite or .gpkg. A FILE of - is CSV on standard output.

With --all, every table and view goes into one .sqlite or .gpkg file, with keys and foreign keys, for QGIS, R, pandas
or any SQL program to read and edit. import --all merges the edits back.

A last column, trail_row, says which row each is, and of which version. Leave it as it is, and empty in new rows. Then
import --update or --replace applies only what was edited, on any laptop, so the file can't undo newer work. --plain
and standard output leave that column out. A file that is there already, and that may hold work which is
not in the database, is kept as NAME-edited-ID.`,
		Example: `  tabletrail export samples samples.xlsx
  tabletrail export samples last-year.csv --at season-2025
  tabletrail export --query 'SELECT site, sum(n) FROM counts GROUP BY site' totals.xlsx
  tabletrail export --all survey.gpkg --point sites:east,north,EPSG:32612
  tabletrail export samples - | head`,
		Args: func(cmd *cobra.Command, args []string) error {
			return fileArgs(f.all || cmd.Flags().Changed("query"))(cmd, args)
		},
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			return cmp.Or(usageIf(f.all && cmd.Flags().Changed("query"), "give either --all or --query"), f.readPoints())
		},
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			return a.runExport(ctx, db, args, &f)
		}),
	}
	flags := cmd.Flags()
	flags.BoolVar(&f.all, "all", false, "export every table and view, to one .sqlite or .gpkg file")
	flags.StringVar(&f.query, "query", "", "export the rows of this `SQL`")
	flags.StringArrayVar(&f.points, "point", nil, "in a .gpkg file, make points of these `columns`: [TABLE:]X,Y[,EPSG:CODE]")
	flags.StringVar(&f.At, "at", "", "export this `revision` or date, not the working set")
	flags.StringVar((*string)(&f.Format), "format", "", "write this `format`, whatever the file's name")
	flags.BoolVar(&f.Files, "files", false, "write the files of FILE cells in the folder NAME_files beside it, and their paths in the cells")
	flags.BoolVar(&f.Reveal, "reveal", false, "as a reader, write the values of private columns and not their sealed cells")
	flags.BoolVar(&f.Plain, "plain", false, "leave out the column trail_row, for a file that won't be imported again")
	flags.BoolVar(&f.Verbatim, "verbatim", false, "in CSV and TSV, put no apostrophe before text that a spreadsheet would run as a formula")
	return cmd
}

// fileArgs wants a table and a file, or only the file if a flag has taken the table's place.
func fileArgs(onlyFile bool) cobra.PositionalArgs {
	if onlyFile {
		return cobra.ExactArgs(1)
	}
	return cobra.ExactArgs(2)
}

func (f *exportFlags) readPoints() error {
	for _, text := range f.points {
		p, err := tabletrail.ParsePoint(text)
		if err != nil {
			return usageError{fmt.Errorf("--point: %w", err)}
		}
		f.Points = append(f.Points, p)
	}
	return nil
}

func (a *app) runExport(ctx context.Context, db *tabletrail.DB, args []string, f *exportFlags) (err error) {
	path := args[len(args)-1]
	if path == "-" {
		return a.exportToStdout(ctx, db, args, f)
	}
	var done *tabletrail.Exported
	switch {
	case f.all:
		done, err = db.ExportAll(ctx, path, f.ExportOptions)
	case len(args) == 1:
		done, err = db.ExportQuery(ctx, f.query, path, f.ExportOptions)
	default:
		done, err = db.Export(ctx, args[0], path, f.ExportOptions)
	}
	if err != nil {
		return err
	}
	a.tellNotes(done.Notes)
	what := done.Table
	if f.all {
		what = fmt.Sprintf("%d tables, and %d views,", done.Tables, done.Views)
	} else if len(args) == 1 {
		what = "the query"
	}
	if done.Files > 0 {
		path += ", with " + plural(done.Files, "file") + " beside it"
	}
	return a.report(done, "exported %d rows of %s to %s", done.Rows, what, path)
}

func (a *app) exportToStdout(ctx context.Context, db *tabletrail.DB, args []string, f *exportFlags) (err error) {
	if a.json {
		return usageError{errors.New("--json and a FILE of - both want standard output: use --format jsonl for rows as JSON")}
	}
	var done *tabletrail.Exported
	switch {
	case f.all:
		done, err = db.ExportAllTo(ctx, a.stdout, f.ExportOptions)
	case len(args) == 1:
		done, err = db.ExportQueryTo(ctx, f.query, a.stdout, f.ExportOptions)
	default:
		done, err = db.ExportTo(ctx, args[0], a.stdout, f.ExportOptions)
	}
	if err == nil {
		a.tellNotes(done.Notes)
	}
	return err
}

func (a *app) tellNotes(notes []string) {
	for _, note := range notes {
		a.tell("note: %s", note)
	}
}
