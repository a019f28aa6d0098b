package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tabletrail/internal/lab/fleet"
	"tabletrail/internal/lab/survey"
)

func runCommand(run, about string) *cobra.Command {
	cmd := &cobra.Command{Use: run, Short: about, Args: cobra.NoArgs}
	scenario := scenarioFlags(cmd, run)
	withSetup := setupFlags(cmd)
	show := outputFlags(cmd)
	seeds := cmd.Flags().Uint64("seeds", 1, "play the run with this many seeds, counting up from --seed, and pool the figures")
	cmd.RunE = withSetup(func(setup fleet.Setup, _ []string) error {
		sc, err := scenario()
		if err != nil {
			return err
		}
		if *seeds == 0 {
			return errors.New("--seeds must be at least 1")
		}
		var results []fleet.Result
		for range *seeds {
			result, err := fleet.Run(cmd.Context(), setup, sc)
			if err != nil && len(results) > 0 {
				return errors.Join(err, show(results))
			} else if err != nil {
				return err
			}
			results = append(results, result)
			sc.Seed++
		}
		return show(results)
	})
	return cmd
}

func prepareCommand(run, about string) *cobra.Command {
	cmd := &cobra.Command{Use: run, Short: about, Args: cobra.NoArgs}
	scenario := scenarioFlags(cmd, run)
	withSetup := setupFlags(cmd)
	part := partFlag(cmd)
	cmd.RunE = withSetup(func(setup fleet.Setup, _ []string) error {
		sc, err := scenario()
		if err != nil {
			return err
		}
		return fleet.Prepare(cmd.Context(), setup, sc, *part)
	})
	return cmd
}

func raceCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "race", Short: "Let one prepared part's laptops sync", Args: cobra.NoArgs}
	withSetup := setupFlags(cmd)
	part := partFlag(cmd)
	startAt := cmd.Flags().Int64("start-at", 0, "when the window opens, in Unix seconds; the same for all parts")
	out := cmd.Flags().String("out", "", "write the report to this file, as well as to the bucket")
	_ = cmd.MarkFlagRequired("start-at") // it exists
	cmd.RunE = withSetup(func(setup fleet.Setup, _ []string) error {
		report, err := fleet.Race(cmd.Context(), setup, *part, time.Unix(*startAt, 0))
		if *out == "" || report.Samples == nil {
			return err
		}
		return errors.Join(err, writeJSON(*out, report))
	})
	return cmd
}

func judgeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "judge [REPORT...]", Short: "Check and sum up the reports of all parts, from files or the bucket"}
	withSetup := setupFlags(cmd)
	show := outputFlags(cmd)
	skew := cmd.Flags().Duration("skew", 250*time.Millisecond, "how far apart the parts' clocks may be")
	share := cmd.Flags().String("share", "1/1", "judge only this share, `I/N`, of a national storm: the first has the whole, and the others the regions")
	cmd.RunE = withSetup(func(setup fleet.Setup, files []string) (err error) {
		if setup.Share, err = fleet.ParsePart(*share); err != nil {
			return err
		}
		reports := make([]fleet.Report, len(files))
		for i, file := range files {
			data, err := os.ReadFile(file)
			if err != nil {
				return err
			}
			if err := json.Unmarshal(data, &reports[i]); err != nil {
				return fmt.Errorf("%s is not a report: %w", file, err)
			}
		}
		result, err := fleet.Judge(cmd.Context(), setup, reports, *skew)
		if err != nil {
			return err
		}
		return show([]fleet.Result{result})
	})
	return cmd
}

func generateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "generate DIR", Short: "Write the survey as CSV, and the backlogs as SQL", Args: cobra.ExactArgs(1)}
	sc := fleet.Standard(fleet.FreshStorm)
	surveyFlags(cmd, &sc)
	workFlags(cmd, &sc)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		s, err := survey.New(sc.Survey)
		if err != nil {
			return err
		}
		plan, err := s.Plan(sc.Shape, sc.Seed)
		if err != nil {
			return err
		}
		if old, _ := os.ReadDir(args[0]); len(old) > 0 {
			return fmt.Errorf("%s is not empty", args[0])
		}
		for _, b := range plan {
			if err := b.Write(filepath.Join(args[0], "backlogs", b.Name)); err != nil {
				return err
			}
		}
		return s.Write(cmd.Context(), args[0])
	}
	return cmd
}

// outputFlags returns the function that prints results, and fails if any is wrong.
func outputFlags(cmd *cobra.Command) func([]fleet.Result) error {
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object, with every laptop's figures")
	return func(results []fleet.Result) (err error) {
		summary := fleet.Summarize(results)
		if *asJSON {
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(summary)
		} else {
			_, err = fmt.Fprint(cmd.OutOrStdout(), summary)
		}
		if err == nil && !summary.Correct {
			return errWrong
		}
		return err
	}
}
