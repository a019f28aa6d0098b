// Promises checks a build of tabletrail against what its documents promise, with real processes under faults.
// See docs/promises.md. It exits 1 if a promise was broken, and 2 if the run couldn't be finished.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tabletrail/internal/promises"
	"tabletrail/internal/promises/judge"
)

var errBroken = errors.New("a promise was broken")

func main() {
	var s promises.Settings
	flag.StringVar(&s.Program, "program", "./tabletrail", "the build to check")
	flag.IntVar(&s.Nodes, "nodes", 5, "the host's nodes; 1 runs bucket serve")
	flag.IntVar(&s.Laptops, "laptops", 24, "field laptops, besides curators, pushers and cleaners")
	flag.DurationVar(&s.For, "for", 2*time.Minute, "how long the storm lasts")
	flag.Uint64Var(&s.Seed, "seed", 1, "fixes each actor's choices")
	keep := flag.Bool("keep", false, "keep the record, logs and folders of a run that passes too")
	again := flag.String("record", "", "run nothing, and judge this `file` from an earlier run")
	flag.Parse()

	var err error
	switch {
	case flag.NArg() > 0 || s.Laptops < 1 || s.Nodes < 1 || s.Nodes == 2:
		err = errors.New("it takes flags only, at least one laptop, and one node or at least three")
	case *again != "":
		err = rejudge(*again)
	default:
		err = check(s, *keep)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "promises:", err)
		if errors.Is(err, errBroken) {
			os.Exit(1)
		}
		os.Exit(2)
	}
}

func check(s promises.Settings, keep bool) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if s.Program, err = filepath.Abs(s.Program); err != nil {
		return err
	}
	if s.Dir, err = os.MkdirTemp("", "promises-"); err != nil {
		return err
	}
	record, err := promises.Run(ctx, s)
	stop()
	fmt.Printf("seed %d, %d nodes, %d field laptops, %v\n", s.Seed, s.Nodes, s.Laptops, s.For)
	if err == nil {
		err = report(record)
	}
	if err == nil && !keep {
		return os.RemoveAll(s.Dir)
	}
	fmt.Println("record.json, logs and folders are in", s.Dir)
	text, marshalErr := json.Marshal(record)
	return errors.Join(err, marshalErr, os.WriteFile(filepath.Join(s.Dir, "record.json"), text, 0o666))
}

func rejudge(file string) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	var record judge.Record
	if err := json.Unmarshal(text, &record); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return report(&record)
}

// report prints what was tried and each check's verdict.
func report(r *judge.Record) (err error) {
	endings := map[string]int{}
	for _, c := range r.Calls {
		ending := fmt.Sprint(c.Verb, " exit ", c.Exit)
		if c.Exit == judge.Killed {
			ending = c.Verb + " killed"
		}
		endings[ending]++
	}
	fmt.Printf("%d calls: %s\nfaults: %s\n", len(r.Calls), counts(endings), counts(r.Faults))
	for _, v := range judge.Check(r) {
		fmt.Printf("%9d tried %5d broken  %s\n", v.Tried, len(v.Broken), v.Check)
		for _, message := range v.Broken[:min(len(v.Broken), 5)] {
			fmt.Println("    ", message)
			err = errBroken
		}
	}
	return err
}

func counts(of map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(of)) {
		parts = append(parts, fmt.Sprintf("%s: %d", name, of[name]))
	}
	return strings.Join(parts, ", ")
}
