package proc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"tabletrail/internal/lab/judge"
)

// TestMain lets the test binary stand in for the program.
func TestMain(m *testing.M) {
	if os.Getenv("TABLETRAIL_AUTHOR") == "" || len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-") {
		os.Exit(m.Run())
	}
	switch os.Args[1] {
	case "env":
		fmt.Print(strings.Join(os.Environ(), "\n"))
	case "hang":
		fmt.Fprintln(os.Stderr, "hanging")
		time.Sleep(time.Hour)
	case "nap":
		time.Sleep(100 * time.Millisecond)
	case "sync": // plays the file "script": an exit code, then stdout, then stderr
		script, _ := os.ReadFile("script")
		parts := strings.SplitN(string(script), "|", 3)
		code, _ := strconv.Atoi(parts[0])
		fmt.Print(parts[1])
		fmt.Fprint(os.Stderr, parts[2])
		os.Exit(code)
	}
}

func standIn(t *testing.T) *Laptop {
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("GORACE", "atexit_sleep_ms=0")
	return &Laptop{Name: "ana", Program: program, Dir: t.TempDir(), Endpoint: "http://127.0.0.1:1", Key: Key{ID: "ours"}}
}

func TestTheCallersSettingsStayOut(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "theirs")
	t.Setenv("AWS_SESSION_TOKEN", "theirs")
	t.Setenv("TABLETRAIL_DATE", "theirs")
	env, err := standIn(t).Must(t.Context(), Command{Args: []string{"env"}})
	if err != nil || strings.Contains(env, "=theirs") || !strings.Contains(env, "AWS_ACCESS_KEY_ID=ours") {
		t.Errorf("%v:\n%s", err, env)
	}
}

func TestLinesArriveWhileItRunsAndCancellingKillsIt(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	l := standIn(t)
	trace := new(bytes.Buffer)
	l.Trace = trace
	_, err := l.Run(ctx, Command{Args: []string{"hang"}, OnLine: func(string) { cancel(io.EOF) }})
	if !errors.Is(err, io.EOF) || !strings.Contains(trace.String(), " hanging\n") {
		t.Errorf("%v, with the trace:\n%s", err, trace)
	}
}

func TestPeakMemoryIsTheChildsOwn(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("memory is measured on Linux only")
	}
	const ours = 150 << 20
	ballast := bytes.Repeat([]byte{1}, ours)
	l := standIn(t)
	if err := l.Do(t.Context(), "nap"); err != nil {
		t.Fatal(err)
	}
	if peak := l.TakeUsage().PeakRSS; peak == 0 || peak >= ours {
		t.Errorf("a small child of a process with %d bytes peaked at %d", len(ballast), peak)
	}
	runtime.KeepAlive(ballast)
}

func TestRecordReadsTheExitCodeAndTheReport(t *testing.T) {
	const landed, inReview = `{"outcome":"landed"}`, `{"outcome":"in-review","review_branch":"review/ana"}`
	for _, test := range []struct {
		exit           int
		stdout, stderr string
		saved, fits    bool
	}{
		{exit: 0, stdout: landed, stderr: "not saved yet\n10%\rsaved it\n", saved: true, fits: true},
		{exit: 3, stdout: inReview, stderr: "saved for review\n", saved: true, fits: true},
		{exit: 0, stdout: landed, stderr: "not saved yet\n"},
		{exit: 0, stdout: inReview, stderr: "saved for review\n", saved: true},
		{exit: 0, stdout: `{"outcome":"other"}`},
		{exit: 0},
		{exit: 1, stderr: "broken"},
		{exit: 5},
		{exit: 6},
	} {
		call, err := recordSync(t, fmt.Sprint(test.exit, "|", test.stdout, "|", test.stderr))
		if err != nil || call.Exit != test.exit || (call.Saved > 0) != test.saved || call.ReportFits() != test.fits {
			t.Errorf("%+v: %+v, %v", test, *call, err)
		}
	}
	if _, err := recordSync(t, "0|no JSON|"); err == nil {
		t.Error("a report that is not JSON was accepted")
	}
}

func TestSavedRowsDoNotPassForSavedFiles(t *testing.T) {
	const landed, left = `{"outcome":"landed"}`, `{"outcome":"rows-saved","rows_outcome":"landed"}`
	for script, right := range map[string]bool{
		"0|" + landed + "|rows saved\nsaved\n":          true,
		"7|" + left + "|rows saved\n":                   true,
		"0|" + landed + "|rows saved\n":                 false,
		"0|" + left + "|rows saved\nsaved\n":            false,
		"7|" + left + "|rows saved\nsaved\n":            false,
		"7|" + left + "|saved\n":                        false,
		`7|{"rows_outcome":"landed"}` + "|rows saved\n": false,
	} {
		call, err := recordSync(t, script)
		if err != nil || call.ReportFits() != right {
			t.Errorf("%q: %+v, %v", script, *call, err)
		}
	}
}

func TestTheSavedLineNamesTheReviewBranch(t *testing.T) {
	call, err := recordSync(t, "6||saved for review on review/ana-12ab, since it clashes\n")
	if err != nil || !call.ForReview || call.Report.ReviewBranch != "review/ana-12ab" {
		t.Errorf("%+v, %v", *call, err)
	}
}

func recordSync(t *testing.T, script string) (*judge.Call, error) {
	l := standIn(t)
	if err := os.WriteFile(l.Dir+"/script", []byte(script), 0o666); err != nil {
		t.Fatal(err)
	}
	call := &judge.Call{Verb: "sync", Args: []string{"sync"}}
	_, err := l.Record(t.Context(), time.Now().Add(-time.Second), call, Command{})
	return call, err
}
