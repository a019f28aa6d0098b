package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tabletrail/internal/lab/age"
	"tabletrail/internal/lab/fleet"
	"tabletrail/internal/lab/survey"
)

func morningsCommand() *cobra.Command {
	return group("mornings", "Make a season of syncs, and time one laptop that catches up with it", morningsMakeCommand(), morningsTimeCommand())
}

func morningsMakeCommand() *cobra.Command {
	var s age.Season
	cmd := &cobra.Command{Use: "make FOLDER", Short: "Write a season's host in a new folder", Args: cobra.ExactArgs(1)}
	flags := cmd.Flags()
	flags.Float64Var(&s.Survey.Scale, "scale", 0.12, "the size of the survey; 1 is 25 million rows")
	flags.Uint64Var(&s.Survey.Seed, "survey-seed", 1, "picks the survey and its backlogs")
	flags.BoolVar(&s.Survey.Codes, "codes", false, "key visits and samples by a crew's code and a serial number, not by UUIDs")
	flags.StringVar((*string)(&s.Habit), "habit", string(survey.FieldWork), fmt.Sprint("the kind of work, among ", survey.Habits()))
	flags.IntVar(&s.Mornings, "mornings", 30, "how many mornings there are")
	flags.IntVar(&s.Hours, "hours", 40, "how many hourly syncs come after half of them")
	flags.IntVar(&s.SyncsInMorning, "behind", 0, "the syncs before each morning (default: 1,000 times the scale)")
	flags.IntVar(&s.SyncsInHour, "hourly", 0, "the syncs in each hour (default: 25 times the scale)")
	flags.BoolVar(&s.Sketch, "sketch", false, "save time: only the commits at which the laptop stops name their true tables")
	flags.BoolVar(&s.Ended, "ended", false, "leave the host at its last morning, so that the laptop clones the whole season")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		dir, err := filepath.Abs(args[0])
		if err != nil {
			return err
		}
		s.SyncsInMorning = cmp.Or(s.SyncsInMorning, int(math.Ceil(1000*s.Survey.Scale)))
		s.SyncsInHour = cmp.Or(s.SyncsInHour, int(math.Ceil(25*s.Survey.Scale)))
		debug.SetGCPercent(200)
		return age.MakeSeason(ctx, age.Folder(dir), s, func(stops int) {
			fmt.Fprintf(os.Stderr, "%d of %d stops\n", stops, s.Mornings+s.Hours)
		})
	}
	return cmd
}

// A morningsRun times some programs in turn.
type morningsRun struct {
	programs        []string
	cores, mornings int
	keep, link      string
	servers         []*fleet.Served
	// figures has a list for each program.
	figures [][]age.SeasonFigure
}

func morningsTimeCommand() *cobra.Command {
	var r morningsRun
	cmd := &cobra.Command{Use: "time FOLDER", Short: "Take a laptop through a season, and check its answers", Args: cobra.ExactArgs(1)}
	flags := cmd.Flags()
	flags.StringArrayVar(&r.programs, "program", nil, "a tabletrail to time; several take turns at each stop (default: build the module around the current folder)")
	flags.IntVar(&r.cores, "cores", 1, "the laptop's cores")
	flags.IntVar(&r.mornings, "mornings", 0, "stop after this morning (default: the last)")
	flags.StringVar(&r.link, "link", "", "sync with a bucket, which the first program serves, over this link of the fleet's (default: with a folder)")
	flags.StringVar(&r.keep, "keep", "", "a new folder, on the season's disk, in which to leave each program's laptop and host")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		season, err := filepath.Abs(args[0])
		if err != nil {
			return err
		}
		work, err := filepath.Abs(cmp.Or(r.keep, filepath.Join(season, fmt.Sprint("timing-", os.Getpid()))))
		if err != nil {
			return err
		}
		if err := os.Mkdir(work, 0o777); err != nil {
			return err
		}
		if r.keep == "" {
			defer os.RemoveAll(work)
		}
		if err := r.play(ctx, age.Folder(season), work); err != nil {
			return err
		}
		r.summarize()
		return nil
	}
	return cmd
}

func (r *morningsRun) play(ctx context.Context, season age.Folder, work string) error {
	stops, err := season.Stops()
	if err != nil {
		return err
	}
	if last := slices.IndexFunc(stops, func(s age.Stop) bool { return s.Morning == r.mornings }); r.mornings > 0 && last >= 0 {
		stops = stops[:last+1]
	}
	defer func() {
		for _, server := range r.servers {
			server.Close(ctx)
		}
	}()
	laptops, err := r.clone(ctx, season, work)
	for i, stop := range stops {
		for n := 0; n < len(laptops) && err == nil; n++ {
			if err = laptops[n].Reach(ctx, stop); err == nil && i == len(stops)-1 {
				err = laptops[n].Audit(ctx, stop)
			}
		}
	}
	return err
}

