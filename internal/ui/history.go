package ui

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"

	"tabletrail"
)

const (
	// mainLinePage is how many commits of the main line are sent at a time.
	mainLinePage = 40
	// mostInlined is the most commits that a merge can bring in and still be sent with them.
	mostInlined = 6
)

// A mainLineEntry is a commit on the line of first parents.
type mainLineEntry struct {
	tabletrail.Commit
	// Brought counts the commits that it merged in, and Authors their authors. Merged has them if they are few.
	Brought int                 `json:"brought"`
	Authors int                 `json:"authors"`
	Merged  []tabletrail.Commit `json:"merged"`
}

type mainLinePart struct {
	Commits []mainLineEntry `json:"commits"`
	// Names gives the commit of each branch, tag and remote branch.
	Names map[string]tabletrail.Hash `json:"names"`
	// Newer means that newer commits were left out.
	Newer bool `json:"newer"`
}

// mainLine returns the line of first parents from a revision on, or the part of it that has the commit to Find.
func mainLine(ctx context.Context, state *tabletrail.State, in struct{ From, Find string }) (part mainLinePart, err error) {
	if part.Names, err = namesOf(state); err != nil {
		return part, err
	}
	from := cmp.Or(in.From, "HEAD")
	if in.Find != "" {
		if from, part.Newer, err = startFor(ctx, state, from, in.Find); err != nil {
			return part, err
		}
	}
	for c, err := range state.FirstParents(ctx, from) {
		if err != nil {
			return part, err
		}
		brought, err := state.MergedBy(c.Hash)
		if err != nil {
			return part, err
		}
		part.Commits = append(part.Commits, mainLineEntryOf(c, brought, in.Find))
		if len(part.Commits) == mainLinePage {
			break
		}
	}
	return part, nil
}

// startFor returns the commit from which a page of a revision's main line shows another. If that line never took it in, it
// is that commit's own line.
func startFor(ctx context.Context, state *tabletrail.State, revision, sought string) (start string, skipped bool, err error) {
	var line []string
	lacks := func(i int) bool {
		has, failed := state.Contains(line[i], sought)
		err = cmp.Or(err, failed)
		return !has
	}
	for c, err := range state.FirstParentsTo(ctx, revision, sought, mainLinePage) {
		if err != nil {
			return "", false, err
		}
		line = append(line, string(c.Hash))
		if isPowerOfTwo := len(line)&(len(line)-1) == 0; isPowerOfTwo && lacks(len(line)-1) {
			break
		}
	}
	switch having := sort.Search(len(line), lacks); {
	case having == 0:
		return sought, true, err
	case having <= mainLinePage:
		return revision, false, err
	default:
		return line[having-mainLinePage/4], true, err
	}
}

func mainLineEntryOf(c tabletrail.Commit, brought []tabletrail.Commit, sought string) mainLineEntry {
	authors := map[string]bool{}
	for _, other := range brought {
		authors[other.Author] = true
	}
	entry := mainLineEntry{Commit: c, Brought: len(brought), Authors: len(authors)}
	if len(brought) <= mostInlined || slices.ContainsFunc(brought, func(c tabletrail.Commit) bool { return string(c.Hash) == sought }) {
		entry.Merged = brought
	}
	return entry
}

type foundCommits struct {
	Commits []tabletrail.Commit `json:"commits"`
	More    bool                `json:"more"`
}

// findCommits returns a page of the commits that pass some filters. People, if it is set, leaves out those that syncs make.
func findCommits(ctx context.Context, state *tabletrail.State, in struct {
	From, Author, Table, Since, Until, People string
	Skip                                      int
}) (found foundCommits, err error) {
	o := tabletrail.HistoryOptions{Revision: in.From, Author: in.Author, Table: in.Table, WithoutSyncs: in.People != ""}
	if in.Since != "" {
		o.Since, _, err = tabletrail.ParsePeriod(plainMoment(in.Since))
	}
	if in.Until != "" && err == nil {
		_, o.Until, err = tabletrail.ParsePeriod(plainMoment(in.Until))
	}
	if err != nil {
		return found, err
	}
	found.Commits = []tabletrail.Commit{}
	for entry, err := range state.History(ctx, o) {
		switch {
		case err != nil:
			return found, err
		case in.Skip > 0:
			in.Skip--
		case len(found.Commits) == mainLinePage:
			found.More = true
			return found, nil
		default:
			found.Commits = append(found.Commits, entry.Commit)
		}
	}
	return found, nil
}

func namesOf(state *tabletrail.State) (map[string]tabletrail.Hash, error) {
	names, err := state.Tags()
	if err != nil {
		return nil, err
	}
	maps.Copy(names, state.Branches())
	for _, remote := range state.Remotes() {
		branches, err := state.RemoteBranches(remote.Name)
		if err != nil {
			return nil, err
		}
		for name, head := range branches {
			names[remote.Name+"/"+name] = head
		}
	}
	return names, nil
}

func merged(_ context.Context, state *tabletrail.State, in struct{ Commit tabletrail.Hash }) ([]tabletrail.Commit, error) {
	return state.MergedBy(in.Commit)
}

// mostTakenBack is the most commits that the page takes back at once.
const mostTakenBack = 100

// waysBack say how a commit can be undone.
type waysBack struct {
	// OnBranch means that the current branch has it, so that a new commit can revert it.
	OnBranch bool `json:"on_branch"`
	// Private are this commit and those after it, newest first, if none of them has left the laptop.
	Private []tabletrail.Commit `json:"private"`
}

func waysToUndo(_ context.Context, state *tabletrail.State, in struct{ Commit tabletrail.Hash }) (ways waysBack, err error) {
	if ways.OnBranch, err = state.Contains("HEAD", string(in.Commit)); err != nil {
		return ways, err
	}
	private, err := state.Undoable(mostTakenBack)
	ways.Private = append([]tabletrail.Commit{}, private[:1+slices.IndexFunc(private, func(c tabletrail.Commit) bool { return c.Hash == in.Commit })]...)
	return ways, err
}

// commitStandings says of each commit whether some of what it wrote waits for review, or was turned down.
func commitStandings(ctx context.Context, state *tabletrail.State, in struct {
	From    string
	Commits []tabletrail.Hash
}) ([]tabletrail.Standing, error) {
	return state.Standings(ctx, in.From, in.Commits)
}

func takeBackCommits(ctx context.Context, db *tabletrail.DB, in struct {
	Commits int
	Seen    string
}) (tabletrail.UndoResult, error) {
	return db.Undo(ctx, tabletrail.UndoOptions{Commits: in.Commits, Version: in.Seen})
}

type reverted struct {
	tabletrail.MergeResult
	WouldBeHeld []string `json:"would_be_held"`
}

// revert undoes a commit: all of it, unless some tables are named.
func revert(ctx context.Context, db *tabletrail.DB, in tabletrail.RevertStep) (result reverted, err error) {
	if result.MergeResult, err = db.Revert(ctx, in.Commit, in.Parent, in.Tables...); err != nil || result.Outcome != tabletrail.Merged {
		return result, err
	}
	if state, err := db.State(); err == nil { // it is only a warning
		reasons, _ := state.WouldBeHeld(ctx)
		result.WouldBeHeld = plainReasons(reasons)
	}
	return result, nil
}
