package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) regionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "regions",
		Short: "List the survey's regions, or divide it into some",
		Long: `List the survey's regions, with the address that each one's laptops clone, its rows and members, the rows of its work
that wait for a curator, and how far the whole survey is behind it. It reads every region's host, and takes a full copy.`,
		Example: "  tabletrail regions on sites.region\n  tabletrail regions",
		Args:    cobra.NoArgs,
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, _ []string) error {
			all, err := db.Regions(ctx)
			if err != nil {
				return err
			}
			return a.printRegions(all)
		}),
	}
	cmd.AddCommand(&cobra.Command{
		Use:   "on TABLE.COLUMN",
		Short: "Declare the column that names each row's region",
		Long: `Declare the column that names the region of each row of its table. A row of another table is in the region
to which its foreign keys lead. Every region has all rows of the tables from which none lead there.
Commit and sync the declaration. 'tabletrail exchange' then makes the regions.`,
		Example: "  tabletrail regions on sites.region\n  tabletrail sync -m \"Divide the survey\"\n  tabletrail exchange",
		Args:    cobra.ExactArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			d, err := db.DeclareRegions(ctx, args[0])
			if err != nil {
				return err
			}
			return a.report(d, "%s now names the regions: %s\ndivided among them: %s\nwhole in each: %s\ncommit and sync to share that, and then run 'tabletrail exchange'",
				oneLine(d.Column), someOf(d.Names), someOf(d.Regional), someOf(d.Shared))
		}),
	}, a.remakeRegionCommand())
	return cmd
}

func (a *app) remakeRegionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remake NAME",
		Short: "Make a region again whose host and laptops are all lost",
		Long: `Make a region again from the whole survey, if its host is empty. First try 'tabletrail remote recover' here and on
the region's laptops, which keeps its history and their unsent work. After this, they must all join anew.`,
		Example: "  tabletrail regions remake north",
		Args:    cobra.ExactArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			if err := db.RemakeRegion(ctx, args[0]); err != nil {
				return err
			}
			return a.report(map[string]string{"made": args[0]}, "made the region %s again: invite its people anew", oneLine(args[0]))
		}),
	}
}

// someOf lists the first few of some names.
func someOf(names []string) string {
	const most = 40
	switch {
	case len(names) == 0:
		return "none"
	case len(names) > most:
		return fmt.Sprintf("%s and %d more", someOf(names[:most]), len(names)-most)
	}
	return oneLine(strings.Join(names, ", "))
}

func (a *app) printRegions(all tabletrail.Regions) error {
	rows := [][]string{{"region", "rows", "members", "held rows", "lag", "address"}}
	for _, r := range all.Regions {
		rows = append(rows, []string{r.Name, strconv.FormatInt(r.Rows, 10), strconv.Itoa(len(r.Members)), strconv.Itoa(r.HeldRows), lagOf(r), r.Address})
		if r.Failure != "" {
			a.tell("the region %s can't be read: %s", oneLine(r.Name), oneLine(r.Failure))
		}
	}
	if a.json {
		return a.report(all, "")
	}
	p := a.page()
	p.columns(rows)
	p.line("rows in no region: %d", all.Unplaced)
	return p.Flush()
}

func lagOf(r tabletrail.Region) string {
	switch {
	case !r.Made:
		return "not made yet"
	case r.Failure != "":
		return "unknown"
	case r.SyncsBehind == 0:
		return "none"
	}
	return fmt.Sprintf("%s, for %v", plural(r.SyncsBehind, "sync"), time.Duration(r.LagSeconds)*time.Second)
}

func (a *app) verifyRegions(ctx context.Context, db *tabletrail.DB) error {
	v, err := db.VerifyRegions(ctx)
	if err != nil {
		return err
	}
	out := map[string]any{"regions": v.Names, "ok": len(v.Faults) == 0}
	if lines := listFindings(out, "damage", v.Faults); len(lines) > 0 {
		return errors.Join(a.report(out, "%s", strings.Join(lines, "\n")), errors.New("not every region could be shown to equal its part of the survey"))
	}
	return a.report(out, "ok (regions: %d)", len(v.Names))
}
