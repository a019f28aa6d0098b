package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/must"
	"tabletrail/internal/cli/demo"
	"tabletrail/internal/lab/age"
	"tabletrail/internal/lab/fleet"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

func execute(t *testing.T, args ...string) ([]byte, error) {
	var out bytes.Buffer
	cmd := rootCommand()
	cmd.SetArgs(append([]string{"fleet"}, args...))
	cmd.SetOut(&out)
	cmd.SetErr(io.Discard)
	err := cmd.ExecuteContext(t.Context())
	return out.Bytes(), err
}

func TestBadFlagsAreRefusedBeforeAnythingRuns(t *testing.T) {
	for line, want := range map[string]string{
		"storm --scale 0":                          "scale 0",
		"storm --laptops -1":                       "negative",
		"storm --faults 2":                         "",
		"storm --link satellite":                   "satellite",
		"fresh-storm --stale":                      "--behind",
		"bad-day --laptops 1":                      "two laptops",
		"storm --seeds 0":                          "--seeds",
		"storm --reuse ../elsewhere":               "is a path",
		"storm --endpoint https://127.0.0.1:1":     "plain HTTP",
		"storm --endpoint 127.0.0.1:1 --nodes 3":   "--nodes",
		"national --regions 201":                   "from 2 to 200",
		"national --regions 0":                     "needs regions",
		"national --failure flood":                 "exchange-killed",
		"one-cell --hot-rows 3":                    "forty tables",
		"prepare storm --part 3/2":                 "I/N",
		"prepare storm --part 1/2":                 "--work",
		"race --part 1/2 --start-at 1 --work none": "--endpoint",
	} {
		_, err := execute(t, append(strings.Fields(line), "--program", "missing")...)
		if err == nil || !strings.Contains(err.Error(), want) || os.IsNotExist(err) {
			t.Errorf("%s: got %v, want an error with %q", line, err, want)
		}
	}
}

// A testbed is a real build, and a work folder whose caches the runs share.
type testbed struct{ program, work string }

func (b testbed) args(line string, more ...string) []string {
	return append(append(strings.Fields(line), "--program", b.program, "--work", b.work, "--min-free-gb", "0"), more...)
}

// check runs a command that prints a summary, and demands right answers and these outcomes.
func (b testbed) check(t *testing.T, landed, inReview, pushed int, line string, more ...string) {
	t.Helper()
	out, err := execute(t, b.args(line+" --json", more...)...)
	var summary fleet.Summary
	if err != nil || json.Unmarshal(out, &summary) != nil || !summary.Correct {
		t.Fatalf("%s: %v\n%.3000s", line, err, out)
	}
	got := map[fleet.Outcome]int{}
	for _, g := range summary.Groups {
		for outcome, n := range g.Outcomes {
			got[outcome] += n
		}
	}
	views := summary.Results[0].ViewsChecked
	if got[fleet.Landed] != landed || got[fleet.InReview] != inReview || got[fleet.Pushed] != pushed || views != landed+inReview {
		t.Errorf("%s: outcomes %v, with %d up to date", line, got, views)
	}
}

