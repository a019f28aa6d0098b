// Package simulate runs package sim at length: many seeds on all cores, each seed twice, the code with a rule taken
// out, or a storm. It builds sim's tests, so it needs the go command, and the module's root as the current folder.
package simulate

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// Options say what to play.
type Options struct {
	First, Seeds uint64
	Jobs         int    // how many processes run at once
	Program      string // the test program, if it has been built already
	Without      string // the rule to take out first, if any
	Encrypted    bool   // each seed is played just once, on encrypted hosts
}

var errNoJobs = errors.New("it takes at least one job")

// withProgram builds the test program unless there is one, and calls use with options that name it.
func (o Options) withProgram(use func(Options) error) error {
	if o.Jobs < 1 {
		return errNoJobs
	}
	if o.Program != "" {
		return use(o)
	}
	switches, err := findRules(strings.Fields(o.Without))
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "simulate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if o.Program, err = build(dir, simPackage, switches, o.Without); err != nil {
		return err
	}
	return use(o)
}

// Count plays the seeds, and prints how often each kind of thing happened.
func (o Options) Count() error { return o.withProgram(Options.count) }

// Replay plays each seed in two processes, and fails if the traces differ.
func (o Options) Replay() error { return o.withProgram(Options.replay) }

// Show prints all that happens in the first seed.
func (o Options) Show() error {
	return o.attach("-test.run", chaosTest, "-first", fmt.Sprint(o.First), "-seeds", "1", "-log", fmt.Sprint("-encrypted=", o.Encrypted))
}

// Storm plays one storm, with the flags of sim's storm_test.go.
func (o Options) Storm(flags []string) error {
	args := []string{"-test.run", "^TestStorm$", "-test.v", "-first", fmt.Sprint(o.First)}
	return o.attach(append(args, flags...)...)
}

// Build writes the test program to a file.
func (o Options) Build(file string) error {
	return o.withProgram(func(o Options) error {
		program, err := os.ReadFile(o.Program)
		if err != nil {
			return err
		}
		return os.WriteFile(file, program, 0o755)
	})
}

// attach runs the test program on this process's output.
func (o Options) attach(args ...string) error {
	return o.withProgram(func(o Options) error {
		cmd := exec.Command(o.Program, args...)
		cmd.Stdout = os.Stdout
		cmd.Stderr = os.Stderr
		return cmd.Run()
	})
}
