package repo

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/counts"
)

// keptBranch starts the name of the branch on which ReopenMerge keeps an earlier release's working set.
const keptBranch = "before-upgrade"

// The messages of the two commits on that branch, by which a merge knows them. The first has reopenedMessage if the
// edits by hand couldn't be told from the rest.
const (
	uneditedMessage = "The merge before the upgrade, without its edits by hand"
	reopenedMessage = "The merge as it was reopened after the upgrade"
	keptMessage     = "What the merge had besides, before the upgrade"
)

// HasOlderMerge reports whether an earlier release has left a merge open, and it can be reopened.
func (r *Repo) HasOlderMerge() bool {
	s, err := r.state()
	if err != nil || s.Merge.IsZero() {
		return false // whatever reads the state next says what is wrong
	}
	_, err = conflict.Load(r.Graph, s.Merge)
	return errors.Is(err, conflict.ErrOlderFormat) && r.Writable() == nil
}

// Upgrade is Edit for a change that nobody has asked for, which Changed therefore doesn't report.
func (r *Repo) Upgrade(ctx context.Context, change func(*Work) error) error {
	defer r.changed.Store(false)
	return r.Edit(ctx, change)
}

// ReopenMerge merges again what an earlier release has left open, with its answers. If the working set had anything
// else, such as an edit by hand, it is kept on a new branch, whose name is returned.
func (w *Work) ReopenMerge(ctx context.Context, who Authorship) (kept string, err error) {
	if w.Merge.IsZero() {
		return "", nil
	}
	modeFor := func(sources []Source, old conflict.Mode) (conflict.Mode, error) {
		return w.chooseAgain(ctx, sources, old, who)
	}
	open, err := conflict.Reopen(ctx, w.Repo.Graph, w.Merge, w.factsBeforeMerge, who.Author, modeFor)
	if open == nil {
		return "", err
	}
	differs, err := conflict.DifferVisibly(ctx, open.Tables(), w.Data)
	if differs {
		kept, err = w.keepOnBranch(ctx, open, who)
	}
	if err != nil {
		return "", err
	}
	w.Data = open.Tables()
	w.Facts = w.factsOfMergeItself(len(open.Parents) > 0)
	w.Merge, err = open.Save(ctx)
	w.ChangeMetadata(func(n *Metadata) error { return n.keepDecisions(nil) })
	return kept, err
}

// chooseAgain returns the mode in which an older merge is made again. One that somebody chose, and that is no review yet,
// gets the mode and the facts that it would have if it began today.
func (w *Work) chooseAgain(ctx context.Context, sources []Source, old conflict.Mode, who Authorship) (conflict.Mode, error) {
	isShared := func(f history.Field) bool { return f.Tag == history.TagPulled || f.Tag == history.TagReviewed }
	if old == conflict.Review || slices.ContainsFunc(w.Facts, isShared) || w.isUpstream(sources[0].Name) {
		return old, nil
	}
	mode, facts, err := w.termsOfChoice(ctx, sources, who)
	if mode == conflict.Review {
		w.Facts = history.Fields{{Tag: history.TagReviewed}}
	}
	w.Facts = w.Facts.With(facts...)
	return mode, err
}

// keepOnBranch commits the working set on a new branch, first without its edits by hand. So its last commit shows just
// those. Nothing says which row is which in those commits, so a merge doubts their keys.
func (w *Work) keepOnBranch(ctx context.Context, reopened *conflict.Open, who Authorship) (name string, err error) {
	unedited, known, err := conflict.Unedited(ctx, w.Repo.Graph, w.Merge, reopened)
	if err != nil {
		return "", err
	}
	first := history.Draft{Data: unedited, Message: uneditedMessage}
	if !known {
		first = history.Draft{Data: reopened.Tables(), Message: reopenedMessage}
	}
	head := w.Head
	for _, d := range [...]history.Draft{first, {Data: w.Data, Message: keptMessage}} {
		d.Parents = []*history.Commit{head}
		d.Author = who.Author
		d.Time = who.Time
		d.Fields = d.Fields.WithMark(history.TagUnmarked, "")
		for _, l := range d.Data.Catalog.Tables {
			d.Fields = d.Fields.WithMark(history.TagRefilled, l.ID)
		}
		if head, err = w.Repo.Graph.Write(ctx, d); err != nil {
			return "", err
		}
	}
	name = keptBranch
	if w.checkNewName(name) != nil {
		name = fmt.Sprint(keptBranch, "-", head.Hash.Short())
	}
	return name, errors.Join(w.oweFiles(ctx, head), w.AddBranch(name, head))
}

