package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

type importFlags struct {
	tabletrail.ImportOptions
	update, replace bool
	all             bool
	separator       string
	types, columns  []string
	lookups         []string
}

func (a *app) importCommand() *cobra.Command {
	var f importFlags
	cmd := &cobra.Command{
		Use:   "import TABLE FILE",
		Short: "Load a file into a table",
		Long: `Load a CSV, TSV, xlsx, JSON, GeoJSON, Parquet or SQLite file, all or nothing, and make the table if need be.
A FILE of - is standard input. A key that is already in the table is an error, unless you give --update or --replace.

With either, an export is merged against the rows that its column trail_row names, so it doesn't undo newer work.
Cells that both changed become conflict rows, and the exit code is 3. A file sets a count, and never adds to it.
Any other file does what the flags say, and asks before it overwrites or deletes what somebody else wrote.
With --source, the file is a form server's download, such as ODK Central's zip or Kobo's workbook. Only what the source
has added or changed since the last one comes in. TABLE and the other flags are remembered.

With --rejects, the good rows come in, and the bad ones go to a file with their reasons, to be corrected and imported.
A source's later downloads always pass over a bad submission, and status names it until it has come in.

With --all in place of TABLE, the edits in every table of a linked file, or of one that export --all made, are merged together.

Nothing is guessed silently: where the result depends on something that the file doesn't say, such as the version
that it began as, the error lists the flags that settle it.`,
		Example: `  tabletrail import sites sites.csv --key site_id
  tabletrail import samples edited.xlsx --update --dry-run
  tabletrail import counts from-r.csv --null NA --dates dmy
  tabletrail import captures old.xlsx --rejects bad.xlsx --lookup visit=plot,day
  tabletrail import --source households households.zip
  tabletrail import --all survey.gpkg`,
		Args: func(cmd *cobra.Command, args []string) error {
			return fileArgs(f.all || f.Source != "" && len(args) == 1)(cmd, args)
		},
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			if !f.all { // which holds every edited row, so that a limit would only keep the collector busy
				suitAnImport()
			}
			defer a.watchForDoubts(ctx, db)()
			return a.runImport(ctx, db, strings.Join(args[:len(args)-1], ""), args[len(args)-1], &f)
		}),
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.BoolVar(&f.all, "all", false, "merge the edits in a linked file, or in one that export --all made")
	flags.StringVar(&f.Source, "source", "", "the `name` of the form or list that the file is the newest download of")
	flags.StringSliceVar(&f.Key, "key", nil, "the key's `columns`, for a new table")
	flags.StringArrayVar(&f.types, "type", nil, "a new table's column type, as `COLUMN=TYPE`, in place of a guess")
	flags.BoolVar(&f.update, "update", false, "overwrite the file's columns in rows that have its keys")
	flags.BoolVar(&f.replace, "replace", false, "make the table what the file is")
	flags.StringVar(&f.Base, "base", "", "merge against this `revision`, which the file began as; \"now\" overwrites")
	flags.StringVar(&f.SameAs, "same-as", "", "the earlier `import` that the file is a later save of, \"none\", or a source's answer")
	flags.StringVar(&f.Removed, "removed", "", "the `fate`, under --update, of rows that were taken out of the file: keep or delete")
	flags.StringVar(&f.Respelled, "respelled", "", "the `fate` of a text that a spreadsheet may have respelled, as 7 for 007: keep the old one, or take the new; or another answer that a question offers")
	flags.StringVar(&f.Private, "private", "", "the `fate` of a private cell that you can't read, and that the file has a value for: keep or replace")
	flags.BoolVar(&f.ExactKeys, "exact-keys", false, "take keys at their word: those that look alike are different, and no row has taken another's")
	flags.StringVar(&f.Rejects, "rejects", "", "import the good rows, and write the bad ones to this `file`")
	flags.StringArrayVar(&f.lookups, "lookup", nil, "fill a reference by its parent's unique columns, as `COLUMN=NAMES`")
	flags.BoolVar(&f.DryRun, "dry-run", false, "show what would change, and change nothing")
	flags.StringArrayVar(&f.Null, "null", nil, "read this `text` as no value")
	flags.StringArrayVar(&f.columns, "column", nil, "the column that a heading means, as `HEADING=COLUMN`")
	flags.StringSliceVar(&f.Ignore, "ignore", nil, "leave out these `columns` of the file, by heading or number")
	flags.Int64SliceVar(&f.Skip, "skip", nil, "leave out these `lines` or rows of the file, such as units or totals")
	flags.StringVar(&f.Dates, "dates", "", "the `order` of dates such as 03/04/2026: dmy, mdy or ymd")
	flags.StringVar(&f.Decimal, "decimal", "", "the decimal `mark`: point, comma, or either if the file has both")
	flags.StringVar(&f.Thousands, "thousands", "", "the `mark` between thousands, if it is space, so that 101 205 is one number")
	flags.StringVar(&f.Encoding, "encoding", "", "the `name` of the text's encoding, such as windows-1252, if it is not UTF-8")
	flags.StringVar(&f.separator, "separator", "", "the `character` between fields, or tab")
	flags.StringVar(&f.Quotes, "quotes", "", "the `style` of quotes: standard if they enclose fields, none if they are part of the text")
	flags.Int64Var(&f.HeaderLine, "header-line", 0, "the `number` of the line or row that has the columns' names")
	flags.StringVar(&f.Sheet, "sheet", "", "the `name` of the workbook's sheet, the SQLite file's table, or the JSON member that has the rows")
	flags.StringVar((*string)(&f.Format), "format", "", "read this `format`, whatever the file's name")
	flags.StringVar(&f.Files, "files", "", "the `folder` in which the paths of a FILE column start, if not the file's own")
	flags.StringVar(&f.MissingFiles, "missing-files", "", "the `fate` of a FILE cell whose file is not there: skip leaves the cell as it is")
	flags.BoolVar(&f.Verbatim, "verbatim", false, "take cells as they stand: keep a row of totals and an apostrophe before a formula, and take 7 for 007 as an edit")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		return cmp.Or(usageIf(cmd.Flags().Changed("source") && f.Source == "", "--source needs a name"),
			usageIf(f.update && f.replace, "give either --update or --replace"))
	}
	return cmd
}

