package repo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// keptBranch starts the name of the branch on which ReopenMerge keeps an earlier release's working set.
const keptBranch = "before-upgrade"

// The messages of the two commits on that branch, by which a merge knows them.
const (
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
	open, err := conflict.Reopen(ctx, w.Repo.Graph, w.Merge, w.factsBeforeMerge, who.Author)
	if open == nil {
		return "", err
	}
	differs, err := differVisibly(ctx, open.Tables(), w.Data)
	if differs {
		kept, err = w.keepOnBranch(ctx, open.Tables(), who)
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

func differVisibly(ctx context.Context, a, b table.Snapshot) (bool, error) {
	delta, err := table.Diff(ctx, a, b)
	if err != nil || delta.From.Hash() != delta.To.Hash() {
		return err == nil, err
	}
	for _, t := range delta.Tables {
		for c, err := range table.Visible(t.Rows) {
			if err != nil || !isOnlyResealed(a.Env, t.Layout(), c) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// isOnlyResealed reports whether a changed row shows the same values. An answer that is given again is sealed with other random bytes.
func isOnlyResealed(env *table.Env, l *table.Layout, c tree.Change) bool {
	was, now := l.NewRow(), l.NewRow()
	if c.Old == nil || c.New == nil || was.Reset(c.Key, c.Old) != nil || now.Reset(c.Key, c.New) != nil {
		return false
	}
	for i, column := range l.Columns {
		isResealed := column.Type.Kind == value.KindPrivate && env.Shown(was.Column(i)).Equal(env.Shown(now.Column(i)))
		if !isResealed && !bytes.Equal(was.Raw(i), now.Raw(i)) {
			return false
		}
	}
	return true
}

// keepOnBranch commits the reopened tables on a new branch, and then the working set. So its last commit shows just what
// they lack. Nothing says which row is which in those commits, so a merge doubts their keys.
func (w *Work) keepOnBranch(ctx context.Context, reopened table.Snapshot, who Authorship) (name string, err error) {
	head := w.Head
	for _, d := range [...]history.Draft{
		{Data: reopened, Message: reopenedMessage},
		{Data: w.Data, Message: keptMessage},
	} {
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

// reopenedIn returns the first commit of keepOnBranch, if some sources bring one.
func (w *Work) reopenedIn(sources []Source) (*history.Commit, error) {
	for _, src := range sources {
		if !w.isKeptBranch(src) {
			continue
		}
		missing, err := w.Repo.Graph.Ancestry(w.Head).Missing(src.Commit)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(missing, func(c *history.Commit) bool { return c.Message == reopenedMessage }); i >= 0 {
			return missing[i], nil
		}
	}
	return nil, nil
}

func (w *Work) isKeptBranch(src Source) bool {
	for name, head := range w.Branches {
		if head == src.Commit.Hash && strings.HasPrefix(name, keptBranch) {
			return true
		}
	}
	return src.Commit.Message == keptMessage
}

// takeKept is the merge of a branch that keepOnBranch made. It applies only what follows the reopened tables, since
// those hold others' work, which would come in again as new.
func (w *Work) takeKept(ctx context.Context, sources []Source, reopened *history.Commit, who Authorship, message string) (MergeOutcome, error) {
	if len(sources) > 1 {
		return MergeOutcome{}, fmt.Errorf("the branch %s must be merged by itself", keptBranch)
	}
	if err := w.RequireClean(); err != nil {
		return MergeOutcome{}, err
	}
	kept := merge.Version{Commit: sources[0].Commit}
	result, err := conflict.Apply(ctx, w.Repo.Graph, merge.Version{Commit: reopened}, merge.Version{Commit: w.Head}, kept, sources[0].Name)
	if err != nil || result.Conflicts == 0 && result.Data.Hash() == w.Head.Snapshot {
		return MergeOutcome{Kind: UpToDate}, err
	}
	outcome, err := w.adopt(ctx, result)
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
