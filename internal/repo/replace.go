package repo

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/table"
)

// Late values are sealed by an ordinary merge with the main that has made their column private. One new commit, the
// replacement, then has the branch's tables, and follows only commits without late values. So a sealed cell never stands
// in a plain column. As after an Undo, the counts that were added to are set, so that no copy of the folder can add them twice.

// SealLate takes the next step with the late work of the current branch. That is a merge which it needs, whose conflict rows the
// caller must have settled, or else its replacement. The error wraps ErrPlainValues if a person must choose to merge.
func (w *Work) SealLate(ctx context.Context, late LateWork, who Authorship) (MergeOutcome, error) {
	if err := w.RequireClean(); err != nil {
		return MergeOutcome{}, fmt.Errorf("%w. They can't be sealed yet, since %w", late.cause(), err)
	}
	if err := w.requireNoneOnMain(late); err != nil {
		return MergeOutcome{}, err
	}
	source, isUnasked, err := w.nextToMerge(late)
	switch {
	case err != nil:
		return MergeOutcome{}, err
	case source.Commit == nil:
		return MergeOutcome{Kind: UpToDate}, w.replace(ctx, late, who)
	case !isUnasked:
		return MergeOutcome{}, fmt.Errorf("%w. Merge %s into this branch, and sync again, which seals them", late.cause(), source.Name)
	}
	branches, err := w.Metadata.RemoteBranches(Survey)
	if err != nil {
		return MergeOutcome{}, err
	}
	sources := []Source{source}
	if outcome, err := w.joinOvertaken(ctx, sources, branches, who); err != nil || outcome.Conflicts > 0 {
		return outcome, err
	}
	if sources, err = w.withReplacedLeftOut(ctx, sources, who); err != nil {
		return MergeOutcome{}, err
	}
	return w.mergeAs(ctx, sources, conflict.Plain, who, "Merge "+source.Name, history.Field{Tag: history.TagPulled})
}

// requireNoneOnMain refuses to replace, on a side branch, commits that main has too. Main could then be rid of them only by
// merging that whole branch.
func (w *Work) requireNoneOnMain(late LateWork) error {
	if w.Branch == MainBranch || w.Branches[MainBranch].IsZero() {
		return nil
	}
	main, err := w.Repo.Graph.Load(w.Branches[MainBranch])
	if err != nil {
		return err
	}
	beside, err := w.Repo.Graph.Ancestry(main).Missing(w.Head)
	if err == nil && slices.ContainsFunc(late.commits, func(c *history.Commit) bool { return !includes(beside, c) }) {
		return fmt.Errorf("%w. This laptop's main has that work too, so sync main first", late.cause())
	}
	return err
}

// nextToMerge returns what the branch must merge before its late work is replaced, if anything: an earlier replacement of some of
// that work, or else a main with the private column. It is merged unasked if a sync of this branch would bring it anyway.
func (w *Work) nextToMerge(late LateWork) (_ Source, isUnasked bool, _ error) {
	if late.rival.Commit != nil {
		return late.rival, w.Branch == MainBranch, nil
	}
	if source, isUnasked, err := w.findReplacement(late.commits); source.Commit != nil || err != nil {
		return source, isUnasked, err
	}
	for _, v := range late.values {
		has, err := w.Repo.Graph.IsAncestor(v.main.Commit, w.Head)
		if err != nil || !has && len(table.MadePublic(v.private, w.Data.Catalog)) > 0 {
			return v.main, w.Branch == MainBranch, err
		}
	}
	return Source{}, false, nil
}

// replace puts one commit in place of those of the late work.
func (w *Work) replace(ctx context.Context, late LateWork, who Authorship) error {
	if err := w.requireDroppedGone(late.values); err != nil {
		return err
	}
	commits := late.commits
	w.requireNoRelease()
	w.ChangeMetadata(func(n *Metadata) error { return n.rememberTakenBack(commits) })
	parents, marks, err := w.parentsOfReplacement(ctx, commits, who)
	if err != nil {
		return err
	}
	steps, err := w.editsAmong(commits)
	if len(steps) > 0 && err == nil {
		err = w.uncommit(ctx, steps)
	}
	if err != nil {
		return err
	}
	if len(parents) == 1 && w.Data.Hash() == parents[0].Snapshot && len(steps) == 0 { // an earlier replacement has it all
		return w.MoveTo(ctx, parents[0])
	}
	isOfMerge := func(f history.Field) bool { return slices.Contains(tagsOfMerges, f.Tag) }
	if w.Facts, err = w.withoutPlainDownloads(ctx, w.Facts.Without(isOfMerge), late.values); err != nil {
		return err
	}
	w.Facts = w.Facts.With(marks...).With(replacing(commits)...)
	w.Head = parents[0]
	if err := w.writeAlone(ctx, history.Draft{Parents: parents, Message: messageOf(steps)}, who); err != nil {
		return err
	}
	w.ChangeMetadata(func(n *Metadata) error { return n.keepForNewest(commits[len(commits)-1].Hash) })
	return nil
}