func (f *importFlags) options() (tabletrail.ImportOptions, error) {
	o := f.ImportOptions
	o.Spell = asFlag
	switch {
	case f.update:
		o.Mode = tabletrail.Update
	case f.replace:
		o.Mode = tabletrail.Replace
	}
	switch s := f.separator; {
	case s == "tab" || s == `\t`:
		o.Separator = '\t'
	case len(s) == 1 && !strings.ContainsAny(s, "\"\r\n"):
		o.Separator = s[0]
	case s != "":
		return o, fmt.Errorf("--separator is one character or tab, not %q", s)
	}
	var err error
	if o.Types, err = byHeading(f.types, "--type", "plot=TEXT"); err != nil {
		return o, err
	}
	if o.Columns, err = byHeading(f.columns, "--column", "_id=server_id"); err != nil {
		return o, err
	}
	named, err := byHeading(f.lookups, "--lookup", "visit=plot,day")
	if err != nil {
		return o, err
	}
	o.Lookups = map[string][]string{}
	for column, by := range named {
		o.Lookups[column] = strings.Split(by, ",")
	}
	return o, o.Check()
}

// byHeading reads the values of a flag that is written HEADING=VALUE.
func byHeading(pairs []string, flag, example string) (map[string]string, error) {
	values := map[string]string{}
	for _, pair := range pairs {
		at := strings.LastIndexByte(pair, '=')
		if at < 0 {
			return nil, fmt.Errorf("%s is written as in %[1]s %s, not %q", flag, example, pair)
		}
		values[pair[:at]] = pair[at+1:]
	}
	return values, nil
}

func (a *app) runImport(ctx context.Context, db *tabletrail.DB, name, path string, f *importFlags) error {
	o, err := f.options()
	if err != nil {
		return usageError{err}
	}
	if o.DryRun {
		o.Preview = func(result *tabletrail.Imported, before, after *tabletrail.Snapshot) error {
			return a.preview(ctx, result, before, after)
		}
	}
	done, err := a.importFile(ctx, db, name, path, f.all, o)
	if q, ok := errors.AsType[*tabletrail.Question](err); ok {
		return fmt.Errorf("%w\n%s", err, listChoices(q))
	}
	if err != nil {
		return err
	}
	a.tellNotes(done.Notes)
	a.tellRejected(done)
	a.tellKept(done)
	summary := summarizeImport(done)
	next := "see them with 'tabletrail conflicts', where \"theirs\" is the file"
	if done.DryRun {
		summary += " (a dry run: nothing was saved)"
		next = "the import would leave them, but nothing was saved"
	}
	if !done.DryRun || !a.json {
		err = a.report(done, "%s", summary)
	}
	if err != nil || done.Conflicts == 0 {
		return err
	}
	return fmt.Errorf("%w (%d): %s", tabletrail.ErrConflicts, done.Conflicts, next)
}

