package repo

import (
	"context"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/table"
)

// An addition to a count must be committed as one only once. A folder may be copied while it holds uncommitted additions,
// and both copies may commit them. So they stay additions only under the seal that they were saved with (seal.go), and in
// any other copy they set their counts.

// NoteAddition records that an amount has been added to column i of a row of the working set.
func (w *Work) NoteAddition(ctx context.Context, l *table.Layout, i int, key []byte, amount int64) (err error) {
	var added counts.Recorder
	if err = added.Note(w.Repo.Env, l, i, key, amount); err == nil {
		w.Facts, err = added.AddTo(ctx, w.Facts)
	}
	return err
}

func (w *Work) hasAdditions() bool {
	return counts.Recorded(w.Facts) || counts.Recorded(w.factsBeforeMerge)
}

// forgetCopiedAdditions is for a working set that has just been read.
func (w *Work) forgetCopiedAdditions() {
	if w.hasAdditions() && (!w.Metadata.Unsent.Additions || !w.Repo.isSealed(w.Metadata)) {
		w.Facts = counts.Forget(w.Facts)
		w.factsBeforeMerge = counts.Forget(w.factsBeforeMerge)
	}
}

// sealAdditions notes that the additions which are being saved were made in this folder.
func (w *Work) sealAdditions(n *Metadata) error {
	r := w.Repo
	if !w.hasAdditions() {
		n.Unsent.Additions = false
		return nil
	}
	if !r.checkSeal(n) {
		if err := r.reseal(n, w.Data.Hash()); err != nil {
			return err
		}
	}
	if n.Unsent.Additions {
		return nil
	}
	n.Unsent.Additions = true
	return r.syncSeal()
}

// confirmAdditions keeps only the additions that the next commit's diff shows. If that commit ends a merge of other
// commits, it is the diff from the tables as the merge opened.
func (w *Work) confirmAdditions(ctx context.Context, open *conflict.Open) error {
	if !counts.Recorded(w.Facts) {
		return nil
	}
	before, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if open != nil && len(open.Parents) > 1 {
		before = open.AsOpened()
	}
	if err == nil {
		w.Facts, err = counts.Confirm(ctx, w.Facts, before, w.Data)
	}
	return err
}
