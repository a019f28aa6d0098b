package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tabletrail/internal/lab/season"
)

func seasonCommand() *cobra.Command {
	var s season.Settings
	cmd := &cobra.Command{
		Use:   "season",
		Short: "Play months of syncs and reviews, and say how much work waits",
		Args:  cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.Uint64Var(&s.Seed, "seed", 1, "fixes the corrections and the decisions")
	flags.IntVar(&s.Laptops, "laptops", 300, "laptops that sync")
	flags.IntVar(&s.Days, "days", 84, "the length of the season")
	flags.IntVar(&s.SyncEvery, "sync-every", 3, "days between a laptop's syncs")
	flags.IntVar(&s.ReviewEvery, "review-every", 7, "days between reviews")
	flags.IntVar(&s.NewRows, "new-rows", 599, "rows that each backlog adds")
	flags.IntVar(&s.HotRows, "hot-rows", 1000, "each backlog also corrects a cell in one of this many rows")
	flags.BoolVar(&s.HoldBacklog, "hold-backlog", false, "set the rule under which a clash holds all of a sync")
	flags.IntVar(&s.Tallies, "tallies", 0, "each backlog also adds 1 to one of this many COUNTERs")
	flags.IntVar(&s.Typed, "typed", 0, "the percentage of backlogs that type the tally's new total instead")
	flags.IntVar(&s.Imported, "imported", 0, "the percentage that import it from a file")
	flags.BoolVar(&s.Recounts, "recounts", false, "a typed or imported total is the true one, and not one more than the laptop shows")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if min(s.Laptops, s.Days, s.SyncEvery, s.ReviewEvery, s.NewRows, s.HotRows) < 1 {
			return errors.New("every number must be at least 1")
		}
		if min(s.Tallies, s.Typed, s.Imported) < 0 || s.Typed+s.Imported > 100 {
			return errors.New("--tallies, --typed and --imported can't be negative, and the two percentages can't pass 100")
		}
		ctx, stop := interruptible(cmd)
		defer stop()
		dir, err := os.MkdirTemp("", "season-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		result, err := season.Play(ctx, dir, s)
		if err == nil {
			printSeason(result)
		}
		return err
	}
	return cmd
}

func printSeason(r season.Result) {
	sum := 0.0
	for _, age := range r.Ages {
		sum += age
	}
	fmt.Printf("syncs in review: %d of %d (%.1f%%)\n", r.SyncsInReview, r.Syncs, 100*float64(r.SyncsInReview)/float64(r.Syncs))
	fmt.Printf("rows that waited: %d of %d (%.3f%%)\n", r.RowsHeld, r.Rows, 100*float64(r.RowsHeld)/float64(r.Rows))
	fmt.Printf("clashes settled: %d\n", r.Clashes)
	if r.Sightings > 0 {
		fmt.Printf("of those, over a tally: %d, of which add settled %d\n", r.CountClashes, r.AddedUp)
		fmt.Printf("sightings: %d; the tallies come to %d\n", r.Sightings, r.Counted)
	}
	fmt.Printf("laptops cut off at once: at most %d\n", r.MostCutOff)
	fmt.Printf("age of a laptop's tables, in days: mean %.1f, p99 %.1f, max %.1f\n", sum/float64(len(r.Ages)), r.Ages[len(r.Ages)*99/100], r.Ages[len(r.Ages)-1])
}
