package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tabletrail/internal/lab/model/play"
)

func modelCommand() *cobra.Command {
	return group("model", "Hold the merge against its reference model", sweepCommand(), exhaustCommand(), storyCommand())
}

// searchCommand returns a command that runs a search in a scratch folder, and reports on it.
func searchCommand(use, about string, run func(ctx context.Context, s *play.Search, args []string) error) *cobra.Command {
	var s play.Search
	cmd := &cobra.Command{Use: use, Short: about}
	cmd.Flags().IntVar(&s.Jobs, "jobs", runtime.GOMAXPROCS(0), "stories that are played at once")
	cmd.Flags().IntVar(&s.Examples, "examples", 5, "failures of each kind that are shrunk and shown")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		ctx, stop := interruptible(cmd)
		defer stop()
		if s.Dir, err = os.MkdirTemp(play.QuickFolder(), "model-"); err != nil {
			return err
		}
		defer os.RemoveAll(s.Dir)
		debug.SetGCPercent(400)
		s.Jobs = max(s.Jobs, 1)
		start := time.Now()
		if err := run(ctx, &s, args); err != nil {
			return err
		}
		s.Report(os.Stdout)
		fmt.Println("it took", time.Since(start).Round(time.Second))
		if len(s.Failed) > 0 || len(s.Excesses) > 0 {
			return errWrong
		}
		return unlessJudged(ctx.Err())
	}
	return cmd
}

const aboutRelease = "the program of an older release, with which everyone starts"

func sweepCommand() *cobra.Command {
	var first uint64
	var seeds int
	var release string
	var with, without, intricacies []string
	cmd := searchCommand("sweep", "Play random stories", func(ctx context.Context, s *play.Search, _ []string) error {
		if err := cmp.Or(among(play.Features(), slices.Concat(with, without)), among(play.Intricacies(), intricacies)); err != nil {
			return err
		}
		s.Release = release
		s.Notify = func(f play.Finding) { fmt.Fprintf(os.Stderr, "found, %s:\n%s\n", f.Kind, f) }
		with = slices.DeleteFunc(with, func(name string) bool { return slices.Contains(without, name) })
		if len(intricacies) > 0 {
			s.Sweep(ctx, first, seeds, func(seed uint64) play.Story { return play.InventIntricate(seed, with, intricacies) })
			return nil
		}
		s.Sweep(ctx, first, seeds, func(seed uint64) play.Story { return play.Invent(seed, with) })
		if slices.Equal(with, play.Features()) {
			s.Excesses = s.Shares.Excesses()
		}
		return nil
	})
	cmd.Args = cobra.NoArgs
	cmd.Flags().StringVar(&release, "release", "", aboutRelease)
	cmd.Flags().Uint64Var(&first, "first", 1, "the first seed")
	cmd.Flags().IntVar(&seeds, "seeds", 1000, "how many stories")
	cmd.Flags().StringSliceVar(&with, "features", play.Features(), "what the stories may use, besides edits, syncs and reviews")
	cmd.Flags().StringSliceVar(&without, "without", nil, "features to leave out")
	cmd.Flags().StringSliceVar(&intricacies, "about", nil, "make each story about one or two of these: "+strings.Join(play.Intricacies(), ", "))
	return cmd
}

// among returns an error for the first name that is not known.
func among(known, names []string) error {
	for _, name := range names {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%q is not among these: %s", name, strings.Join(known, ", "))
		}
	}
	return nil
}

func exhaustCommand() *cobra.Command {
	var deeper int
	about := "Play what must not clash, and every small story of the named spaces or of all"
	cmd := searchCommand("exhaust [SPACE...]", about, func(ctx context.Context, s *play.Search, names []string) error {
		s.PlayCalm(ctx)
		for _, space := range play.Spaces {
			if len(names) == 0 || slices.Contains(names, space.Name) {
				before := s.Stories
				s.Exhaust(ctx, space, space.Depth+deeper)
				fmt.Printf("%s: %d stories of up to %d moves\n", space.Name, s.Stories-before, space.Depth+deeper)
			}
		}
		return nil
	})
	for _, space := range play.Spaces {
		cmd.ValidArgs = append(cmd.ValidArgs, space.Name)
	}
	cmd.Args = cobra.OnlyValidArgs
	cmd.Flags().IntVar(&deeper, "deeper", 0, "moves to add to each space's usual number, or to take from it")
	return cmd
}

func storyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "play STORY", Short: "Play one story, and show what happens", Args: cobra.ExactArgs(1)}
	release := cmd.Flags().String("release", "", aboutRelease)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		story, err := play.Parse(args[0])
		if err != nil {
			return err
		}
		ctx, stop := interruptible(cmd)
		defer stop()
		story.Release = *release
		result := play.Play(ctx, play.QuickFolder(), story, true)
		fmt.Print(result.Transcript)
		if result.Failure != nil {
			fmt.Printf("%s: %s\n", result.Failure.Kind, result.Failure.Detail)
			return errWrong
		}
		fmt.Println("all is right")
		return nil
	}
	return cmd
}