func (r *morningsRun) clone(ctx context.Context, season age.Folder, work string) (laptops []*age.Follower, err error) {
	if len(r.programs) == 0 {
		built, err := build(ctx, work)
		if err != nil {
			return nil, err
		}
		r.programs = []string{built}
	}
	r.figures = make([][]age.SeasonFigure, len(r.programs))
	printSeasonHeading("program, command, morning")
	for i, program := range r.programs {
		if program, err = filepath.Abs(program); err != nil {
			return nil, err
		}
		r.programs[i] = program
		laptop, err := r.follow(ctx, season, filepath.Join(work, fmt.Sprint(i+1)), program, func(f age.SeasonFigure) {
			r.figures[i] = append(r.figures[i], f)
			if f.Name == age.MorningSync || f.Name == age.HourlySync || f.Name == age.Cloning {
				printSeasonFigure(fmt.Sprint(i+1, " ", f.Name, " ", f.Morning), f)
			}
		})
		if err != nil {
			return nil, err
		}
		laptops = append(laptops, laptop)
	}
	return laptops, nil
}

// follow clones one laptop in dir, from a host of its own.
func (r *morningsRun) follow(ctx context.Context, season age.Folder, dir, program string, note func(age.SeasonFigure)) (*age.Follower, error) {
	if r.link == "" {
		return age.Follow(ctx, season, dir, program, r.cores, note)
	}
	settings, known := fleet.Links()[r.link]
	if !known {
		return nil, fmt.Errorf("there is no link named %q", r.link)
	}
	server, err := fleet.Serve(ctx, r.programs[0], season.Host(), filepath.Dir(dir), settings)
	if err != nil {
		return nil, err
	}
	r.servers = append(r.servers, server)
	return age.FollowServer(ctx, server, dir, program, r.cores, func(f age.SeasonFigure) {
		note(f)
		if f.Name == age.MorningSync || f.Name == age.HourlySync {
			traffic := server.Traffic()
			fmt.Printf("  received %d bytes in %d requests\n", traffic.BytesDown, traffic.Requests)
		}
	})
}

func printSeasonHeading(title string) {
	fmt.Printf("%-32s %8s %8s %10s %8s %10s\n", title, "CPU s", "wall s", "written MB", "peak MB", "folder MB")
}

func printSeasonFigure(name string, f age.SeasonFigure) {
	fmt.Printf("%-32s %8.3f %8.3f %10.1f %8d %10d\n", name, f.CPU.Seconds(), f.Wall.Seconds(), float64(f.Written)/1e6, f.PeakRSS/1e6, f.Folder/1e6)
}

// firstSteadyMorning is the first that the summary counts. Those just after a clone are cheaper than the rest.
const firstSteadyMorning = 5

func (r *morningsRun) summarize() {
	for i, figures := range r.figures {
		first := min(firstSteadyMorning, figures[len(figures)-1].Morning)
		fmt.Printf("\n%s, every answer right\n", r.programs[i])
		printSeasonHeading(fmt.Sprint("from morning ", first))
		var names []string
		byName := map[string][]age.SeasonFigure{}
		for _, f := range slices.DeleteFunc(figures, func(f age.SeasonFigure) bool { return f.Morning < first }) {
			if byName[f.Name] == nil {
				names = append(names, f.Name)
			}
			byName[f.Name] = append(byName[f.Name], f)
		}
		for _, name := range names {
			printMeanAndMost(name, byName[name])
		}
	}
}

func printMeanAndMost(name string, figures []age.SeasonFigure) {
	var mean, most age.SeasonFigure
	n := int64(len(figures))
	for _, f := range figures {
		mean.CPU += f.CPU / time.Duration(n)
		mean.Wall += f.Wall / time.Duration(n)
		mean.Written += f.Written / n
		mean.PeakRSS += f.PeakRSS / n
		mean.Folder += f.Folder / n
		most.CPU = max(most.CPU, f.CPU)
		most.Wall = max(most.Wall, f.Wall)
		most.Written = max(most.Written, f.Written)
		most.PeakRSS = max(most.PeakRSS, f.PeakRSS)
		most.Folder = max(most.Folder, f.Folder)
	}
	printSeasonFigure(name, mean)
	if n > 1 {
		printSeasonFigure(fmt.Sprint("  the most of ", n), most)
	}
}
