package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/promises"
)

func promisesCommand() *cobra.Command {
	var s promises.Settings
	cmd := &cobra.Command{
		Use:   "promises",
		Short: "Check what the documents promise, with real processes under faults",
		Args:  cobra.NoArgs,
	}
	cmd.Long = cmd.Short + ".\n\nExits 1 if a promise was broken, and 2 if the run couldn't be finished."
	flags := cmd.Flags()
	flags.StringVar(&s.Program, "program", "./tabletrail", "the build to check")
	flags.IntVar(&s.Nodes, "nodes", 5, "the host's nodes; 1 runs bucket serve")
	flags.IntVar(&s.Laptops, "laptops", 24, "field laptops, besides curators, crews, pushers and cleaners")
	flags.DurationVar(&s.For, "for", 2*time.Minute, "how long the storm lasts")
	flags.Uint64Var(&s.Seed, "seed", 1, "fixes each actor's choices")
	flags.BoolVar(&s.HoldBacklog, "hold-backlog", false, "set the rule under which a clash holds all of a sync")
	flags.BoolVar(&s.Proved, "proved", false, "have everybody join by invitation, with an impostor and a member who is revoked; needs the part rules")
	flags.BoolVar(&s.Encrypted, "encrypted", false, "encrypt the hosts, whose key changes when the member is revoked; implies --proved")
	flags.BoolVar(&s.Throttled, "throttled", false, "have the home list slowly, and answer 503 beyond a few requests a second")
	flags.StringSliceVar(&s.Plays, "plays", promises.UsualParts(), "the parts to play, out of "+strings.Join(promises.Parts(), ", "))
	flags.StringVar(&s.From, "from", "", "an earlier release's `program`, from which the laptops are upgraded in the storm; needs the part rules")
	keep := flags.Bool("keep", false, "keep the record, logs and folders of a run that passes too")
	earlier := flags.String("record", "", "run nothing, and judge this `file` from an earlier run")
	cmd.RunE = func(*cobra.Command, []string) error {
		if *earlier != "" {
			return unlessJudged(rejudge(*earlier))
		}
		return unlessJudged(checkPromises(cmd, s, *keep))
	}
	return cmd
}

func validateStorm(s promises.Settings) error {
	if s.Laptops < 1 || s.Nodes < 1 || s.Nodes == 2 {
		return errors.New("it takes at least one laptop, and one node or at least three")
	}
	for _, part := range s.Plays {
		if !slices.Contains(promises.Parts(), part) {
			return fmt.Errorf("there is no part %s, only %s", part, strings.Join(promises.Parts(), ", "))
		}
	}
	if (s.Proved || s.From != "") && !slices.Contains(s.Plays, promises.Rules) {
		return errors.New("--proved and --from need the part rules, which names the curators")
	}
	return nil
}

func checkPromises(cmd *cobra.Command, s promises.Settings, keep bool) (err error) {
	s.Proved = s.Proved || s.Encrypted
	if err := validateStorm(s); err != nil {
		return err
	}
	ctx, stop := interruptible(cmd)
	defer stop()
	if s.Program, err = filepath.Abs(s.Program); err != nil {
		return err
	}
	if s.From != "" {
		if s.From, err = filepath.Abs(s.From); err != nil {
			return err
		}
	}
	if s.Dir, err = os.MkdirTemp("", "promises-"); err != nil {
		return err
	}
	record, err := promises.Run(ctx, s)
	stop()
	fmt.Printf("seed %d, %d nodes, %d field laptops, %v, playing %v, proved %v, encrypted %v, throttled %v\n", s.Seed, s.Nodes, s.Laptops, s.For, s.Plays, s.Proved, s.Encrypted, s.Throttled)
	if err == nil {
		err = report(record)
	}
	if err == nil && !keep {
		return os.RemoveAll(s.Dir)
	}
	fmt.Println("record.json, logs and folders are in", s.Dir)
	return errors.Join(err, writeJSON(filepath.Join(s.Dir, "record.json"), record))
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
		if v.Note != "" {
			fmt.Println("    ", v.Note)
		}
		for _, message := range v.Broken[:min(len(v.Broken), 5)] {
			fmt.Println("    ", message)
			err = errWrong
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