// tagsOfMerges speak of a commit's parents, or are worked out again, so a replacement doesn't inherit them.
var tagsOfMerges = []history.Tag{
	history.TagPulled, history.TagJoined, history.TagAsked, history.TagConsent, history.TagHadOnMain, history.TagOnlyAnswered,
	history.TagLanded, history.TagRules, history.TagReplaces,
}

// editsAmong returns, newest first, those of some commits that have edits of their own which no replacement has yet.
func (w *Work) editsAmong(commits []*history.Commit) (steps []undoStep, _ error) {
	replaced := replacedBy(commits)
	for _, c := range slices.Backward(commits) {
		onlyMerges := len(c.Parents) > 1 && !slices.ContainsFunc(history.FactsOf([]*history.Commit{c}, nil), isOfEdit) && !counts.Recorded(c.Fields)
		if replaced.has(c) || onlyMerges {
			continue
		}
		parent, err := w.Repo.Graph.Load(c.FirstParent())
		if err != nil {
			return nil, err
		}
		steps = append(steps, undoStep{commit: c, parent: parent})
	}
	return steps, nil
}

func isOfEdit(f history.Field) bool { return !slices.Contains(tagsOfMerges, f.Tag) }

func messageOf(steps []undoStep) string {
	var messages []string
	for _, step := range slices.Backward(steps) {
		if len(step.commit.Parents) == 1 && !slices.Contains(messages, step.commit.Message) {
			messages = append(messages, step.commit.Message)
		}
	}
	return cmp.Or(strings.Join(messages, "\n"), "Seal the values of private columns")
}

// parentsOfReplacement returns the commits on which some were built, or their merge if that is clean. Otherwise the replacement
// is itself that merge, and has the marks. They say that it accepts nothing which the rules would hold.
func (w *Work) parentsOfReplacement(ctx context.Context, commits []*history.Commit, who Authorship) (parents []*history.Commit, marks history.Fields, err error) {
	for _, c := range commits {
		loaded, err := w.Repo.Graph.LoadAll(c.Parents)
		if err != nil {
			return nil, nil, err
		}
		parents = append(parents, slices.DeleteFunc(loaded, func(parent *history.Commit) bool { return includes(commits, parent) })...)
	}
	if parents, err = w.Repo.newestOf(parents); len(parents) == 1 || err != nil {
		return parents, nil, err
	}
	var sources []Source
	for _, c := range parents[1:] {
		sources = append(sources, Source{Name: c.Hash.Short(), Commit: c})
	}
	if marks, err = w.marksOfMerging(ctx, sources); err != nil {
		return nil, nil, err
	}
	side, err := w.Elsewhere(ctx, parents[0])
	if err != nil {
		return nil, nil, err
	}
	outcome, err := side.mergeAs(ctx, sources, conflict.Plain, who, "Merge the private columns", marks...)
	if outcome.Conflicts > 0 || err != nil {
		return parents, marks, err
	}
	w.notes = append(w.notes, side.notes...)
	return []*history.Commit{side.Head}, nil, nil
}

// marksOfMerging returns the mark of a pull if main merges only what the survey has, and otherwise those of a merge by hand.
func (w *Work) marksOfMerging(ctx context.Context, sources []Source) (history.Fields, error) {
	home, err := w.RemoteHead(Survey, MainBranch)
	if home != nil && len(sources) == 1 && w.Branch == MainBranch {
		if landed, err := w.Repo.Graph.IsAncestor(sources[0].Commit, home); landed || err != nil {
			return history.Fields{{Tag: history.TagPulled}}, err
		}
	}
	if err != nil {
		return nil, err
	}
	inForce, err := w.RulesAt(ctx, cmp.Or(home, w.Head))
	return acceptingNone(inForce, sources), err
}

// newestOf returns, in their order, those of some commits that no other follows.
func (r *Repo) newestOf(commits []*history.Commit) (newest []*history.Commit, _ error) {
	for i, c := range commits {
		isFollowed, err := r.Graph.Ancestry(slices.Concat(newest, commits[i+1:])...).Contains(c)
		if err != nil {
			return nil, err
		}
		if !isFollowed {
			newest = append(newest, c)
		}
	}
	return newest, nil
}
