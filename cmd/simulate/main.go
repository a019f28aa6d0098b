// Command simulate runs package sim at length: many seeds on all cores, each seed twice, the code with a rule taken
// out, or a storm. Run it in the module's root, with the go command on the path.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
)

const usage = `usage: go run ./cmd/simulate COMMAND [FLAGS] [ARGUMENTS]

  seeds           play seeds on all cores, and count what happened
  replay          play each seed in two processes, and compare the traces
  show            print all that happens in the seed given by -first
  rules [NAME...] take each rule out in turn, and find a seed that breaks a promise
  storm -- FLAGS  play one storm; the flags are those of internal/sim/storm_test.go
  build FILE      only build the test program, for another machine to run with -program FILE

`

type options struct {
	first, seeds uint64
	jobs         int
	// program is the test program, if it has been built already.
	program string
}

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	var o options
	flags := flag.NewFlagSet("simulate", flag.ExitOnError)
	flags.Uint64Var(&o.first, "first", 0, "the first seed")
	flags.Uint64Var(&o.seeds, "seeds", 2000, "how many seeds to play, or for rules the most to try")
	flags.IntVar(&o.jobs, "jobs", runtime.NumCPU(), "how many processes to run at once")
	flags.StringVar(&o.program, "program", "", "a test program from the build command")
	without := flags.String("without", "", "take this rule out first")
	flags.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flags.PrintDefaults()
	}
	if len(args) == 0 || !slices.Contains([]string{"seeds", "replay", "show", "rules", "storm", "build"}, args[0]) {
		flags.Usage()
		return errors.New("no such command")
	}
	if _ = flags.Parse(args[1:]); o.jobs < 1 { // it exits on an error
		return errors.New("-jobs must be at least 1")
	}
	dir, err := os.MkdirTemp("", "simulate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if args[0] == "rules" {
		return o.takeOut(dir, flags.Args())
	}
	if o.program == "" {
		if o.program, err = build(dir, *without); err != nil {
			return err
		}
	}
	switch args[0] {
	case "seeds":
		return o.count()
	case "replay":
		return o.replay()
	case "show":
		return o.attach("-test.run", chaosTest, "-first", fmt.Sprint(o.first), "-seeds", "1", "-log")
	case "storm":
		return o.attach(append([]string{"-test.run", "^TestStorm$", "-test.v", "-first", fmt.Sprint(o.first)}, flags.Args()...)...)
	}
	program, err := os.ReadFile(o.program)
	if err != nil {
		return err
	}
	return os.WriteFile(flags.Arg(0), program, 0o755)
}

func (o options) attach(args ...string) error {
	cmd := exec.Command(o.program, args...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}
