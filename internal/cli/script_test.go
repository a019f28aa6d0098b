package cli

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tabletrail/internal/lab/long"
	"tabletrail/internal/remote/dial"

	"github.com/ncruces/go-sqlite3"
	"github.com/rogpeppe/go-internal/testscript"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"tabletrail": runInScript})
}

// runInScript is the program, with folders whose clocks show the date that the script has set.
func runInScript() {
	if date, err := time.Parse(time.RFC3339, os.Getenv("TABLETRAIL_DATE")); err == nil {
		dial.FolderClock = func(string) time.Time { return date }
	}
	os.Exit(Start(os.Args[1:]))
}

// testEnv is what the program under test is given beside PATH. It names no host, and keeps the race detector from
// idling for a second at each exit.
func testEnv() []string {
	return []string{"TABLETRAIL_DATE=2026-05-04T09:30:00+01:00", "GORACE=atexit_sleep_ms=0"}
}

// TestScripts runs the terminal sessions in testdata. Beyond testscript's own commands they have:
//
//	exits CODE ARGS...   run tabletrail, which must end with this exit code
//	field NAME [VAR]     standard output must be one JSON object with this field; its value goes to $VAR
//	sqlite FILE SQL      edit an SQLite file, as another program would
//	[long]               the condition that the long tests are to run
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:           "testdata",
		UpdateScripts: os.Getenv("UPDATE_SCRIPTS") != "",
		Setup: func(env *testscript.Env) error {
			env.Vars = append(append(env.Vars, testEnv()...), "TABLETRAIL_AUTHOR=Ana", "ESC=\x1b")
			for _, name := range []string{"HOME", "LocalAppData"} { // where the signing key is kept
				env.Setenv(name, filepath.Join(env.Getenv("TMPDIR"), "user"))
			}
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"append": appendLine, "exits": exits, "field": field, "grown": grown, "weigh": weigh, "sqlite": editSQLite},
		Condition: func(name string) (bool, error) {
			if name != "long" {
				return false, errors.New("no such condition")
			}
			return long.Wanted(), nil
		},
	})
}

func exitCodeOf(err error) (int, error) {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode(), nil
	}
	return 0, err
}

// weigh notes the size of a folder's files for grown.
func weigh(ts *testscript.TestScript, _ bool, args []string) {
	ts.Setenv("WEIGHT", strconv.Itoa(bytesUnder(ts, args[0])))
}

// grown demands that a folder has grown since weigh, by at most some bytes.
func grown(ts *testscript.TestScript, _ bool, args []string) {
	before, err := strconv.Atoi(ts.Getenv("WEIGHT"))
	ts.Check(err)
	most, err := strconv.Atoi(args[1])
	ts.Check(err)
	growth := bytesUnder(ts, args[0]) - before
	ts.Logf("%s has grown by %d bytes", args[0], growth)
	if growth <= 0 || growth > most {
		ts.Fatalf("want 1 to %d", most)
	}
}

func bytesUnder(ts *testscript.TestScript, folder string) (total int) {
	ts.Check(filepath.Walk(ts.MkAbs(folder), func(_ string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += int(info.Size())
		}
		return err
	}))
	return total
}

// appendLine adds a line to a file.
func appendLine(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(ts.ReadFile(args[0])+args[1]+"\n"), 0o600))
}

func editSQLite(ts *testscript.TestScript, _ bool, args []string) {
	conn, err := sqlite3.Open(ts.MkAbs(args[0]))
	ts.Check(err)
	ts.Check(errors.Join(conn.Exec(args[1]), conn.Close()))
}

func exits(ts *testscript.TestScript, _ bool, args []string) {
	code, err := exitCodeOf(ts.Exec("tabletrail", args[1:]...))
	ts.Check(err)
	if strconv.Itoa(code) != args[0] {
		ts.Fatalf("the exit code is %d", code)
	}
}

func field(ts *testscript.TestScript, _ bool, args []string) {
	var object map[string]json.RawMessage
	ts.Check(json.Unmarshal([]byte(ts.ReadFile("stdout")), &object))
	text, ok := object[args[0]]
	if !ok {
		ts.Fatalf("there is no field %s", args[0])
	}
	if len(args) > 1 {
		ts.Setenv(args[1], strings.Trim(string(text), `"`))
	}
}
