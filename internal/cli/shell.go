package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail"

	"golang.org/x/term"

	"tabletrail/internal/cli/render"
)

const shellHelp = `End a statement with a semicolon. Ctrl-C stops it, and the arrow keys bring earlier lines back.
.tables          list the tables and views
.schema [NAME]   show how they are defined
.mode FORMAT     print rows as table, csv or json
.quit            leave, as does Ctrl-D`

// A shell is the interactive form of the sql command.
type shell struct {
	*app
	session  *tabletrail.Session
	format   render.Format
	verbatim bool
	terminal *term.Terminal
	keys     *keyboard
}

func (a *app) shell(ctx context.Context, db *tabletrail.DB, session *tabletrail.Session, format render.Format, verbatim bool) error {
	s := &shell{app: a, session: session, format: format, verbatim: verbatim, keys: newKeyboard(a.stdin, a.stderr)}
	defer enableEscapes(os.Stderr)()
	defer keepPastesWhole(int(os.Stdin.Fd()))()
	s.terminal = term.NewTerminal(s.keys, "")
	s.terminal.AutoCompleteCallback = keepKey
	history := loadShellHistory(filepath.Join(db.Dir(), tabletrail.Folder, "sql-history"))
	history.isSecret = func() bool {
		state, err := db.State()
		return err != nil || state.HasReaders()
	}
	s.terminal.History = history
	a.tell("Type .help for help. Changes go to the working set; commit them afterwards.")
	warnOfDoubts := a.watchForDoubts(ctx, db)
	for {
		input, err := s.read()
		if errors.Is(err, io.EOF) || slices.Contains([]string{".quit", ".exit"}, strings.TrimSpace(input)) {
			if session.InTransaction() {
				a.tell("The open transaction was rolled back.")
			}
			return nil
		}
		if err != nil {
			return err
		}
		running, stop := signal.NotifyContext(context.WithoutCancel(ctx), os.Interrupt)
		if err := s.run(running, input); errors.Is(err, context.Canceled) {
			a.tell("interrupted")
		} else if err != nil {
			a.tell("error: %s", explain(err))
		}
		stop()
		warnOfDoubts()
	}
}

// read returns whole statements, or one line that starts with a dot.
func (s *shell) read() (input string, err error) {
	fd := int(s.stdin.(*os.File).Fd())
	cooked, err := term.MakeRaw(fd)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, term.Restore(fd, cooked)) }()
	// On Windows only the screen has a size, and not the keyboard.
	if columns, lines, err := term.GetSize(int(os.Stderr.Fd())); err == nil && columns > 0 {
		_ = s.terminal.SetSize(columns, lines) // it fails only if writing does, as the prompt then will
	}
	s.terminal.SetPrompt("sql> ")
	if s.session.InTransaction() {
		s.terminal.SetPrompt("sql*> ")
	}
	for {
		line, err := s.terminal.ReadLine()
		if s.keys.interrupted || err != nil {
			s.keys.interrupted = false
			return "", err
		}
		input += strings.Map(fromStandIn, line) + "\n"
		if strings.HasPrefix(input, ".") || tabletrail.IsComplete(input) {
			return input, nil
		}
		s.terminal.SetPrompt("...> ")
	}
}

func (s *shell) run(ctx context.Context, input string) (err error) {
	if !strings.HasPrefix(input, ".") {
		result, err := s.printScript(ctx, s.session, input, render.New(s.stdout, s.format, true), s.verbatim)
		s.tellChanged(result)
		return err
	}
	command, argument, _ := strings.Cut(strings.TrimSpace(input), " ")
	argument = strings.Trim(argument, " ;")
	switch command {
	case ".help":
		s.tell("%s", shellHelp)
	case ".tables":
		return s.list(ctx, "SELECT name FROM sqlite_schema WHERE type <> 'index' ORDER BY name")
	case ".schema":
		return s.list(ctx, "SELECT sql || ';' FROM sqlite_schema WHERE ?1 = '' OR tbl_name = ?1 COLLATE NOCASE", argument)
	case ".mode":
		format, err := render.ParseFormat(argument)
		if err == nil {
			s.format = format
		}
		return err
	default:
		return fmt.Errorf("unknown command %s: .help lists them", command)
	}
	return nil
}

// list prints the text in each row of a query.
func (s *shell) list(ctx context.Context, sql string, args ...any) error {
	_, err := s.session.Run(ctx, sql, func(rows *tabletrail.Rows) (err error) {
		for err == nil && rows.Next() {
			_, err = fmt.Fprintln(s.stdout, printable(string(rows.Values()[0].Bytes())))
		}
		return err
	}, args...)
	return err
}

// shellHistory is the lines that were typed, kept in a file between runs. Losing them is no error.
type shellHistory struct {
	path  string
	lines []string
	// isSecret reports whether a line may have a private value. The file is then left as it is.
	isSecret func() bool
}

const shellHistoryLines = 1000

func loadShellHistory(path string) *shellHistory {
	data, _ := os.ReadFile(path)
	lines := strings.FieldsFunc(string(data), func(r rune) bool { return r == '\n' })
	unsafe := func(line string) bool { return printable(line) != line } // spelt out, it would be another statement
	return &shellHistory{path: path, lines: slices.DeleteFunc(lines, unsafe)}
}

func (h *shellHistory) Add(line string) {
	if strings.TrimSpace(line) == "" || h.Len() > 0 && h.At(0) == line {
		return
	}
	h.lines = append(h.lines[max(len(h.lines)+1-shellHistoryLines, 0):], line)
	if !h.isSecret() {
		_ = os.WriteFile(h.path, []byte(strings.Join(h.lines, "\n")+"\n"), 0o600)
	}
}

func (h *shellHistory) Len() int { return len(h.lines) }

func (h *shellHistory) At(age int) string { return h.lines[len(h.lines)-1-age] }
