package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// In one commit Cy moves a sample to the ford, and deletes the ford. No version has the sample there, and the commit only lists
// it as taken by a cascade, or by hand. Such a child is a stray: whichever of that commit's parents is kept, it is in doubt.

// askAboutStrays asks about those of one deletion, once.
func (r *rescue) askAboutStrays(ctx context.Context, e ending, link rescueLink, parent reference) error {
	seen := versionTable{e.after, link.then.Child.ID}
	if e.After == nil || e.accepted || e.cleared || !link.mayHaveActedIn(e.After) || r.past.strays[seen] {
		return nil
	}
	r.past.strays[seen] = true
	taken, err := r.takenByCascades(ctx, e, link.then.Child)
	for i := 0; i < len(taken) && err == nil; i++ {
		err = r.askIfStray(ctx, e, link, parent, taken[i])
	}
	return err
}

// mayHaveActedIn reports whether a link has an action, or a commit records children that were deleted by hand under it.
func (link rescueLink) mayHaveActedIn(c *history.Commit) bool {
	return link.then.ActsOnDelete() || slices.ContainsFunc(c.Fields.Cascades(), link.HasForeignKeyOf)
}

// takenByCascades returns the rows of a table that an ending changed and that its cascades may have reached, as they were before.
func (r *rescue) takenByCascades(ctx context.Context, e ending, then *table.Layout) (taken []rowops.Row, _ error) {
	cascades := cascadesIn(e.After.Fields, e.before.editor.Catalog(), then)
	delta, err := r.graph.Delta(ctx, e.Before, e.After)
	at := slices.IndexFunc(delta.Tables, func(t table.TableDelta) bool {
		return t.From != nil && t.To != nil && r.currentTable(t.To) == r.currentTable(then)
	})
	if at < 0 || err != nil {
		return nil, err
	}
	t := delta.Tables[at]
	for change, err := range table.DiffByID(t.Rows) {
		var child rowops.Row
		if err == nil && change.Old != nil {
			child, err = rowops.ConvertRow(r.toCurrent.From(t.To), rowops.Row{Key: slices.Clone(change.OldKey), Data: slices.Clone(change.Old)})
		}
		if err != nil {
			return nil, err
		}
		if child.Data != nil && cascades.mayHave(child) && !e.After.DeletedByHand(t.To.ID, child.ID()) {
			taken = append(taken, child)
		}
	}
	return taken, nil
}

// askIfStray asks about one of those, unless it went with the parent under which it was committed.
func (r *rescue) askIfStray(ctx context.Context, e ending, link rescueLink, parent reference, child rowops.Row) error {
	l := r.currentTable(link.then.Child)
	went, errWent := r.wentWithParent(ctx, e, l, child)
	now, errNow := r.rowNow(ctx, e.before, l, child)
	asked, err := r.isAskedAbout(l, child.Key, -1)
	if err := errors.Join(errWent, errNow, err); went || asked || err != nil {
		return err
	}
	if now.Data == nil {
		return r.askAboutDeletedStray(ctx, e, link, parent, child)
	}
	p, err := r.relinked(ctx, e, parent, link.then.OnDelete, child)
	if p != nil && err == nil {
		_, err = r.askAboutLoss(ctx, e.before, p, parent, child)
	}
	return err
}

// askAboutDeletedStray offers one as theirs under the kept parent, since its own may have lost its key by now. As ours it is back
// meanwhile where it was committed.
func (r *rescue) askAboutDeletedStray(ctx context.Context, e ending, link rescueLink, parent reference, child rowops.Row) error {
	if link.then.ActsOnDelete() && link.then.OnDelete != "CASCADE" || parent.link == nil {
		return nil
	}
	if stays, err := r.staysDeleted(ctx, e, link.then, child); stays || err != nil {
		return err
	}
	l := r.currentTable(link.then.Child)
	if r.deleter == Theirs {
		_, err := r.askAboutLoss(ctx, e.before, &placement{table: l, Change: rowops.Change{Now: child}}, reference{}, child)
		return err
	}
	offered, err := rowops.WithReference(parent.link, child, parent.values)
	if err != nil {
		return err
	}
	return r.inDoubt().askAboutRow(record.Member{Table: l, Sides: [3]rowops.Row{Theirs: offered}}, child.Key)
}
