package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"tabletrail/internal/lab/age"
)

func ageCommand() *cobra.Command {
	return group("age", "Make a survey that is years old, and time commands in it", ageMakeCommand(), ageTimeCommand())
}

func ageMakeCommand() *cobra.Command {
	var s age.Settings
	cmd := &cobra.Command{
		Use:   "make FOLDER",
		Short: "Make an old survey's host, and four laptops",
		Long: `Make an old survey in a new folder: the host in bucket, a laptop that is up to date in clone,
one that is --lag syncs behind in behind, one that lacks --absence syncs in absent, and one that has only the import in away.

As WORK/cache/NAME/survey-SCALE-SEED, it is where "lab fleet --work WORK --reuse NAME" starts from.`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.IntVar(&s.Syncs, "syncs", 100_000, "the length of the history; a year has 100,000")
	flags.Float64Var(&s.Survey.Scale, "scale", 0.01, "the size of the survey that is imported first; 1 is 25 million rows")
	flags.Uint64Var(&s.Survey.Seed, "survey-seed", 1, "picks that survey")
	flags.BoolVar(&s.Survey.Counter, "hot-counts", false, "give it the table of counts that lab fleet --hot-counts adds to")
	flags.IntVar(&s.Lag, "lag", 1000, "how many syncs back each backlog forks")
	flags.IntVar(&s.Absence, "absence", 30_000, "how many syncs the absent laptop lacks; 0 makes none")
	flags.IntVar(&s.Rows, "rows", 1, "the rows that each of a backlog's six commits changes")
	flags.IntVar(&s.ReviewEvery, "review-every", 2800, "syncs between reviews")
	flags.IntVar(&s.Forgotten, "forgotten", 3, "review branches, spread over the history, that nobody reviews")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		dir, err := filepath.Abs(args[0])
		if err != nil {
			return err
		}
		if err := os.MkdirAll(filepath.Dir(dir), 0o777); err != nil {
			return err
		}
		debug.SetGCPercent(300)
		told := time.Now()
		s.Progress = func(syncs int) {
			if time.Since(told) > 10*time.Second {
				fmt.Fprintf(os.Stderr, "%d of %d syncs\n", syncs, s.Syncs)
				told = time.Now()
			}
		}
		return age.Make(ctx, age.Folder(dir), s)
	}
	return cmd
}

func ageTimeCommand() *cobra.Command {
	var program string
	var groups []string
	cmd := &cobra.Command{Use: "time FOLDER", Short: "Time commands in a survey that \"lab age make\" made", Args: cobra.ExactArgs(1)}
	cmd.Flags().StringVar(&program, "program", "", "the tabletrail to time (default: build the module around the current folder)")
	cmd.Flags().StringSliceVar(&groups, "groups", age.Groups(), "the groups of commands to time")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		dir, err := filepath.Abs(args[0])
		if err != nil {
			return err
		}
		if program == "" {
			program, err = build(ctx, dir)
		} else {
			program, err = filepath.Abs(program)
		}
		if err != nil {
			return err
		}
		fmt.Printf("%-44s %8s %8s %10s\n", "", "CPU s", "peak MB", "written MB")
		return age.Time(ctx, age.Folder(dir), program, groups, func(f age.Figure) {
			fmt.Printf("%-44s %8.2f %8d %10d\n", f.Name, f.CPU.Seconds(), f.PeakRSS>>20, f.Written>>20)
		})
	}
	return cmd
}
