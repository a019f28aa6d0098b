package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tabletrail/internal/lab/fleet"
	"tabletrail/internal/lab/survey"
)

func surveyFlags(cmd *cobra.Command, sc *fleet.Scenario) {
	f := cmd.Flags()
	spec := &sc.Survey
	f.Float64Var(&spec.Scale, "scale", spec.Scale, "size of the survey; 1 is 25 million rows")
	f.Uint64Var(&spec.Seed, "survey-seed", spec.Seed, "seed of the survey's rows and of the earlier syncs")
	f.Uint64Var(&sc.Seed, "seed", sc.Seed, "seed of the backlogs, start times and faults")
	f.BoolVar(&spec.Single, "single", spec.Single, "use one big table, with backlogs of one cell")
	f.BoolVar(&spec.Shuffle, "shuffle", false, "import files that are not in key order")
	f.BoolVar(&spec.Counter, "counter", false, "add a COUNTER that every laptop bumps")
	f.BoolVar(&spec.Photos, "photos-table", false, "add an empty table for photos, as --photos-every does")
}

func workFlags(cmd *cobra.Command, sc *fleet.Scenario) {
	f := cmd.Flags()
	shape := &sc.Shape
	f.IntVar(&shape.Laptops, "laptops", shape.Laptops, "laptops that sync")
	f.IntVar(&shape.Days, "days", shape.Days, "days in a backlog, at two commits and 200 changes each")
	f.IntVar(&shape.Earlier, "behind", shape.Earlier, "earlier syncs that the laptops lack")
	f.IntVar(&shape.HotRows, "hot-rows", 0, "every laptop also corrects a cell in one of this many rows")
	f.BoolVar(&shape.HotCounts, "hot-counts", false, "every laptop adds to the same ten COUNTERs on each day of its backlog")
	f.BoolVar(&shape.DropSamples, "drop-samples", false, "every laptop also deletes a sample, whose key is one column, and its counts")
	f.IntVar(&shape.Pushers, "pushers", 0, "further laptops that each push a branch of their own")
	f.BoolVar(&shape.Recode, "recode", false, "a curator syncs a recode of 1% of the rows in the middle of the window")
	f.BoolVar(&shape.SchemaChange, "schema-change", false, "a curator syncs a new column in the middle of the window")
}

func nationalFlags(cmd *cobra.Command, sc *fleet.Scenario) {
	f := cmd.Flags()
	f.IntVar(&sc.Survey.Regions, "regions", sc.Survey.Regions, "how many of the 200 regions take part; the host's caps are scaled to match")
	f.BoolVar(&sc.Survey.Health, "health", false, "play a programme of community health workers, with other tables and other work")
	f.IntVar(&sc.Shape.Laptops, "laptops", sc.Shape.Laptops, "laptops that sync in a mean region")
	f.IntVar(&sc.Shape.Earlier, "behind", sc.Shape.Earlier, "earlier syncs that they lack in a mean region")
	f.IntVar(&sc.Shape.Days, "days", sc.Shape.Days, "days in a backlog, at two commits and 200 changes each")
	f.IntVar(&sc.OfficeCores, "office-cores", sc.OfficeCores, "cores that the exchange may use; 0 is all")
	f.StringVar((*string)(&sc.Failure), "failure", "", fmt.Sprint("what happens in the middle of the window, among ", fleet.Failures()))
	stormFlags(cmd, sc)
}

// withNationalShares gives the regions that take part their share of each cap that no flag has set.
func withNationalShares(sc fleet.Scenario, isSet func(flag string) bool) fleet.Scenario {
	share := float64(sc.Survey.Regions) / survey.AllRegions
	if !isSet("reads-per-second") {
		sc.Rates.Reads *= share
	}
	if !isSet("writes-per-second") {
		sc.Rates.Writes *= share
	}
	sc.Shape.Moves = sc.Failure == fleet.Reshaped
	return sc
}

// stormFlags are those of every run in which laptops sync.
func stormFlags(cmd *cobra.Command, sc *fleet.Scenario) {
	f := cmd.Flags()
	f.DurationVar(&sc.Window, "window", sc.Window, "laptops start at random moments within this time")
	f.DurationVar(&sc.Deadline, "deadline", sc.Deadline, "stop a laptop this long after its own start")
	f.IntVar(&sc.Cores, "cores", sc.Cores, "cores that each laptop may use while it syncs; 0 is all")
	f.Float64Var(&sc.Lids, "lids", sc.Lids, "share of laptops that are switched off for good once they are saved")
	f.IntVar(&sc.EdgeEvery, "edge-every", sc.EdgeEvery, "put one laptop in this many on EDGE")
	f.Float64Var(&sc.Rates.Reads, "reads-per-second", sc.Rates.Reads, "the host's cap on reads and listings; 0 is none")
	f.Float64Var(&sc.Rates.Writes, "writes-per-second", sc.Rates.Writes, "the host's cap on writes; 0 is none")
	f.Float64Var(&sc.Rates.Swaps, "swaps-per-second", sc.Rates.Swaps, "the host's cap on swaps; 0 is none")
	f.DurationVar(&sc.Link.Drops.Every, "drop-every", sc.Link.Drops.Every, "each laptop's link drops after working for this long; 0 is never")
	f.DurationVar(&sc.Link.Drops.For, "drop-for", 2*time.Second, "how long it is then down")
	f.StringVar((*string)(&sc.Link.Drops.Kind), "drop", "", "what a drop is: reset, silence or kill (default: the laptops have each in turn)")
}

