// Command fleet times a build of tabletrail under a fleet of laptops, and checks
// every answer. docs/fleet.md is its manual.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tabletrail/internal/fleet"
)

var errWrong = errors.New("some answers were wrong")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "fleet:", err)
	if errors.Is(err, errWrong) {
		os.Exit(1)
	}
	os.Exit(2)
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "fleet",
		Short: "Time tabletrail under a fleet of laptops, and check every answer",
		Long: "Time tabletrail under a fleet of laptops, and check every answer.\n\n" +
			"Exits 1 if an answer was wrong, and 2 if the run couldn't be finished.",
		Example:           "  fleet storm --laptops 30 --window 10s\n  fleet storm --scale 1 --seeds 5 --work ../work",
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	prepare := &cobra.Command{Use: "prepare", Short: "Make one machine's laptops for a storm that is split into parts"}
	for _, run := range []struct {
		name, about string
		inParts     bool
	}{
		{fleet.Storm, "300 laptops with a backlog each start to sync within a minute", true},
		{fleet.BigStorm, "The storm with 1,200 laptops", true},
		{fleet.RoughStorm, "The storm with a cap on swaps, stalls, EDGE links and kills", true},
		{fleet.OneCell, "Two laptops each change one cell of a huge table, and sync in turn", false},
		{fleet.Morning, "One laptop with a backlog syncs alone, 1,000 syncs behind", false},
		{fleet.FirstDay, "Import the survey, commit, push and clone", false},
	} {
		root.AddCommand(runCommand(run.name, run.about))
		if run.inParts {
			prepare.AddCommand(prepareCommand(run.name, run.about))
		}
	}
	root.AddCommand(prepare, raceCommand(), judgeCommand(), generateCommand())
	return root
}
