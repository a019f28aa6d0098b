package repo

import (
	"context"
	"fmt"

	"tabletrail/internal/data/table"
)

// requireStillPrivate refuses a catalog in which a private column of the head has another type. Whoever went on working would
// then write in the clear without knowing.
func (w *Work) requireStillPrivate(next *table.Catalog) error {
	committed, err := w.Repo.Graph.Catalog(w.Head)
	if err != nil {
		return err
	}
	if opened := table.MadePrivate(next, committed); len(opened) > 0 {
		return fmt.Errorf("that would make the private column %s public again: for that, a curator reverts the commit that made it private", opened[0])
	}
	return nil
}

// requireCuratorToPublish is requireStillPrivate for the working set, unless a curator commits it.
func (w *Work) requireCuratorToPublish(ctx context.Context, who Authorship) error {
	refusal := w.requireStillPrivate(w.Data.Catalog)
	if refusal == nil {
		return nil
	}
	if inForce, err := w.RulesAt(ctx, w.Head); err != nil || inForce.Trusts(who.Author) {
		return err
	}
	return refusal
}
