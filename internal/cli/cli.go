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
	"strings"
	"sync"

	"tabletrail"

	"github.com/spf13/cobra"
)

// An app is one run of the program.
type app struct {
	dir  string // -C
	json bool   // --json

	stdin          io.Reader
	stdout, stderr io.Writer
	// started is set once the arguments have been accepted; an error before that is wrong usage.
	started bool
	// onlyReads is set by a command that changes nothing.
	onlyReads bool
}

// Main runs the program with these arguments, and returns its exit code.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	context.AfterFunc(ctx, stop) // so that a second interrupt kills
	a := &app{stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr}
	ctx, detach := a.attach(ctx)
	defer detach()
	root := a.rootCommand()
	if len(args) > 0 && strings.HasPrefix(args[0], cobra.ShellCompRequestCmd) {
		a.addCompletions(root)
	}
	root.SetArgs(shieldComments(args))
	cmd, err := root.ExecuteContextC(ctx)
	if err != nil && !a.started {
		err = usageError{err}
	}
	code := exitCode(err)
	switch {
	case code == exitError && ctx.Err() != nil && errors.Is(err, context.Canceled):
		a.tell("tabletrail: interrupted")
	case err != nil && code != exitClosedPipe:
		a.tell("tabletrail: %s", strings.TrimSpace(explain(err)))
	}
	if code == exitLate {
		a.tell("The command may have done its work before that. Look before you run it again.")
	}
	if advice := a.advice(cmd, err); advice != "" {
		a.tell("%s", advice)
	}
	return code
}

// inDB opens the database for the length of a command.
func (a *app) inDB(run func(context.Context, *tabletrail.DB, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		db, err := tabletrail.Open(a.dir)
		if err != nil {
			return err
		}
		if note := db.UpgradeNote(); note != "" {
			a.tell("%s", note)
		}
		db.NeedsName = a.needsName
		db.Linked = a.tellLink
		db.Unsettled = a.tellOnce()
		err = errors.Join(run(cmd.Context(), db, args), late(db.CloseContext(cmd.Context())))
		if db.Changed() && cmd.Name() != "sync" { // whose code tells of the host, and which is safe to repeat
			return late(err)
		}
		return err
	}
}

// needsName lets only a script commit as root, and only in a database that nobody shares.
func (a *app) needsName(shared bool) bool { return shared || isTerminal(a.stdin) }

// viewing runs a command that only reads, on the database as it is when the command starts.
func (a *app) viewing(run func(context.Context, *tabletrail.State, []string) error) func(*cobra.Command, []string) error {
	return a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
		a.onlyReads = true
		state, err := db.State()
		if err != nil {
			return err
		}
		return run(ctx, state, args)
	})
}

// argOr returns argument i, or a default if there are fewer.
func argOr(args []string, i int, otherwise string) string {
	if i < len(args) {
		return args[i]
	}
	return otherwise
}

// path returns a folder named on the command line of init or clone, which is relative to -C.
func (a *app) path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(a.dir, name)
}

// report prints v as JSON under --json, and otherwise the formatted line, if there is one.
// It comes once the command has done its work.
func (a *app) report(v any, format string, args ...any) error {
	err := a.print(v, format, args...)
	if a.onlyReads {
		return err
	}
	return late(err)
}

func (a *app) print(v any, format string, args ...any) error {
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

// tellOnce returns a function that tells each line only the first time. It is safe for concurrent use.
func (a *app) tellOnce() func(line string) {
	var mu sync.Mutex
	told := map[string]bool{}
	return func(line string) {
		mu.Lock()
		defer mu.Unlock()
		if !told[line] {
			told[line] = true
			a.tell("%s", line)
		}
	}
}

func (a *app) tellAll(lines []string) {
	for _, line := range lines {
		a.tell("%s", oneLine(line))
	}
}
