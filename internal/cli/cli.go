// Package cli is the command line. Each command has a file named for it, and a line in commands.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"

	"github.com/spf13/cobra"

	"tabletrail/internal/query/check"
	"tabletrail/internal/repo"
)

// An app is one run of the program.
type app struct {
	dir  string // -C
	json bool   // --json

	stdin          io.Reader
	stdout, stderr io.Writer
	// started is set once the arguments have been accepted; an error before that is wrong usage.
	started bool
}

// Main runs the program with these arguments, and returns its exit code.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	context.AfterFunc(ctx, stop) // so that a second interrupt kills
	a := &app{stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr}
	root := &cobra.Command{
		Use:           "tabletrail",
		Short:         "A versioned table database that people edit offline and share through a bucket",
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
			a.started = err == nil
			return err
		},
	}
	root.PersistentFlags().StringVarP(&a.dir, "directory", "C", ".", "run in the database in this `folder`")
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print one JSON object")
	root.AddCommand(a.commands()...)
	root.SetArgs(args)
	cmd, err := root.ExecuteContextC(ctx)
	if err != nil && !a.started {
		err = usageError{err}
	}
	code := exitCode(err)
	if err != nil {
		fmt.Fprintln(a.stderr, "tabletrail:", printable(err.Error()))
	}
	if code == exitUsage {
		fmt.Fprintf(a.stderr, "Run '%s --help' for examples.\n", cmd.CommandPath())
	}
	return code
}

// A runner is the body of a command that works on an open database.
type runner func(ctx context.Context, r *repo.Repo, args []string) error

// inRepo opens the database for the length of a command.
func (a *app) inRepo(run runner) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		r, err := repo.Find(a.dir, a.options())
		if err != nil {
			return err
		}
		if err = run(cmd.Context(), r, args); err == nil {
			_ = r.Tidy(cmd.Context()) // the command is done, and the next one tries again
		}
		return errors.Join(err, r.Close())
	}
}

func (a *app) options() repo.Options { return repo.Options{Checks: check.Compile} }

// path returns a folder named on the command line of init or clone, which is relative to -C.
func (a *app) path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(a.dir, name)
}

// report prints v as JSON under --json, and otherwise the formatted line, if there is one.
func (a *app) report(v any, format string, args ...any) error {
	if a.json {
		out := json.NewEncoder(a.stdout)
		out.SetEscapeHTML(false)
		return out.Encode(v)
	}
	if format == "" {
		return nil
	}
	_, err := fmt.Fprintln(a.stdout, printable(fmt.Sprintf(format, args...)))
	return err
}

// tell prints a line for the person, apart from the command's result.
func (a *app) tell(format string, args ...any) {
	fmt.Fprintln(a.stderr, printable(fmt.Sprintf(format, args...)))
}
