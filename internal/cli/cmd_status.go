package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

type statusJSON struct {
	*tabletrail.Status
	Links []tabletrail.Link `json:"links,omitempty"`
}

func (a *app) statusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show what is uncommitted, unsynced or waiting",
		Long: "Show the uncommitted changes, an open merge, how the branch stands to the host's, and the work that waits\n" +
			"for review. It needs no network: what it says of the host is as of the last sync or fetch.",
		Example: "  tabletrail status\n  tabletrail status --json",
		Args:    cobra.NoArgs,
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, _ []string) error {
			s, err := db.Status(ctx)
			if err != nil {
				return err
			}
			links, err := db.Links(ctx)
			if err != nil {
				return err
			}
			if a.json {
				return a.report(statusJSON{s, links}, "")
			}
			return a.page().status(s, links)
		}),
	}
}

func (p page) status(s *tabletrail.Status, links []tabletrail.Link) error {
	p.line("on branch %s, at %s", s.Branch, s.Head.Short())
	switch {
	case s.Upstream == "" || s.Emptied:
	case s.Ahead+s.Behind == 0:
		p.line("level with %s, as last fetched", s.Upstream)
	default:
		p.line("%s ahead of %s and %d behind, as last fetched", plural(s.Ahead, "commit"), s.Upstream, s.Behind)
	}
	if line := safetyLine(s); line != "" {
		p.line("%s", line)
	}
	if s.NotInWhole > 0 {
		p.line("in the region %s, with %s that the whole survey has yet to take up, %d of them yours", oneLine(s.Region), plural(s.NotInWhole, "commit"), s.OwnNotInWhole)
	} else if s.Region != "" {
		p.line("in the region %s, and the whole survey has all that has landed there", oneLine(s.Region))
	}
	if s.MovedTo != "" {
		p.line("the survey's home has moved to %s, so later work is missing here: give that address to 'tabletrail remote set origin'", oneLine(s.MovedTo))
	}
	p.carrying(s)
	p.unsentFiles(s)
	for _, line := range standbyLines(s.Standby) {
		p.line("%s", line)
	}
	if len(s.UnsharedTags) > 0 {
		p.line("%s", unsharedTagsLine(cmp.Or(s.Home, tabletrail.Origin), s.UnsharedTags))
	}
	if s.Queued > 0 {
		p.line("%s", queuedLine(s.Queued))
	}
	p.waiting(s)
	for _, line := range warningLines(s.Warnings) {
		p.line("%s", line)
	}
	if s.News > 0 {
		p.line("there is news of your work, which the next sync or pull tells")
	}
	if s.Conflicts > 0 {
		p.line("merging %s, with %s: see 'tabletrail conflicts'", some(s.Merging), plural(s.Conflicts, "conflict row"))
	} else if len(s.Merging) > 0 {
		p.line("merging %s, and all is settled: 'tabletrail commit' finishes it", some(s.Merging))
	}
	p.uncommitted(s, links)
	return p.Flush()
}

func (p page) uncommitted(s *tabletrail.Status, links []tabletrail.Link) {
	for _, line := range linkLines(links) {
		p.line("%s", line)
	}
	if len(s.Tables)+len(s.Views) > 0 {
		p.line("uncommitted changes:")
		p.summaries("  ", s.Tables, s.Views)
	} else if s.Clean && !slices.ContainsFunc(links, isEdited) {
		p.line("nothing to commit")
	} else if !s.Clean && len(s.Merging) == 0 {
		p.line("uncommitted changes that a diff doesn't show, such as additions to a count that is back at its old number, a row in the place of an equal one, a source's download, or a file's edits that change nothing")
	}
}

func (p page) waiting(s *tabletrail.Status) {
	for _, line := range doubtLines(s.Doubts) {
		p.line("%s", line)
	}
	if len(s.WouldBeHeld) > 0 {
		p.line("%s", wouldBeHeldLine(s.WouldBeHeld))
	}
	for _, source := range slices.Sorted(maps.Keys(s.PassedOver)) {
		keys := s.PassedOver[source]
		p.line("warning: the source %s has %s that can't be imported: %s", oneLine(source), plural(len(keys), "submission"), oneLine(some(keys)))
	}
	if len(s.Reviews) > 0 {
		p.line("%d waiting for review: see 'tabletrail review --list'", len(s.Reviews))
	}
	if len(s.Rescued) > 0 {
		p.line("saved work with no sure place is on %s: see 'tabletrail review --list'", some(s.Rescued))
	}
	if s.Held > 0 {
		p.line("held for review: %s, %d of them yours. The table trail_held lists them", plural(s.Held, "row"), s.OwnHeld)
	}
}

