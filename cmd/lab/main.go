// Command lab holds the tools that test and time tabletrail. Users don't need it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// errUnfinished marks a run that stopped before it could tell right from wrong.
var errUnfinished = errors.New("the run couldn't be finished")

// errWrong is the verdict of a run that was judged.
var errWrong = errors.New("some answers were wrong")

func main() {
	err := rootCommand().Execute()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "lab:", err)
	if errors.Is(err, errUnfinished) {
		os.Exit(2)
	}
	os.Exit(1)
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "lab",
		Short:             "Test and time tabletrail",
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(fleetCommand(), benchCommand(), promisesCommand(), simulateCommand(), modelCommand(), seasonCommand(), ageCommand(), morningsCommand(), bucketloadCommand(), styleCommand())
	return root
}

// group returns a command that only holds others, and fails if none of them is named.
func group(name, about string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: about, Args: cobra.NoArgs}
	cmd.RunE = func(*cobra.Command, []string) error {
		return fmt.Errorf("name a command: %s --help lists them", cmd.CommandPath())
	}
	cmd.AddCommand(commands...)
	return cmd
}

// interruptible returns a context that Ctrl-C ends, so that a command can stop its processes and remove its files.
func interruptible(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
}

// unlessJudged marks any error but a verdict as errUnfinished.
func unlessJudged(err error) error {
	if err == nil || errors.Is(err, errWrong) {
		return err
	}
	return fmt.Errorf("%w: %w", errUnfinished, err)
}
