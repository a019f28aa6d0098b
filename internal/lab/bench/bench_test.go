package bench

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail/internal/lab/long"
)

func TestSuitesFindEveryAnswerRight(t *testing.T) {
	long.Only(t)
	if testing.Short() {
		t.Skip("it runs the program a few thousand times")
	}
	program := filepath.Join(t.TempDir(), "tabletrail.exe")
	if out, err := exec.Command("go", "build", "-o", program, "tabletrail/cmd/tabletrail").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for name, c := range map[string]struct {
		suite   Suite
		lastRow string
	}{
		"goals":    {Goals, "scattered: sync, receiving"},
		"commands": {Commands, "| verify |"},
		"history":  {History, "| clone, from a folder |"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := exec.LookPath("sqlite3"); err != nil && name == "goals" {
				t.Skip(err)
			}
			var out strings.Builder
			o := Options{Program: program, Work: t.TempDir(), Log: io.Discard, Repeat: 1,
				Scale: 0.001, Rows: []int{1, 500}, Columns: []int{6}, Syncs: []int{30}}
			if err := Run(t.Context(), c.suite, o, &out); err != nil || !strings.Contains(out.String(), c.lastRow) {
				t.Fatalf("%v\n%s", err, &out)
			}
			if left, _ := os.ReadDir(o.Work); len(left) > 0 {
				t.Errorf("%s is left", left[0].Name())
			}
		})
	}
}

func TestWrongAnswerGivesNoFigures(t *testing.T) {
	var out strings.Builder
	err := Run(t.Context(), func(b *bench) {
		b.record("quick", "time", "1 ms")
		b.same("the sum", 3, 4)
	}, Options{Work: t.TempDir(), Log: io.Discard}, &out)
	if err == nil || !strings.Contains(err.Error(), "wrong answer: the sum") || out.Len() > 0 {
		t.Fatalf("%v\n%s", err, &out)
	}
}