func TestAgainstTheRealProgram(t *testing.T) {
	long.Only(t)
	if testing.Short() {
		t.Skip("builds the program")
	}
	program, err := build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	b := testbed{program, t.TempDir()}
	const small = " --scale 0.001 --days 1 --link loopback --window 0s"
	b.check(t, 0, 0, 0, "first-day --scale 0.001 --verify")
	old := filepath.Join(b.work, "cache", "old", "survey-0.001-1")
	must.Do(os.MkdirAll(filepath.Dir(old), 0o777))
	settings := age.Settings{Survey: survey.Spec{Scale: 0.001, Seed: 1}, Syncs: 100, Lag: 10, Rows: 1, ReviewEvery: 50, Forgotten: 2, Absence: 60}
	must.Do(age.Make(t.Context(), age.Folder(old), settings))
	t.Run("parts", func(t *testing.T) { b.inParts(t, "storm --laptops 3 --behind 2 --writers 1 --seed 2"+small) })
	t.Run("a nation in parts", b.nationInParts)

	for name, test := range map[string]func(*testing.T){
		"mornings": func(t *testing.T) { checkMornings(t, program) },
		"storm": func(t *testing.T) {
			b.check(t, 11, 1, 1, "fresh-storm --laptops 11 --pushers 1 --recode --gc 0s"+small)
		},
		"photos": func(t *testing.T) {
			b.check(t, 4, 0, 0, "fresh-storm --laptops 4 --photos-every 2 --photos 3 --photo-bytes 400000 --gc 0s --verify"+small)
		},
		"office": func(t *testing.T) {
			b.check(t, 4, 0, 0, "fresh-storm --laptops 4 --office"+small)
		},
		"every lid closed": func(t *testing.T) { b.check(t, 0, 0, 0, "storm --laptops 11 --behind 3 --writers 1 --lids 1"+small) },
		"stale":            func(t *testing.T) { b.check(t, 2, 0, 0, "morning --laptops 2 --behind 2 --stale --writers 1"+small) },
		"morning, played and then cached": func(t *testing.T) {
			for range 2 {
				b.check(t, 1, 0, 0, "morning --behind 2 --writers 2"+small)
			}
		},
		"bad day": func(t *testing.T) {
			b.check(t, 3, 0, 0, "bad-day --reuse old --laptops 3 --behind 2 --writers 1 --markers 300 --lids 0 --photos 2 --photo-bytes 9000"+small)
		},
		"one cell": func(t *testing.T) { b.check(t, 2, 0, 0, "one-cell --scale 0.0001 --link loopback") },
		"demo": func(t *testing.T) {
			var story strings.Builder
			if err := demo.Run(t.Context(), program, &story); err != nil || strings.Count(story.String(), "it clashes") != 1 {
				t.Errorf("%v:\n%s", err, &story)
			}
		},
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t) })
	}
}

// raceInParts plays a storm in some parts, on a host that runs apart. It returns the flag for that host, and the folder of the reports.
func (b testbed) raceInParts(t *testing.T, storm string, parts int) (at, reports string) {
	host, err := proc.StartHost(t.Context(), proc.HostSpec{Program: b.program, Dir: t.TempDir(), Nodes: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(host.Stop)
	t.Setenv("AWS_ACCESS_KEY_ID", host.Key.ID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", host.Key.Secret)
	at = " --endpoint " + host.Addrs[0]
	reports = t.TempDir()
	onEachPart := func(args func(part string) []string) {
		var all errgroup.Group
		for part := 1; part <= parts; part++ {
			all.Go(func() error {
				_, err := execute(t, append(args(strconv.Itoa(part)), "--part", fleet.Part{Number: part, Of: parts}.String())...)
				return err
			})
		}
		if err := all.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	onEachPart(func(string) []string { return b.args("prepare " + storm + at) })
	start := strconv.FormatInt(time.Now().Unix()+1, 10)
	onEachPart(func(part string) []string {
		return b.args("race --start-at "+start+at, "--out", filepath.Join(reports, part))
	})
	return at, reports
}

// inParts plays a storm of three laptops as two parts.
func (b testbed) inParts(t *testing.T, storm string) {
	at, reports := b.raceInParts(t, storm, 2)
	b.check(t, 3, 0, 0, "judge"+at)
	if _, err := execute(t, b.args("judge"+at, filepath.Join(reports, "1"), filepath.Join(reports, "1"))...); !errors.Is(err, errWrong) {
		t.Errorf("judging one report twice: %v", err)
	}
}

// nationInParts plays a tiny national storm, in which a full copy clashes with a region's laptop.
func (b testbed) nationInParts(t *testing.T) {
	at, _ := b.raceInParts(t, "national --regions 2 --scale 0.001 --laptops 1 --behind 1 --days 1 --link loopback --window 0s --reads-per-second 0", 3)
	out, err := execute(t, b.args("judge --json"+at)...)
	var summary fleet.Summary
	if err != nil || json.Unmarshal(out, &summary) != nil || summary.Nation.Laptops != 4 || summary.Nation.RowsHeld != 1 {
		t.Fatalf("%v\n%.3000s", err, out)
	}
	if inWhole := summary.Nation.InWhole; inWhole.P50 <= 0 || inWhole.Max > 1e6 {
		t.Errorf("the waits until in the whole are %+v", inWhole)
	}
}
