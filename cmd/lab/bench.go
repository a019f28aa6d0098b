package main

import (
	"os"

	"github.com/spf13/cobra"

	"tabletrail/internal/lab/bench"
)

func benchCommand() *cobra.Command {
	o := bench.Options{Log: os.Stderr}
	root := group("bench", "Time a build of tabletrail, and check every answer")
	root.Example = "  taskset -c 0,1 lab bench goals --program ./tabletrail --scale 1"
	root.PersistentFlags().StringVar(&o.Program, "program", "./tabletrail", "the build to time")
	root.PersistentFlags().StringVar(&o.Work, "work", os.TempDir(), "the `folder` on whose disk to work; nothing is left in it")
	root.PersistentFlags().IntVar(&o.Repeat, "repeat", 21, "the most runs of a short command, of which the median counts")
	add := func(name, about string, suite bench.Suite) *cobra.Command {
		cmd := &cobra.Command{Use: name, Short: about, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, stop := interruptible(cmd)
			defer stop()
			return bench.Run(ctx, suite, o, os.Stdout)
		}}
		root.AddCommand(cmd)
		return cmd
	}

	goals := add("goals", "The survey, beside the sqlite3 shell (scale 1 needs 10 GB of disk)", bench.Goals).Flags()
	goals.Float64Var(&o.Scale, "scale", 0.01, "size of the survey; 1 is 25 million rows")
	goals.Float64Var(&o.DownMbit, "down-mbit", 10, "speed of the link that one clone crosses; 0 leaves that clone out")
	goals.StringVar(&o.DuckDB, "duckdb", "", "also time the summaries in the DuckDB shell at this `path`")
	goals.StringVar(&o.Dolt, "dolt", "", "also time the Dolt program at this `path`")

	commands := add("commands", "Every command and SQL path, on one table of each size and width", bench.Commands).Flags()
	commands.IntSliceVar(&o.Rows, "rows", []int{1, 100_000, 1_000_000}, "sizes of the table")
	commands.IntSliceVar(&o.Columns, "columns", []int{5, 40}, "widths of the table")

	history := add("history", "Commands that must not slow down as syncs add up", bench.History).Flags()
	history.IntSliceVar(&o.Syncs, "syncs", []int{100, 1000, 10_000}, "lengths of the history")
	history.BoolVar(&o.ByProgram, "by-program", false, "have the program make the history: slower, but needed if it has an older format")
	return root
}
