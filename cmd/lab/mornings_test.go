package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/age"
)

// checkMornings takes a program through a short season, and then through one whose ledger is off by one.
func checkMornings(t *testing.T, program string) {
	season := filepath.Join(t.TempDir(), "season")
	run := func(args ...string) error {
		cmd := morningsCommand()
		cmd.SetArgs(args)
		return cmd.ExecuteContext(t.Context())
	}
	must.Do(run("make", season, "--scale", "0.002", "--mornings", "3", "--hours", "2", "--sketch"))
	if err := run("time", season, "--program", program); err != nil {
		t.Fatal(err)
	}
	if err := run("time", season, "--program", program, "--link", "loopback", "--mornings", "1"); err != nil {
		t.Fatal(err)
	}
	stops := must.Get(age.Folder(season).Stops())
	stops[0].All.Individuals++
	must.Do(os.WriteFile(filepath.Join(season, "stops.json"), must.Get(json.Marshal(stops)), 0o666))
	if err := run("time", season, "--program", program, "--mornings", "1"); !errors.Is(err, age.ErrWrongAnswer) {
		t.Errorf("got %v, want a wrong answer", err)
	}
}
