package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tabletrail"
)

func (a *app) gcCommand() *cobra.Command {
	var onHost bool
	var o tabletrail.CleanOptions
	cmd := &cobra.Command{
		Use:   "gc [--remote [NAME]] [--grace D] [--dry-run]",
		Short: "Remove what nothing refers to, here or on the host",
		Long: `Remove what nothing refers to. It is safe beside any other command, with any grace, and may be killed at any time.

On a laptop it also runs by itself. With --remote it removes what abandoned pushes left and expired tickets, joins small
files, and destroys what has been erased. The grace spares slow uploads from being sent again; no commit depends on it.
If the survey has a standby, it also makes that a whole copy of the home, with all files, and cleans it too.`,
		Example: "  tabletrail gc\n  tabletrail gc --remote --dry-run\n  tabletrail gc --remote --grace 10m",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			switch {
			case o.Grace < 0:
				return usageError{fmt.Errorf("a grace of %v is below zero", o.Grace)}
			case onHost:
				return a.cleanHost(ctx, db, argOr(args, 0, db.UsualRemote()), o)
			case len(args) > 0 || o.DryRun || o.Snapshot:
				return usageError{errors.New("a remote's name, --dry-run and --snapshot go with --remote")}
			}
			freed, err := db.Clean(ctx)
			if err != nil {
				return err
			}
			return a.report(freed, "freed %s", megabytes(freed.Bytes))
		}),
	}
	cmd.Flags().BoolVar(&onHost, "remote", false, "clean the host instead of this laptop")
	cmd.Flags().DurationVar(&o.Grace, "grace", tabletrail.DefaultGrace, "leave alone the host's files that are younger than this")
	cmd.Flags().BoolVar(&o.DryRun, "dry-run", false, "only say what would go from the host")
	// A snapshot took a clone's replay from 0.92 s to 0.54 s, and added 11 MB to its download, which is why this is off.
	// It pays where new laptops have a fast link. See "Snapshots rarely pay" in journal/cleanup.md.
	cmd.Flags().BoolVar(&o.Snapshot, "snapshot", false, "write a snapshot for new clones now, not only once it saves them time on a field link")
	return cmd
}

func (a *app) cleanHost(ctx context.Context, db *tabletrail.DB, name string, o tabletrail.CleanOptions) error {
	suitALongLog()
	c, err := db.CleanRemote(ctx, name, o)
	if err != nil {
		return err
	}
	a.tellAll(c.Notes)
	out := struct {
		tabletrail.Cleaned
		Freed  int64 `json:"freed_bytes"`
		DryRun bool  `json:"dry_run"`
	}{c, max(c.Removed.Bytes-c.Written.Bytes, 0), o.DryRun}
	line := "freed"
	if o.DryRun {
		line = "would free"
	}
	if c.Regions > 0 {
		name += " and its " + plural(c.Regions, "region")
	}
	line = fmt.Sprintf("%s %s on %s (files removed: %d, small files joined: %d, expired tickets: %d)",
		line, megabytes(out.Freed), name, c.Removed.Files, c.Joined, c.Tickets)
	if c.Snapshot {
		line += "\nnew clones get a snapshot of main"
	}
	if c.Spared.Files > 0 {
		line += fmt.Sprintf("\n%s must wait until uploads that may still be going on are %v old", megabytes(c.Spared.Bytes), o.Grace.Round(time.Second))
	}
	if err := a.report(out, "%s", strings.Join(append([]string{line}, describeHosts(c.Erased)...), "\n")); err != nil || o.DryRun {
		return err
	}
	if slices.ContainsFunc(c.Erased, func(h tabletrail.ErasureHost) bool { return len(h.Left) > 0 }) {
		return errors.New("some erased values could not be destroyed")
	}
	return nil
}

func megabytes(n int64) string {
	if n < 1e6 {
		return fmt.Sprintf("%.1f KB", float64(n)/1e3)
	}
	return fmt.Sprintf("%.1f MB", float64(n)/1e6)
}