// safetyLine says where the commits are, unless there is no host or its branch has them all.
func safetyLine(s *tabletrail.Status) string {
	safety := s.CommitSafety()
	switch {
	case !s.Shared:
		return ""
	case safety == tabletrail.SafetyUnknown && s.Emptied:
		return "the host's folder was empty when it was last tried, so this laptop's work may not be saved: connect its drive and sync, or run 'tabletrail remote recover'"
	case safety == tabletrail.SafetyUnknown && s.Doubted && !s.Rewound:
		return "another laptop has found that the survey's home may have lost changes, so this laptop's work may not be saved there: keep the carrier, and sync with the home when you can"
	case safety == tabletrail.SafetyUnknown:
		return "the host has lost changes that this laptop saw there, so its work may not be saved: 'tabletrail sync' says what to do"
	case safety == tabletrail.SafetyLaptopOnly && s.Home == "":
		return plural(s.Unsaved-s.OnCarrier, "commit") + " only on this laptop: 'tabletrail sync' saves work on the carrier"
	case safety == tabletrail.SafetyLaptopOnly:
		return fmt.Sprintf("%s only on this laptop: %s saves work on the host", plural(s.Unsaved-s.OnCarrier, "commit"), syncWith(s.Home))
	case s.Unmerged > 0 && s.Unsaved == 0:
		return "all commits are saved on the host, but not all are merged into this branch there"
	default:
		return ""
	}
}

// carrying says what is on a carrier, and how it gets home.
func (p page) carrying(s *tabletrail.Status) {
	if s.OnCarrier > 0 {
		p.line("%s on %s, not yet in the survey", plural(s.OnCarrier, "commit"), some(s.Carriers))
	}
	if s.WaitsOn != "" {
		p.line("this laptop's work clashes with the crew's, and waits on %s: 'tabletrail pull %[1]s' settles that", s.WaitsOn)
	}
	switch {
	case s.ToCarry > 0 && s.Home == "":
		p.line("to take home: %s. Any laptop of the crew does that when it syncs with the survey's home", plural(s.ToCarry, "sync"))
	case s.ToCarry > 0:
		p.line("to take home: %s from %s, which %s does", plural(s.ToCarry, "sync"), some(s.Carriers), syncWith(s.Home))
	}
}

func (p page) unsentFiles(s *tabletrail.Status) {
	if onlyHere := s.UnsentFiles - s.FilesOnCarrier; onlyHere > 0 && s.Shared {
		p.line("%s only on this laptop, which the next sync sends", plural(onlyHere, "file"))
	}
	if s.FilesOnCarrier > 0 {
		p.line("%s on a carrier, not yet in the survey", plural(s.FilesOnCarrier, "file"))
	}
}

// syncWith returns the command, in quotes, that syncs with a remote.
func syncWith(remote string) string {
	if remote == tabletrail.Origin {
		return "'tabletrail sync'"
	}
	return fmt.Sprintf("'tabletrail sync %s'", remote)
}

// some lists the first few names.
func some(names []string) string {
	const few = 3
	if len(names) <= few {
		return strings.Join(names, ", ")
	}
	return strings.Join(names[:few], ", ") + " and " + plural(len(names)-few, "other")
}

func queuedLine(syncs int) string {
	return fmt.Sprintf("saved on the host and not merged yet: %s. The next sync of any laptop merges them", plural(syncs, "sync"))
}

func unsharedTagsLine(remote string, tags []string) string {
	if len(tags) == 1 {
		return fmt.Sprintf("tag %s is not shared: 'tabletrail push %s %[1]s' shares it, for good", tags[0], remote)
	}
	return fmt.Sprintf("tags %s are not shared: 'tabletrail push %s TAG' shares one, for good", some(tags), remote)
}
