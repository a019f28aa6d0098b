package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"tabletrail/internal/lab/simulate"
)

func simulateCommand() *cobra.Command {
	var o simulate.Options
	root := group("simulate", "Run the real protocol code in virtual time, under seeded faults")
	flags := root.PersistentFlags()
	flags.Uint64Var(&o.First, "first", 0, "the first seed")
	flags.Uint64Var(&o.Seeds, "seeds", 2000, "how many seeds to play, or for rules the most to try")
	flags.IntVar(&o.Jobs, "jobs", runtime.NumCPU(), "how many processes to run at once")
	flags.StringVar(&o.Program, "program", "", "a test program from the build command")
	flags.StringVar(&o.Without, "without", "", "take this rule out first")
	flags.BoolVar(&o.Encrypted, "encrypted", false, "play each seed just once, on encrypted hosts whose key changes")

	add := func(use, about string, args cobra.PositionalArgs, run func(simulate.Options, []string) error) {
		root.AddCommand(&cobra.Command{
			Use:   use,
			Short: about,
			Args:  args,
			RunE:  func(_ *cobra.Command, args []string) error { return run(o, args) },
		})
	}
	add("seeds", "Play seeds on all cores, and count what happened",
		cobra.NoArgs, func(o simulate.Options, _ []string) error { return o.Count() })
	add("replay", "Play each seed in two processes, and compare the traces",
		cobra.NoArgs, func(o simulate.Options, _ []string) error { return o.Replay() })
	add("show", "Print all that happens in the seed given by --first",
		cobra.NoArgs, func(o simulate.Options, _ []string) error { return o.Show() })
	add("rules [NAME...]", "Take each rule out in turn, and find a seed that breaks a promise",
		cobra.ArbitraryArgs, simulate.Options.TakeOut)
	add("storm -- FLAGS", "Play one storm; the flags are those of internal/lab/sim/storm_test.go",
		cobra.ArbitraryArgs, simulate.Options.Storm)
	add("build FILE", "Only build the test program, for another machine to run with --program FILE",
		cobra.ExactArgs(1), func(o simulate.Options, args []string) error { return o.Build(args[0]) })
	return root
}
