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
	"tabletrail/internal/data/value"
)

// The commit that takes a rule's rows out puts them back as the base has them. Where it so overrules a deletion, the rows
// then get what the branch had written before that, as after any other answer. What a rule would hold of that is asked
// about. A deletion that no rule holds, and that was taken out only because it is tied to one, is made again,
// unless a row that stays needs that parent.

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
	whole, errWhole := o.readEndings(ctx, []history.Ending{{Before: rest, After: head}})
	r, err := o.newRescue(ctx, o.lastSource())
	if err := errors.Join(errWhole, err); err != nil {
		return err
	}
	r.keeper = Ours
	r.deleter = Theirs
	rows, err := r.refusedRows(ctx, whole[0])
	if err == nil {
		err = r.keepParents(ctx, &rows)
	}
	if len(rows.held) == 0 || err != nil {
		return err
	}
	if err := r.deleteAgain(ctx, rows); err != nil {
		return err
	}
	for _, p := range slices.Concat(rows.held, rows.children) {
		p.restores = cellsAndKey
		if p.Now, err = r.rowNow(ctx, r.opened, p.table, p.Now); err == nil { // it may have followed a parent's new key
			_, err = o.giveBack(ctx, p)
		}
		if err != nil {
			return err
		}
	}
	err = r.askAboutNewRows(ctx, rows.held)
	last := []ending{{before: whole[0].after, Ending: history.Ending{Before: head}, orphaned: true}}
	for i := 0; i < len(rows.orphans) && err == nil; i++ {
		_, _, err = r.restoreWork(ctx, rows.orphans[i], rows.orphans[i].Now, last)
	}
	return err
}

// refusedRows are the rows of the working set that were put back.
type refusedRows struct {
	// held are those whose deletion a rule holds. children went with a parent, and orphans lost their reference to one.
	held, children, orphans []*placement
	// heldOrphans are those whose loss of a reference a rule holds.
	heldOrphans []*placement
	// unwanted were deleted for their own sake.
	unwanted []*placement
	// losesWrites says that a new row or an edit is taken out too. One of the unwanted may have been moved there.
	losesWrites bool
	// keepsParents has the tables in which a parent of held rows stays. The unwanted there may have gone by the same slip.
	keepsParents map[table.ID]bool
}

func (r *rescue) refusedRows(ctx context.Context, whole ending) (rows refusedRows, err error) {
	delta, err := r.graph.Delta(ctx, whole.Before, whole.After)
	for _, t := range delta.Tables {
		if to := r.toCurrent.From(t.From); to == nil || !to.SameKeys() || !table.SameSchema(t.From, t.To) || t.To.IsReserved() {
			rows.losesWrites = true
			continue
		}
		for change, err := range table.DiffByID(t.Rows) {
			if err == nil {
				err = r.enterRefused(ctx, &rows, whole, t.From, change)
			}
			if err != nil {
				return rows, err
			}
		}
	}
	return rows, err
}

// enterRefused enters the row of one change, which is in the branch's terms.
func (r *rescue) enterRefused(ctx context.Context, rows *refusedRows, whole ending, l *table.Layout, change table.RowChange) (err error) {
	p := &placement{table: r.currentTable(l), restores: onlyCells}
	if change.Old != nil {
		p.Was, err = rowops.ConvertRow(r.toCurrent.From(l), rowops.Row{Key: slices.Clone(change.OldKey), Data: slices.Clone(change.Old)})
	}
	if err == nil {
		p.Now, err = r.rowNow(ctx, whole.before, p.table, p.Was)
	}
	isHeld := r.refusal.isAbout(l, change.OldKey)
	switch {
	case err != nil:
	case change.New != nil && p.Now.Data != nil && !isHeld && r.mayHaveTaken(p.table, p.Now):
		rows.orphans = append(rows.orphans, p)
	case change.New != nil:
		rows.losesWrites = true
		if p.Now.Data != nil && r.mayHaveTaken(p.table, p.Now) {
			rows.heldOrphans = append(rows.heldOrphans, p)
		}
	case p.Now.Data == nil:
	case isHeld:
		rows.held = append(rows.held, p)
	default:
		var went bool
		if went, err = r.wentWithAnyParent(ctx, whole, p); went {
			rows.children = append(rows.children, p)
		} else {
			rows.unwanted = append(rows.unwanted, p)
		}
	}
	return err
}

// keepParents counts the ancestors of the held rows and the held orphans as held. It is their deletion that is turned down.
func (r *rescue) keepParents(ctx context.Context, rows *refusedRows) (err error) {
	type place struct {
		table table.ID
		key   string
	}
	others := map[place]*placement{}
	for _, p := range slices.Concat(rows.unwanted, rows.children) {
		others[place{p.table.ID, string(p.Now.Key)}] = p
	}
	rows.keepsParents = map[table.ID]bool{}
	staying := slices.Concat(rows.held, rows.heldOrphans)
	for i := 0; i < len(staying) && len(others) > 0 && err == nil; i++ {
		_, err = r.redirected(staying[i].table, staying[i].Now, func(to reference) ([]value.Value, error) {
			key, err := r.opened.parentOf(ctx, to)
			if at := (place{to.link.Target.ID, string(key)}); others[at] != nil {
				rows.held = append(rows.held, others[at])
				staying = append(staying, others[at])
				rows.keepsParents[at.table] = true
				delete(others, at)
			}
			return nil, err
		})
	}
	isKept := func(p *placement) bool { return others[place{p.table.ID, string(p.Now.Key)}] == nil }
	rows.unwanted = slices.DeleteFunc(rows.unwanted, isKept)
	rows.children = slices.DeleteFunc(rows.children, isKept)
	return err
}

// deleteAgain removes the unwanted rows with their children, and asks where that may lose anything.
func (r *rescue) deleteAgain(ctx context.Context, rows refusedRows) (err error) {
	went := false
	remove := func(p *placement) error {
		r.rescued = true
		gone := &placement{table: p.table, Change: rowops.Change{Was: p.Now}}
		isInDoubt := rows.losesWrites || rows.keepsParents[p.table.ID] || r.refusal.guards(p.table) || !p.Now.Equal(p.Was)
		p.Now = rowops.Row{} // so it gets nothing back
		if isInDoubt {
			return r.askAboutChild(ctx, r.opened, p.table, gone.Was)
		}
		went = true
		_, err := r.placeAlone(ctx, []*placement{gone}, typesFrom(nil))
		return err
	}
	for i := 0; i < len(rows.unwanted) && err == nil; i++ {
		err = remove(rows.unwanted[i])
	}
	for went && err == nil {
		went = false
		for i := 0; i < len(rows.children) && err == nil; i++ {
			lacks := false
			if p := rows.children[i]; p.Now.Data != nil {
				lacks, err = r.lacksAnotherParent(ctx, r.opened, p.table, p.Now)
			}
			if lacks && err == nil {
				err = remove(rows.children[i])
			}
		}
	}
	return err
}

// wentWithAnyParent is wentWithParent for all of a branch, or for any of the commits there that deleted a row.
func (r *rescue) wentWithAnyParent(ctx context.Context, whole ending, p *placement) (went bool, err error) {
	endings, err := r.deletionsOf(ctx, p.table, p.Now)
	endings = append(endings, whole)
	for i := 0; i < len(endings) && !went && err == nil; i++ {
		var then rowops.Row // it may have had another key and another parent by then
		if then, err = r.rowThen(ctx, endings[i].before, p.table, p.Now); err == nil {
			went, err = r.wentWithParent(ctx, endings[i], p.table, firstOf(then, p.Now))
		}
	}
	return went, err
}
