package cli

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"tabletrail/internal/base/must"
	"tabletrail/internal/base/progress"
)

// screen returns what a terminal shows after this output.
func screen(output string) string {
	lines := strings.Split(output, "\n")
	for i, line := range lines {
		shown := ""
		for part := range strings.SplitSeq(line, "\r") {
			shown = part + shown[min(len(part), len(shown)):]
		}
		lines[i] = strings.TrimRight(shown, " ")
	}
	return strings.Join(lines, "\n")
}

func TestABarShowsOnlyForLongWorkAndGarblesNoLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		c := &console{out: &out, width: func() int { return 60 }}
		ctx := progress.Watch(t.Context(), c.watch)
		stderr := &stream{console: c, to: &out}
		after := func(wait time.Duration, want string) {
			t.Helper()
			time.Sleep(wait)
			synctest.Wait()
			c.mu.Lock()
			defer c.mu.Unlock()
			if got := screen(out.String()); got != want {
				t.Fatalf("the screen shows\n%s\nwant\n%s", got, want)
			}
		}
		quick := progress.Start(ctx, "quick", progress.Rows, 5)
		after(quietFor-time.Millisecond, "")
		quick.End()
		after(time.Second, "")

		task := progress.Start(ctx, "downloading\x1b", progress.Bytes, 4e6)
		task.Add(1e6)
		after(time.Second, "downloading? [#####               ]  25% of 4.0 MB, 1s")
		must.Get(io.WriteString(stderr, "sav"))
		after(time.Second, "sav")
		must.Get(io.WriteString(stderr, "ed\n"))
		after(time.Second, "saved\ndownloading? [#####               ]  25% of 4.0 MB, 3s")

		waiting := progress.Start(ctx, strings.Repeat("w", 100), progress.Rows, 0)
		task.End()
		after(time.Second, "saved\n"+strings.Repeat("w", 59))
		waiting.End()
		progress.Start(ctx, "waiting", progress.Rows, 0)
		after(time.Second, "saved\nwaiting, 5s")
		c.close()
		after(time.Second, "saved\n")
	})
}

func TestNoControlCharacterReachesATerminalHoweverWritesAreCut(t *testing.T) {
	const text, want = "é\x1b[2J\u009b\u202e\xff水\r\na\rb\t\n", `é\x1b[2J\u009b\u202e\xff水` + "\n" + `a\rb` + "\t\n"
	for cut := range len(text) {
		var out strings.Builder
		stdout := &stream{console: &console{}, to: &out, guarded: true}
		must.Get(io.WriteString(stdout, text[:cut]))
		must.Get(io.WriteString(stdout, text[cut:]))
		if out.String() != want {
			t.Errorf("cut at %d: got %q, want %q", cut, out.String(), want)
		}
	}
}

func TestAClosedPipeEndsACommandQuietly(t *testing.T) {
	dir := t.TempDir()
	for _, args := range [][]string{{"init"}, {"sql", "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)"}} {
		must.Get(exec.Command("tabletrail", append(args, "-C", dir)...).Output())
	}
	for _, args := range [][]string{{"log"}, {"diff", "--json"}, {"export", "t", "-"}, {"sql", "SELECT * FROM t"}} {
		reader, writer, err := os.Pipe()
		must.Do(err)
		must.Do(reader.Close())
		var stderr strings.Builder
		cmd := exec.Command("tabletrail", append(args, "-C", dir)...)
		cmd.Stdout = writer
		cmd.Stderr = &stderr
		if err := cmd.Run(); err == nil || stderr.Len() > 0 {
			t.Errorf("%v ended with %v, and said %q", args, err, stderr.String())
		}
		must.Do(writer.Close())
	}
}

func TestEveryCommandHasAnExampleAndIsInTheReference(t *testing.T) {
	reference := string(must.Get(os.ReadFile("../../docs/commands.md")))
	var visit func(*cobra.Command)
	visit = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			if cmd.Hidden { // the program alone runs it
				continue
			}
			path := strings.TrimPrefix(cmd.CommandPath(), "tabletrail ")
			if cmd.Runnable() && !strings.Contains(cmd.Example, path) || !strings.Contains(reference, "`"+path) {
				t.Errorf("%s lacks an example, or a line in docs/commands.md", path)
			}
			visit(cmd)
		}
	}
	visit((&app{}).rootCommand())
}

func TestWorkDoesNotWaitForAStoppedTerminal(t *testing.T) {
	screen, terminal := io.Pipe()
	c := &console{out: terminal, width: func() int { return 60 }}
	written := make(chan error)
	go func() {
		_, err := io.WriteString(&stream{console: c, to: terminal}, "saved\n")
		written <- err
	}()
	must.Get(screen.Read(make([]byte, 1))) // the write is now stuck halfway
	progress.Start(progress.Watch(t.Context(), c.watch), "merging", progress.Rows, 5).End()
	screen.Close()
	if err := <-written; err == nil {
		t.Error("the write was never stuck")
	}
}

func TestABarEstimatesTheTimeLeftByThisCommandsOwnPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		task := progress.Start(t.Context(), "uploading", progress.Bytes, 4e6)
		task.Skip(1e6)
		time.Sleep(time.Minute)
		task.Add(1e6)
		if got := bar(task, time.Minute); !strings.HasSuffix(got, "50% of 4.0 MB, 1m0s, about 2 min left") {
			t.Errorf("the bar is %q", got)
		}
	})
}