func raceFlags(cmd *cobra.Command, sc *fleet.Scenario) {
	stormFlags(cmd, sc)
	f := cmd.Flags()
	f.BoolVar(&sc.Stale, "stale", false, "put each laptop a different number of syncs behind, up to --behind")
	f.BoolVar(&sc.HoldBacklog, "hold-backlog", false, "set the rule under which a clash holds all of a sync")
	f.BoolVar(&sc.NamesProved, "names-proved", sc.NamesProved, "give each laptop a key of its own, list 1,200 members or more, and have names proved")
	f.BoolVar(&sc.Encrypted, "encrypted", sc.Encrypted, "encrypt the host; needs --names-proved")
	f.BoolVar(&sc.NewKey, "new-key", sc.NewKey, "revoke a member while the laptops are away, so that each must get the host's new key; needs --encrypted")
	f.IntVar(&sc.Markers, "markers", sc.Markers, "tickets that were deleted before the run, each of which slows listings of its folder")
	f.BoolVar(&sc.Returner, "returner", sc.Returner, "make one laptop the absent one of the old survey that --reuse names")
	f.BoolVar(&sc.Office, "office", false, "add a caught-up machine on a quick link, which runs sync --watch --land")
	f.IntVar(&sc.Photos.Every, "photos-every", sc.Photos.Every, "give one laptop in this many photos to send")
	f.IntVar(&sc.Photos.Each, "photos", 20, "photos of each such laptop")
	f.Int64Var(&sc.Photos.Bytes, "photo-bytes", 3e6, "size of each photo")
	f.DurationVar(&sc.KillEvery, "kill-every", sc.KillEvery, "kill the laptop that made the last swap this often")
	f.DurationVar(&sc.Grace, "gc", sc.Grace, "run gc --remote in a loop, with this grace")
}

// scenarioFlags returns the function that gives the scenario, once the flags are parsed.
func scenarioFlags(cmd *cobra.Command, run string) func() (fleet.Scenario, error) {
	sc := fleet.Standard(run)
	f := cmd.Flags()
	usualLink := "loopback"
	f.SortFlags = false
	surveyFlags(cmd, &sc)
	if run != fleet.FirstDay && run != fleet.National {
		usualLink = "field"
		workFlags(cmd, &sc)
		raceFlags(cmd, &sc)
	}
	switch run {
	case fleet.National:
		usualLink = "field"
		nationalFlags(cmd, &sc)
	case fleet.BadLinks:
		usualLink = "poor"
	case fleet.Queue:
		usualLink = "loopback"
	}
	name := f.String("link", usualLink, "each laptop's link: field, 3g, edge, poor or loopback")
	rtt := f.Duration("rtt", 0, "the round trip, in place of the link's")
	down := f.Float64("down-mbit", 0, "Mbit/s to a laptop, in place of the link's")
	up := f.Float64("up-mbit", 0, "Mbit/s from a laptop, in place of the link's")
	faults := f.Float64("faults", sc.Link.Faults, "share of requests that fail")
	stalls := f.Float64("stalls", sc.Link.Stalls, "share of requests that stall without a word")
	late := f.Float64("late", 0, "share of writes that are applied after their connection has dropped")
	listDelay := f.Duration("list-delay", sc.Link.ListDelay, "time that the host adds to each page of a listing")
	return func() (fleet.Scenario, error) {
		link, known := fleet.Links()[*name]
		if !known {
			return sc, fmt.Errorf("the link %q is not field, 3g, edge, poor or loopback", *name)
		}
		link.RTT = cmp.Or(*rtt, link.RTT)
		link.DownBits = cmp.Or(*down*1e6, link.DownBits)
		link.UpBits = cmp.Or(*up*1e6, link.UpBits)
		link.Faults = *faults
		link.Stalls = *stalls
		link.Late = *late
		link.ListDelay = *listDelay
		link.Drops = sc.Link.Drops
		sc.Link = link
		sc.Survey.Counter = sc.Survey.Counter || sc.Shape.HotCounts
		sc.Survey.Photos = sc.Survey.Photos || sc.Photos.Every > 0
		sc.GC = sc.GC || f.Changed("gc")
		if run == fleet.National {
			return withNationalShares(sc, f.Changed), nil
		}
		return sc, nil
	}
}

// partFlag returns where the required flag --part is stored.
func partFlag(cmd *cobra.Command) *fleet.Part {
	part := new(fleet.Part)
	cmd.Flags().Func("part", "this machine's part, `I/N`, counting from 1", func(text string) (err error) {
		*part, err = fleet.ParsePart(text)
		return err
	})
	_ = cmd.MarkFlagRequired("part") // it exists
	return part
}
