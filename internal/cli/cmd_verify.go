package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) verifyCommand() *cobra.Command {
	var onHost, repair, sizesOnly, merges, regions bool
	cmd := &cobra.Command{
		Use:   "verify [REMOTE] [--remote] [--repair] [--merges] [--regions]",
		Short: "Check every chunk here, or rebuild every commit from the host's files alone",
		Long: `Read every chunk that any branch, tag or uncommitted change leads to, check its hash, and check each index against its rows.
Where names are proved, also check the signatures on all of main. With --merges, make every lander's merge again too.
With --remote, download all that the host names into a temporary folder, and rebuild every commit from that alone.
That host is the survey's home, unless you name another.
The files of FILE cells are checked against their hashes too: this laptop's, or with --remote all that the host has.
With --regions, check that each region has exactly its part of the whole survey, as of their last exchange.

With --repair, this laptop is mended from its own files, and then from the host's. With --remote --repair, this laptop
repairs the host, as far as it has the data. It exits 1 if damage remains, or if work was lost.`,
		Example: "  tabletrail verify\n  tabletrail verify --remote\n  tabletrail verify --remote --repair",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && !onHost && !repair {
				return usageError{errors.New("a remote's name goes with --remote or --repair")}
			}
			if sizesOnly && !onHost {
				return usageError{errors.New("--file-sizes goes with --remote")}
			}
			if repair && !onHost { // the database may not open until it is repaired
				return a.repairLaptop(cmd.Context(), argOr(args, 0, ""))
			}
			return a.inDB(func(ctx context.Context, db *tabletrail.DB, _ []string) error {
				if regions {
					return a.verifyRegions(ctx, db)
				}
				if onHost {
					return a.verifyHost(ctx, db, argOr(args, 0, ""), tabletrail.FileVerifyOptions{Repair: repair, SizesOnly: sizesOnly})
				}
				return a.verifyLaptop(ctx, db, merges)
			})(cmd, args)
		},
	}
	cmd.Flags().BoolVar(&onHost, "remote", false, "check the host instead of this laptop")
	// This saves downloading every photo; the gain was not measured. It is off because it can't find a wrong byte.
	// Use it for a routine check over a slow or metered link. journal/photos.md says how the files are stored.
	cmd.Flags().BoolVar(&sizesOnly, "file-sizes", false, "with --remote, check only that the files of FILE cells are there with their sizes, and download none")
	cmd.Flags().BoolVar(&repair, "repair", false, "mend what is damaged")
	// This finds a member's false merge. It is off because it makes all of history's merges again; that cost was not measured.
	// Use it when a member's program is in doubt. See journal/members.md.
	cmd.Flags().BoolVar(&merges, "merges", false, "make every lander's merge again, and compare")
	cmd.Flags().BoolVar(&regions, "regions", false, "compare each region with its part of the whole survey")
	cmd.MarkFlagsMutuallyExclusive("merges", "regions", "remote")
	cmd.MarkFlagsMutuallyExclusive("merges", "regions", "repair")
	return cmd
}

func (a *app) verifyLaptop(ctx context.Context, db *tabletrail.DB, merges bool) error {
	v, err := db.Verify(ctx)
	if err != nil {
		return err
	}
	if len(v.Damage) == 0 {
		main, err := db.VerifyMain(ctx, merges)
		if err != nil {
			return err
		}
		for _, commit := range main.Earlier {
			a.tell("commit %s was made under earlier rules, and would come out otherwise today", commit)
		}
		if warnings := main.Warnings; len(warnings) > 0 {
			result := map[string]any{"chunks": v.Chunks, "indexes": v.Indexes, "ok": false, "warnings": warnings}
			found := errors.New("nothing is damaged, but main has what should not have landed")
			return errors.Join(a.report(result, "%s", strings.Join(warningLines(warnings), "\n")), found)
		}
	}
	return a.reportLaptop(v, "'tabletrail verify --repair' mends it from this laptop's files or the host's")
}

func (a *app) repairLaptop(ctx context.Context, remote string) error {
	tell := func(lost error) { a.tell("lost: %v", lost) }
	v, err := tabletrail.Repair(ctx, a.dir, tabletrail.RepairOptions{Remote: remote, Lost: tell})
	if err != nil {
		return err
	}
	return a.reportLaptop(v, "what is left was never saved on the host, or is damaged there too")
}

