package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"tabletrail/internal/lab/fleet"
	"tabletrail/internal/lab/proc"
)

type action func(setup fleet.Setup, args []string) error

// setupFlags returns the function that makes a command's body from an action
// that needs a setup. What the setup had to make lasts as long as the action.
func setupFlags(cmd *cobra.Command) func(action) func(*cobra.Command, []string) error {
	var s fleet.Setup
	f := cmd.Flags()
	f.StringVar(&s.Program, "program", "", "the build to test (default: build ./cmd/tabletrail)")
	f.StringVar(&s.HostProgram, "host-program", "", "the build that serves the bucket (default: the same)")
	nodes := 1
	if cmd.Name() == fleet.NodeLost {
		nodes = 5
	}
	f.IntVar(&s.Nodes, "nodes", nodes, "serve the bucket as a cluster of this many nodes")
	f.StringSliceVar(&s.Endpoints, "endpoint", nil, "use the running host at these HOST:PORT addresses, with the key in the AWS variables")
	f.StringVar(&s.URL, "url", "s3://fleet/runs", "with --endpoint, the bucket and prefix to write under")
	f.StringVar(&s.Work, "work", "", "keep generated data and caches in this folder (default: keep nothing)")
	f.StringVar(&s.Cache, "reuse", "", "use the cache of this name or build hash, not this build's own")
	f.IntVar(&s.Writers, "writers", 4, "laptops that make the earlier syncs together")
	f.StringVar(&s.Trace, "trace", "", "keep each laptop's commands and stderr in this folder, with TABLETRAIL_TRACE=1")
	f.BoolVar(&s.Timeline, "timeline", false, "add each request to the trace, and the state of the laptop's threads and link every 20 ms")
	f.BoolVar(&s.Verify, "verify", false, "also run verify and verify --remote on the fresh clone")
	minFree := f.Float64("min-free-gb", 2, "stop the laptops when less disk than this is free")
	return func(act action) func(*cobra.Command, []string) error {
		return func(cmd *cobra.Command, args []string) (err error) {
			defer func() { err = unlessJudged(err) }()
			ctx, stop := interruptible(cmd)
			defer stop()
			cmd.SetContext(ctx)
			s.Log = cmd.ErrOrStderr()
			s.MinFree = int64(*minFree * 1e9)
			if err := errors.Join(checkSetup(&s, f.Lookup("part") != nil), checkTrace(s)); err != nil {
				return err
			}
			temp, err := os.MkdirTemp("", "fleet-")
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(temp)) }()
			s.Work = cmp.Or(s.Work, temp)
			if s.Program == "" {
				if s.Program, err = build(cmd.Context(), temp); err != nil {
					return err
				}
			}
			return act(s, args)
		}
	}
}

// checkSetup refuses flags that make no sense, and fills in what follows from them.
func checkSetup(s *fleet.Setup, isPart bool) error {
	switch {
	case s.Nodes < 1 || s.Nodes > 99 || s.Writers < 1 || s.Writers > 99:
		return errors.New("--nodes and --writers must be from 1 to 99")
	case len(s.Endpoints) > 0 && (s.Nodes > 1 || s.HostProgram != ""):
		return errors.New("--endpoint names a host that is running, so --nodes and --host-program don't apply")
	case isPart && s.Work == "":
		return errors.New("a part needs --work, where its laptops wait between prepare and race")
	case s.Cache != "" && (!filepath.IsLocal(s.Cache) || filepath.Base(s.Cache) != s.Cache):
		return fmt.Errorf("--reuse takes a name, and %q is a path", s.Cache)
	case !strings.HasPrefix(s.URL, "s3://"):
		return fmt.Errorf("--url %q is not s3://BUCKET/PREFIX", s.URL)
	}
	return describeHost(s)
}

func checkTrace(s fleet.Setup) error {
	if s.Timeline && s.Trace == "" {
		return errors.New("--timeline is written to the trace: add --trace")
	}
	return nil
}

// describeHost tidies the addresses of a host that is running, and takes its key from the environment.
func describeHost(s *fleet.Setup) error {
	s.URL = strings.TrimSuffix(s.URL, "/")
	for i, endpoint := range s.Endpoints {
		s.Endpoints[i] = strings.TrimSuffix(strings.TrimPrefix(endpoint, "http://"), "/")
		if _, _, err := net.SplitHostPort(s.Endpoints[i]); err != nil || strings.Contains(s.Endpoints[i], "/") {
			return fmt.Errorf("the endpoint %q is not HOST:PORT of a plain HTTP host", endpoint)
		}
	}
	s.Key = proc.Key{ // a host that demands no key accepts any
		ID:     cmp.Or(os.Getenv("AWS_ACCESS_KEY_ID"), "fleet"),
		Secret: cmp.Or(os.Getenv("AWS_SECRET_ACCESS_KEY"), "unchecked"),
		Region: cmp.Or(os.Getenv("AWS_REGION"), "us-east-1"),
	}
	return nil
}

// build builds tabletrail from the module around the current folder. Equal
// source gives an equal program, and so finds its cache again.
func build(ctx context.Context, dir string) (string, error) {
	path := filepath.Join(dir, "tabletrail")
	if runtime.GOOS == "windows" {
		path += ".exe"
	}
	cmd := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", path, "tabletrail/cmd/tabletrail")
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building tabletrail (or give --program): %w: %s", err, out)
	}
	return path, nil
}
