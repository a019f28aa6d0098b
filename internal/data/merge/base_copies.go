package merge

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// A restore may copy commits that neither side has merged. One of those may have settled a clash by taking a count
// away, which no act tells. If the other side has taken that count away too, it would go twice.

// markUnknownDecisions marks as unknown the counts that a side with such a copy changed, and that the other side may have
// taken something from.
func (f *actFinder) markUnknownDecisions(ctx context.Context, base Version, shared history.Acts, side Side) (Version, error) {
	if unknown, err := f.copiesUnknown(side, shared); !unknown {
		return base, err
	}
	copied, err := f.changesFrom(ctx, base, side)
	if err != nil {
		return Version{}, err
	}
	removals, err := f.possibleRemovals(ctx, base, shared, side.Other())
	if err != nil {
		return Version{}, err
	}
	decided, err := f.decisionsIn(f.commits[side.Other()], nil)
	if err != nil || len(removals) == 0 && len(decided.merges) == 0 {
		return base, err
	}
	return f.markUnknown(ctx, base, func(u *unknownMarker) error {
		for _, removal := range removals {
			if err := u.countsInBoth(removal, copied); err != nil {
				return err
			}
		}
		return u.countsDecided(copied, decided)
	})
}

// copiesUnknown reports whether a side alone has the act of a commit that is not known.
func (f *actFinder) copiesUnknown(side Side, shared history.Acts) (bool, error) {
	own := f.unshared(side, shared)
	for _, c := range slices.Concat(f.commits[Ours], f.commits[Theirs]) {
		delete(own, history.Act{Commit: c.Hash}) // nearly all, and these need no search
	}
	for act, d := range own {
		if d.File != nil {
			continue
		}
		if c, err := f.known.Find(act.Commit); c == nil {
			return err == nil, err
		}
	}
	return false, nil
}

// possibleRemovals returns the changes of what a side alone has undone or, if it has an unknown copy too, all its changes.
func (f *actFinder) possibleRemovals(ctx context.Context, base Version, shared history.Acts, side Side) ([]table.Delta, error) {
	unknown, err := f.copiesUnknown(side, shared)
	if err != nil {
		return nil, err
	}
	if unknown {
		all, err := f.changesFrom(ctx, base, side)
		return []table.Delta{all}, err
	}
	undone := f.unshared(side, shared)
	maps.DeleteFunc(undone, func(_ history.Act, d history.Doing) bool { return d.Times > 0 })
	patches, err := newRedoPlan(f.graph, undone, f.known).patches()
	removals := make([]table.Delta, len(patches))
	for i := 0; i < len(patches) && err == nil; i++ {
		removals[i], err = patches[i].from.ChangesTo(ctx, f.graph, patches[i].to)
	}
	return removals, err
}

// unshared returns the acts that only one side did.
func (f *actFinder) unshared(side Side, shared history.Acts) history.Acts {
	own := maps.Clone(f.done[side])
	own.AddAll(shared, -1)
	return own
}

// changesFrom returns what changed from a base to one side.
func (f *actFinder) changesFrom(ctx context.Context, base Version, side Side) (table.Delta, error) {
	if side == Theirs {
		return base.ChangesTo(ctx, f.graph, f.theirs)
	}
	ours, err := f.editor.Snapshot(ctx)
	if err != nil {
		return table.Delta{}, err
	}
	return base.ChangesTo(ctx, f.graph, Version{Data: &ours})
}

// markDecidedImports marks as unknown the counts of files that both sides have imported, where either has settled a clash
// too. The decision may have kept or dropped the file's count, whatever the acts add up to.
func (f *actFinder) markDecidedImports(ctx context.Context, base Version) (Version, error) {
	merges := slices.DeleteFunc(slices.Concat(f.commits[Ours], f.commits[Theirs]), func(c *history.Commit) bool { return !hasDecisions(c) })
	if len(merges) == 0 {
		return base, nil
	}
	ours, err := filesIn(f.commits[Ours])
	if err != nil {
		return Version{}, err
	}
	files, err := filesIn(f.commits[Theirs])
	maps.DeleteFunc(files, func(act history.Act, _ *history.FileEdits) bool { return ours[act] == nil })
	if len(files) == 0 || err != nil {
		return base, err
	}
	decided, err := f.decisionsIn(merges, nil)
	if err != nil {
		return Version{}, err
	}
	return f.markUnknown(ctx, base, func(u *unknownMarker) error {
		for _, file := range files {
			if err := u.countsDecided(editsOf(f.graph.Env, file), decided); err != nil {
				return err
			}
		}
		return nil
	})
}

// filesIn returns the files whose edits some commits make or undo.
func filesIn(commits []*history.Commit) (map[history.Act]*history.FileEdits, error) {
	files := map[history.Act]*history.FileEdits{}
	for _, c := range commits {
		acts, err := c.Acts()
		if err != nil {
			return nil, err
		}
		for act, d := range acts {
			if d.File != nil {
				files[act] = d.File
			}
		}
	}
	return files, nil
}
