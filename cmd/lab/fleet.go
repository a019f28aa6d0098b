package main

import (
	"github.com/spf13/cobra"

	"tabletrail/internal/lab/fleet"
)

func fleetCommand() *cobra.Command {
	root := group("fleet", "Time tabletrail under a fleet of laptops, and check every answer")
	root.Long = root.Short + ".\n\nExits 1 if an answer was wrong, and 2 if the run couldn't be finished."
	root.Example = "  lab fleet fresh-storm --laptops 30 --window 10s\n  lab fleet storm --scale 1 --seeds 5 --work ../work"
	prepare := group("prepare", "Make one machine's laptops for a storm that is split into parts")
	for _, run := range []struct {
		name, about string
		inParts     bool
	}{
		{fleet.Storm, "300 laptops with a backlog each, 1,000 syncs behind, start to sync within a minute", true},
		{fleet.National, "50 laptops in a mean region, 125 syncs behind, start to sync within a minute, beside an exchange", true},
		{fleet.BadDay, "The storm in an old survey, with delete markers, proved names, closed lids, photos and one returner", true},
		{fleet.FreshStorm, "The storm with no laptop behind", true},
		{fleet.BigStorm, "The storm with 1,200 laptops", true},
		{fleet.Burst, "300 laptops, none behind, start within a second", true},
		{fleet.LongStorm, "10,000 laptops, none behind, start within 10 minutes", true},
		{fleet.SlowListings, "100 laptops start within 20 seconds, and each listing takes 1.5 seconds more", true},
		{fleet.CappedReads, "200 laptops start within 10 seconds, on a host that takes 900 reads a second", true},
		{fleet.EveryLid, "The storm, in which each laptop is closed once it is saved", true},
		{fleet.NodeLost, "The storm on five bucket nodes, whose leader falls silent for good in the middle", false},
		{fleet.Recode, "The storm, after a curator has saved a recode of a whole column and closed her lid", false},
		{fleet.RoughStorm, "The storm with a cap on swaps, stalls, EDGE links and kills", true},
		{fleet.BadLinks, "12 laptops, each 300 syncs behind, on links of 100 kbit/s that drop every 30 s, beside cleanup", true},
		{fleet.LongAbsence, "20 laptops, each with 120 days of work, start within 12 seconds", true},
		{fleet.OneCell, "Two laptops each change one cell of a huge table, and sync in turn", false},
		{fleet.Morning, "One laptop with a backlog syncs alone, 1,000 syncs behind", false},
		{fleet.Queue, "One sync on two cores merges 400 queued backlogs, each forked 1,000 syncs back", false},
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