func (a *app) reportLaptop(v *tabletrail.Verification, advice string) error {
	found := findings{
		repaired: v.Repaired, reset: v.Reset, damage: v.Damage, unreadable: v.Unreadable, lost: v.Lost,
		advice: advice, cause: v.Unfinished,
	}
	return a.reportFindings(map[string]any{"chunks": v.Chunks, "indexes": v.Indexes, "attached_files": v.Files},
		fmt.Sprintf("chunks: %d, indexes: %d%s", v.Chunks, v.Indexes, attachedCount(v.Files)), found)
}

func (a *app) verifyHost(ctx context.Context, db *tabletrail.DB, name string, o tabletrail.FileVerifyOptions) error {
	v, err := db.VerifyRemote(ctx, name, o.Repair)
	if err != nil {
		return err
	}
	if v.Carrier != "" {
		a.tell("note: %s is a carrier, so this says nothing of the survey's home", v.Carrier)
	}
	found := findings{damage: v.Damage, repaired: v.Repaired}
	found.advice = "run 'tabletrail verify --remote --repair' on a laptop that has those commits, or 'tabletrail remote recover' to go on without them"
	files, err := db.VerifyRemoteFiles(ctx, name, o)
	if errors.Is(err, tabletrail.ErrHostDamaged) && len(v.Damage) > 0 { // the log can't be read
		files = &tabletrail.FileVerification{}
	} else if err != nil {
		return err
	}
	if len(v.Damage) == 0 {
		found.advice = "run 'tabletrail verify --remote --repair' on a laptop that has those files, such as the one that attached them"
	}
	told := errorTexts(v.Damage) // a region that can't be read is in both
	found.damage = append(found.damage, slices.DeleteFunc(files.Damage, func(err error) bool { return slices.Contains(told, explain(err)) })...)
	found.repaired = append(found.repaired, files.Repaired...)
	summary := fmt.Sprintf("records: %d, files: %d, commits rebuilt: %d", v.Records, v.Files, v.Commits)
	if v.Earlier > 0 {
		summary += fmt.Sprintf(" (%d of them by an earlier check)", v.Earlier)
	}
	fields := map[string]any{"records": v.Records, "files": v.Files, "commits": v.Commits, "earlier": v.Earlier, "attached_files": files.Checked.Files, "lost_files": files.Lost}
	if v.Regions > 0 {
		fields["regions"] = v.Regions
		summary += fmt.Sprintf(", regions: %d", v.Regions)
	}
	if files.Lost > 0 {
		summary += fmt.Sprintf(", attached files that were lost: %d", files.Lost)
	}
	return a.reportFindings(fields, summary+attachedCount(files.Checked.Files), found)
}

func attachedCount(files int) string {
	if files == 0 {
		return ""
	}
	return fmt.Sprintf(", attached files: %d", files)
}

// findings are what a check found.
type findings struct {
	repaired, reset, damage, unreadable, lost []error
	// advice is for damage that remains, and cause, if it is not nil, is what cut its repair short.
	advice string
	cause  error
}

// reportFindings prints what was checked and found, and returns an error if damage remains or work was lost.
func (a *app) reportFindings(out map[string]any, counts string, found findings) error {
	lines := slices.Concat(
		listFindings(out, "repaired", found.repaired),
		listFindings(out, "reset", found.reset),
		listFindings(out, "damage", found.damage),
		listFindings(out, "unreadable", found.unreadable))
	listFindings(out, "lost", found.lost) // it has been told already
	var failure error
	switch {
	case found.cause != nil:
		failure = found.cause
	case len(found.damage) > 0:
		failure = errors.New("damage was found: " + found.advice)
	case len(found.lost) > 0:
		lines = append(lines, "the rest is sound ("+counts+")")
		failure = errors.New("the database works again, but without what was lost")
	default:
		lines = append(lines, "ok ("+counts+")")
	}
	out["ok"] = failure == nil
	return errors.Join(a.report(out, "%s", strings.Join(lines, "\n")), failure)
}

// listFindings puts errors in a field of out, and returns lines for the first few.
func listFindings(out map[string]any, label string, errs []error) (lines []string) {
	const mostShown = 20
	texts := errorTexts(errs)
	for _, text := range texts[:min(len(texts), mostShown)] {
		lines = append(lines, label+": "+text)
	}
	if len(errs) > mostShown {
		lines = append(lines, fmt.Sprintf("and %d more, which --json lists", len(errs)-mostShown))
	}
	out[label] = texts
	return lines
}