func (a *app) importFile(ctx context.Context, db *tabletrail.DB, name, path string, all bool, o tabletrail.ImportOptions) (*tabletrail.Imported, error) {
	switch {
	case all && path == "-":
		return db.ImportAllFrom(ctx, a.input(ctx), o)
	case all:
		return db.ImportAll(ctx, path, o)
	case path == "-":
		return db.ImportFrom(ctx, name, a.input(ctx), o)
	}
	return db.Import(ctx, name, path, o)
}

func summarizeImport(done *tabletrail.Imported) string {
	var lines []string
	if done.Columns != nil {
		lines = append(lines, fmt.Sprintf("new table %s (%s)", done.Table, strings.Join(done.Columns, ", ")))
	}
	for _, one := range done.Tables {
		lines = append(lines, summarizeImport(one))
	}
	if done.Table != "" {
		lines = append(lines, fmt.Sprintf("%s: %d added, %d changed, %d deleted", done.Table, done.Added, done.Changed, done.Deleted))
	}
	if done.Rejected > 0 {
		lines = append(lines, fmt.Sprintf("left out as bad: %d", done.Rejected))
	}
	if lines == nil && done.Conflicts > 0 {
		return "all the file's new edits clash"
	}
	return cmp.Or(strings.Join(lines, "\n"), "the file has no new edits")
}

// listChoices returns the flags that answer a question, each with what it means.
func listChoices(q *tabletrail.Question) string {
	lines := []string{"Nothing was imported. Run the command again, and add one of these:"}
	for _, c := range q.Choices {
		lines = append(lines, fmt.Sprintf("  %-26s %s", flagFor(c.Answer), c.Text))
		if q.Kind == tabletrail.AskRemoved { // its rows are listed above
			continue
		}
		for _, loss := range c.Losses {
			lines = append(lines, fmt.Sprintf("  %-26s   ! %s", "", loss))
		}
		if more := c.Overwrites - int64(len(c.Losses)); len(c.Losses) > 1 && more > 0 {
			lines = append(lines, fmt.Sprintf("  %-26s   ! and %d more", "", more))
		}
	}
	if q.Kind == tabletrail.AskBase {
		lines = append(lines, fmt.Sprintf("  %-26s %s", "--base REVISION", "It began as another version that 'tabletrail log' lists"))
	}
	return strings.Join(lines, "\n")
}

func flagFor(a tabletrail.Answer) string {
	switch {
	case a.Base != "":
		return "--base " + a.Base
	case a.ExactKeys:
		return "--exact-keys"
	case a.SameAs != "":
		return "--same-as " + a.SameAs
	case a.Respelled != "":
		return "--respelled " + a.Respelled
	case a.Private != "":
		return "--private " + a.Private
	case a.Removed != "":
		return "--removed " + a.Removed
	}
	return "--verbatim"
}

// tellRejected shows the first of the bad rows that were left out.
func (a *app) tellRejected(done *tabletrail.Imported) {
	for _, reason := range done.RejectedRows {
		a.tell("  %s", oneLine(reason))
	}
	if more := done.Rejected - int64(len(done.RejectedRows)); more > 0 {
		a.tell("  and %d more", more)
	}
}

// tellKept shows the rows that were taken out of the file, and that stay in the table.
func (a *app) tellKept(done *tabletrail.Imported) {
	if done.Kept == 0 {
		return
	}
	a.tell("note: rows that were removed from the file stay in the table (%d); --removed delete would delete them:", done.Kept)
	for _, row := range done.KeptRows {
		a.tell("  %s", row)
	}
}

// preview prints what an import would change, as diff would afterwards. The rows of a new table are only counted.
func (a *app) preview(ctx context.Context, result *tabletrail.Imported, before, after *tabletrail.Snapshot) error {
	d, err := before.Diff(ctx, after)
	isNew := result.Columns != nil
	switch {
	case err != nil || isNew && !a.json:
		return err
	case a.json:
		return a.page().diffJSON(ctx, result, d, isNew)
	default:
		return a.page().diff(ctx, d, false)
	}
}
