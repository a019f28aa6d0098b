package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"

	"tabletrail/internal/cli/render"
)

const verbatimUsage = "in CSV, put no apostrophe before text that a spreadsheet would run as a formula"

func (a *app) sqlCommand() *cobra.Command {
	var at, formatName string
	var verbatim bool
	cmd := &cobra.Command{
		Use:   "sql [QUERY] [--at REV] [--format table|csv|json]",
		Short: "Run SQL: the argument, else standard input, else a shell",
		Long: "Run SQL in SQLite's dialect: the argument, else standard input, else a shell.\n" +
			"A script is all or nothing. Its changes go to the working set; commit them afterwards.",
		Example: `  tabletrail sql "SELECT gear, count(*) FROM samples GROUP BY gear"
  tabletrail sql "UPDATE samples SET lab_status = 'sorted' WHERE jar = 'J17'"
  tabletrail sql --at HEAD~3 --format csv "SELECT * FROM sites" > sites.csv
  tabletrail sql < schema.sql`,
		Args: cobra.MaximumNArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			format, err := render.ParseFormat(formatName)
			if err != nil {
				return usageError{err}
			}
			session := db.Session(tabletrail.SessionOptions{At: at, Files: true})
			defer session.Close()
			if len(args) == 0 && isTerminal(a.stdin) {
				return a.shell(ctx, db, session, format, verbatim)
			}
			defer a.watchForDoubts(ctx, db)()
			if len(args) > 0 {
				return a.runScript(ctx, session, args[0], format, verbatim)
			}
			script, err := readScript(a.input(ctx))
			if err != nil {
				return err
			}
			return a.runScript(ctx, session, script, format, verbatim)
		}),
	}
	cmd.Flags().StringVar(&at, "at", "", "read this `revision` or date, not the working set")
	cmd.Flags().StringVar(&formatName, "format", string(render.Table), "print rows as table, csv or json")
	cmd.Flags().BoolVar(&verbatim, "verbatim", false, verbatimUsage)
	return cmd
}

// readScript reads in pieces, so that refusing a script takes no more memory than the longest one has bytes.
func readScript(input io.Reader) (string, error) {
	const piece = 1 << 20
	most := tabletrail.MaxScript()
	var pieces []string
	buffer := make([]byte, piece)
	for len(pieces) <= most/piece {
		n, err := io.ReadFull(input, buffer)
		pieces = append(pieces, string(buffer[:n]))
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return strings.Join(pieces, ""), nil
		}
		if err != nil {
			return "", err
		}
	}
	return "", fmt.Errorf("the script is longer than %d MB: load that much with tabletrail import", most>>20)
}

// runScript runs SQL and prints its rows. Under --json they are wrapped in one object.
func (a *app) runScript(ctx context.Context, session *tabletrail.Session, script string, format render.Format, verbatim bool) error {
	if tabletrail.LeavesTransactionOpen(script) {
		return errors.New("the script begins a transaction and doesn't end it: add COMMIT")
	}
	out := a.stdout
	if a.json {
		format = render.JSON
		out = &prefixed{out, `{"rows":`}
	}
	result, err := a.printScript(ctx, session, script, render.New(out, format, isTerminal(a.stdout)), verbatim)
	if err == nil && a.json {
		return endScriptJSON(a.stdout, result)
	}
	if err == nil {
		a.tellChanged(result)
	}
	return err
}

// endScriptJSON writes the fields that follow a script's rows, and closes the object.
func endScriptJSON(out io.Writer, result tabletrail.ScriptResult) error {
	fields, err := json.Marshal(result)
	if err == nil {
		_, err = fmt.Fprintf(out, ",%s\n", fields[1:])
	}
	return err
}

func (a *app) tellChanged(result tabletrail.ScriptResult) {
	if result.Changed > 0 {
		a.tell("rows changed: %d", result.Changed)
	}
}

func (a *app) printScript(ctx context.Context, session *tabletrail.Session, script string, printer *render.Printer, verbatim bool) (tabletrail.ScriptResult, error) {
	printer.Verbatim = verbatim
	result, err := session.Run(ctx, script, func(rows *tabletrail.Rows) error { return printer.Print(rows) })
	if err != nil {
		return result, err
	}
	err = printer.End()
	a.tellAll(fateLines(result.Deleted, result.Revived, result.UndoneEdits, result.DroppedConstraints))
	a.tellAll(overruledLines("overruled", result.Overruled, "--json"))
	a.tellAll(notAddedLines(result.NotAdded))
	a.tellAll(refusalLines("left open", result.Refused, "--json"))
	if note := result.PrivateNote(); note != "" {
		a.tell("%s", note)
	}
	a.tellNotes(printer.Notes(asFlag))
	return result, err
}

// prefixed puts some text before the first thing that is written.
type prefixed struct {
	out    io.Writer
	prefix string
}

func (p *prefixed) Write(b []byte) (int, error) {
	if _, err := io.WriteString(p.out, p.prefix); err != nil {
		return 0, err
	}
	p.prefix = ""
	return p.out.Write(b)
}

// shieldComments keeps SQL that starts with a comment from being taken for a flag.
func shieldComments(args []string) []string {
	args = slices.Clone(args)
	for i, arg := range args {
		if name, _, _ := strings.Cut(arg, "="); strings.HasPrefix(name, "--") && strings.ContainsAny(name, " \n") && slices.Contains(args[:i], "sql") {
			args[i] = " " + arg
		}
	}
	return args
}
