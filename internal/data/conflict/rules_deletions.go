package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/rules/fence"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
)

// The commit that takes a rule's rows out puts them back as the base has them. Where it so overrules a deletion, the rows
// then get what the branch had written before that, as after any other answer. What a rule would hold of that is asked
// about. So is a deletion that no rule holds, and that was taken out only because it is tied to one.

// restoreTurnedDown does that, once all of the turn's rules have their answers.
func (t *turn) restoreTurnedDown(ctx context.Context) error {
	if len(t.turnedDown) == 0 {
		return nil
	}
	guarded := map[table.ID]bool{}
	for {
		o := t.open.Clone()
		o.use(t.open.editor.Clone())
		o.answering = ruleConflict(t.turnedDown[0])
		o.refusal = &refusal{holds: t.turnedDown, guarded: guarded}
		if err := o.restoreRefused(ctx, t.Theirs.Commit, t.head); err != nil || !o.rescued {
			return err
		}
		o.refusal = nil
		data, err := o.editor.Snapshot(ctx)
		if err != nil {
			return err
		}
		known := len(guarded)
		if err := t.findGuarded(ctx, guarded, fence.Effect{Before: o.checked, After: data}); err != nil {
			return err
		}
		if len(guarded) == known {
			t.open = o
			o.stale = true
			return o.Refresh(ctx, data)
		}
	}
}

// findGuarded enters the tables in which the rules would hold an effect, or a lock has held the branch.
func (t *turn) findGuarded(ctx context.Context, guarded map[table.ID]bool, effect fence.Effect) error {
	delta, err := table.Diff(ctx, effect.Before, effect.After)
	if err != nil {
		return err
	}
	whole, errWhole := t.inForce.Breaches(ctx, delta)
	fenced, err := t.inForce.BreachesBy(ctx, effect)
	for _, b := range slices.Concat(whole, fenced) {
		if b.To != nil {
			guarded[b.To.ID] = true
		}
	}
	for _, h := range t.turnedDown {
		if h.To != nil && h.Rule == rules.Locked && h.Keys == nil {
			guarded[h.To.ID] = true
		}
	}
	return errors.Join(errWhole, err)
}

// A refusal is the holds that were turned down, while their deletions are undone. Theirs is then the whole branch.
type refusal struct {
	holds []split.Hold
	// guarded has the tables to which nothing comes back unasked.
	guarded map[table.ID]bool
}

// isAbout reports whether a rule itself holds the change to the row that has a key in the base.
func (f *refusal) isAbout(l *table.Layout, key []byte) bool {
	return slices.ContainsFunc(f.holds, func(h split.Hold) bool {
		_, isListed := slices.BinarySearch(h.Keys, string(key))
		return h.From != nil && h.From.ID == l.ID && (h.Keys == nil || isListed)
	})
}

func (f *refusal) guards(l *table.Layout) bool { return f != nil && f.guarded[l.ID] }

// restoreRefused undoes the deletions that lead from the rest of a branch to its head.
func (o *Open) restoreRefused(ctx context.Context, rest, head *history.Commit) error {
	whole, err := o.readEndings(ctx, []history.Ending{{Before: rest, After: head}})
	if err != nil {
		return err
	}
	held, tied, err := o.refusedDeletions(ctx, whole[0])
	if len(held) == 0 || err != nil {
		return err
	}
	r, err := o.newRescue(ctx, o.lastSource())
	if err != nil {
		return err
	}
	r.keeper, r.deleter = Ours, Theirs
	for _, p := range tied {
		went, err := r.wentWithAnyParent(ctx, whole[0], p)
		if went {
			held = append(held, p)
		} else if err == nil {
			o.rescued = true
			err = r.askAboutChild(ctx, r.opened, p.table, p.Now)
		}
		if err != nil {
			return err
		}
	}
	for i := 0; i < len(held) && err == nil; i++ {
		_, err = o.giveBack(ctx, held[i])
	}
	return err
}

// refusedDeletions returns the working set's rows that an ending deletes: those that a rule holds, and the others.
func (o *Open) refusedDeletions(ctx context.Context, e ending) (held, tied []*placement, err error) {
	delta, err := o.graph.Delta(ctx, e.Before, e.After)
	for _, t := range delta.Tables {
		to := o.toCurrent.From(t.From)
		if to == nil || !table.SameSchema(t.From, t.To) || t.To.IsReserved() {
			continue
		}
		for change, err := range table.DiffByID(t.Rows) {
			var row rowops.Row
			if err == nil && change.New == nil {
				row, err = rowops.ConvertRow(to, rowops.Row{Key: slices.Clone(change.OldKey), Data: slices.Clone(change.Old)})
			}
			if err == nil {
				row, err = o.rowNow(ctx, e.before, to.To, row)
			}
			p := &placement{table: to.To, Change: rowops.Change{Now: row}, restores: onlyCells}
			switch {
			case err != nil && !errors.Is(err, table.ErrRekey):
				return nil, nil, err
			case err != nil || row.Data == nil:
			case o.refusal.isAbout(t.From, change.OldKey):
				held = append(held, p)
			default:
				tied = append(tied, p)
			}
		}
	}
	return held, tied, err
}

// wentWithAnyParent is wentWithParent for all of a branch, or for any of the commits there that deleted a row.
func (r *rescue) wentWithAnyParent(ctx context.Context, whole ending, p *placement) (went bool, err error) {
	endings, err := r.deletionsOf(ctx, p.table, p.Now)
	endings = append(endings, whole)
	for i := 0; i < len(endings) && !went && err == nil; i++ {
		went, err = r.wentWithParent(ctx, endings[i], p.table, p.Now)
	}
	return went, err
}