// reopenedIn is for sources that bring the commits of keepOnBranch. It returns the last whose edits the current branch
// has taken, or else the first. For other sources it returns nil.
func (w *Work) reopenedIn(sources []Source) (*history.Commit, error) {
	for _, src := range sources {
		if !w.isKeptBranch(src) {
			continue
		}
		missing, err := w.Repo.Graph.Ancestry(w.Head).Missing(src.Commit)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(missing, startsKeptBranch); i >= 0 {
			taken, err := w.lastTaken(missing, w.Head)
			return cmp.Or(taken, missing[i]), err
		}
	}
	return nil, nil
}

func startsKeptBranch(c *history.Commit) bool {
	return c.Message == uneditedMessage || c.Message == reopenedMessage
}

// lastTaken returns the last of some commits that takeKept has applied in the history of some heads, or nil.
func (w *Work) lastTaken(commits []*history.Commit, heads ...*history.Commit) (*history.Commit, error) {
	since, err := w.Repo.Graph.Ancestry(commits...).Missing(heads...)
	for _, kept := range slices.Backward(commits) {
		names := func(f history.Field) bool { return f.Tag == history.TagTookKept && bytes.Equal(f.Bytes, kept.Hash[:]) }
		if slices.ContainsFunc(since, func(c *history.Commit) bool { return slices.ContainsFunc(c.Fields, names) }) {
			return kept, nil
		}
	}
	return nil, err
}

func (w *Work) isKeptBranch(src Source) bool {
	for name, head := range w.Branches {
		if head == src.Commit.Hash && strings.HasPrefix(name, keptBranch) {
			return true
		}
	}
	return src.Commit.Message == keptMessage
}

// takeKept is the merge of a branch that keepOnBranch made. It applies only what follows reopenedIn's commit, since
// that holds others' work, which would come in again as new.
func (w *Work) takeKept(ctx context.Context, sources []Source, reopened *history.Commit, who Authorship, message string) (MergeOutcome, error) {
	if len(sources) > 1 {
		return MergeOutcome{}, fmt.Errorf("the branch %s must be merged by itself", keptBranch)
	}
	if reopened.Message == reopenedMessage {
		return MergeOutcome{}, fmt.Errorf("%s can't be merged, since nothing tells its edits by hand from what the earlier release merged otherwise: "+
			"its last commit shows both, so make your edits again from that", sources[0].Name)
	}
	if err := w.RequireClean(); err != nil || reopened.Hash == sources[0].Commit.Hash {
		return MergeOutcome{Kind: UpToDate}, err
	}
	kept := merge.Version{Commit: sources[0].Commit}
	result, err := conflict.Apply(ctx, w.Repo.Graph, merge.Version{Commit: reopened}, merge.Version{Commit: w.Head}, kept, sources[0].Name)
	if err != nil {
		return MergeOutcome{}, err
	}
	outcome, err := w.adopt(ctx, result)
	w.Facts = w.Facts.With(history.Field{Tag: history.TagTookKept, Bytes: kept.Commit.Hash[:]})
	if err == nil && result.Conflicts == 0 && result.Data.Hash() == w.Head.Snapshot {
		return outcome, w.write(ctx, history.Draft{Parents: []*history.Commit{w.Head}, Message: message}, who)
	}
	if err == nil {
		err = w.noteUnmarkedBetween(kept.Commit, reopened)
	}
	if err != nil || outcome.Kind == Conflicted {
		return outcome, err
	}
	return outcome, w.Commit(ctx, who, message)
}

// reopenUndone is ReopenMerge for a merge that Undo has put back. It refuses to leave out anything that the merge had.
func (w *Work) reopenUndone(ctx context.Context, ended *history.Commit) error {
	kept, err := w.ReopenMerge(ctx, Authorship{Author: ended.Author, Time: ended.Time})
	if kept != "" && err == nil {
		return fmt.Errorf("%w: commit %s is an earlier release's merge, whose edits by hand can't be made again. Make a new commit on top of it", ErrCannotUndo, ended.Hash.Short())
	}
	return err
}

// factsOfMergeItself returns the facts of an open merge without those of the edits that were made in it.
func (w *Work) factsOfMergeItself(ofCommits bool) history.Fields {
	if ofCommits {
		kinds := []history.Tag{history.TagPulled, history.TagReviewed, history.TagHadOnMain, history.TagConsent}
		return w.Facts.Without(func(f history.Field) bool { return !slices.Contains(kinds, f.Tag) })
	}
	isAddition := func(f history.Field) bool { return counts.Recorded(history.Fields{f}) }
	return w.Facts.Without(isAddition).With(w.factsBeforeMerge.Without(func(f history.Field) bool { return !isAddition(f) })...)
}
