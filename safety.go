package tabletrail

import (
	"cmp"
	"slices"

	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// A Safety answers "is my work safe?".
type Safety string

// The answers, from the worst to the best.
const (
	SafetyMerging     Safety = "merging"     // a merge is open
	SafetyUncommitted Safety = "uncommitted" // there are uncommitted changes
	SafetyUnknown     Safety = "unknown"     // the host may or may not have the commits, and the next Sync says which
	SafetyLaptopOnly  Safety = "laptop-only" // some commits are nowhere else
	SafetyRowsSaved   Safety = "rows-saved"  // the commits have left, and some of their files are nowhere else
	SafetyOnCarrier   Safety = "on-carrier"  // some are on a carrier, and not yet in the survey
	SafetyInReview    Safety = "in-review"   // the host has them all, and some wait for a curator
	SafetySaved       Safety = "saved"       // the host has them all
)

// Safety returns the worst that is true of any of the current branch's work.
func (s *Status) Safety() Safety {
	switch {
	case len(s.Merging) > 0:
		return SafetyMerging
	case !s.Clean:
		return SafetyUncommitted
	default:
		return s.CommitSafety()
	}
}

// CommitSafety is Safety for the commits alone.
func (s *Status) CommitSafety() Safety {
	unsaved := s.Unsaved > 0 && s.acknowledged == ""
	switch {
	case !s.Shared:
		return SafetyLaptopOnly
	case s.Rewound, unsaved && s.Unanswered:
		return SafetyUnknown
	case unsaved && s.OnCarrier != s.Unsaved:
		return SafetyLaptopOnly
	case s.UnsentFiles > s.FilesOnCarrier:
		return SafetyRowsSaved
	case unsaved || s.UnsentFiles > 0:
		return SafetyOnCarrier
	case s.waitsForReview():
		return SafetyInReview
	default:
		return SafetySaved
	}
}

func (s *Status) waitsForReview() bool {
	if s.Unsaved > 0 {
		return s.acknowledged == InReview
	}
	return s.OwnHeld > 0 || s.Ahead > s.InQueue && len(s.Reviews) > 0
}

// After returns a copy whose Safety also heeds a sync's report. A sync knows that the work is safe before this copy's
// picture of the host has caught up, which may take long on a slow link.
func (s *Status) After(report SyncReport) *Status {
	after := *s
	switch {
	case report.Commit != s.Head.String():
	case report.Home:
		after.acknowledged = cmp.Or(report.RowsOutcome, report.Outcome)
	default:
		after.OnCarrier = after.Unsaved
	}
	return &after
}

// OnlyCarries reports whether none of the commits that the survey's home lacks is work of anyone who uses this copy.
func (s *State) OnlyCarries() (bool, error) {
	if _, shared := s.work.Metadata.Remotes[s.work.Metadata.HomeRemote()]; !shared {
		return false, nil
	}
	author, err := s.Author()
	if err != nil {
		return false, err
	}
	people := repo.Self(slices.Concat(s.work.Metadata.People(author)...))
	unsaved, _, err := inspect.Unsaved(s.work, repo.Survey)
	for _, c := range unsaved {
		if !people.Is(c.Author) {
			continue
		}
		if bySync, err := s.work.Repo.Graph.MadeBySync(c); !bySync {
			return false, err
		}
	}
	return err == nil, err
}

// UnsavedBranches names the branches, other than the current one, that have commits which neither it nor the survey's home has.
func (s *State) UnsavedBranches() ([]string, error) {
	graph := s.work.Repo.Graph
	shared, err := s.work.Metadata.RemoteBranches(repo.Survey)
	if err != nil {
		return nil, err
	}
	covered := graph.Ancestry(s.work.Head)
	for _, h := range shared {
		head, err := graph.Load(h)
		if err != nil {
			return nil, err
		}
		covered.Add(head)
	}
	names := []string{}
	for _, name := range s.work.Branches.Names() {
		head, err := graph.Load(s.work.Branches[name])
		if err != nil {
			return nil, err
		}
		safe, err := covered.Contains(head)
		if err != nil {
			return nil, err
		}
		if !safe && name != s.work.Branch {
			names = append(names, name)
		}
	}
	return names, nil
}
