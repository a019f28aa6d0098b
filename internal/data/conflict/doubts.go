package conflict

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A child comes back with its parent unasked only if every step that took it records that same loss. Any other is in doubt,
// and gets a conflict row. Neither side is right for all such rows, so they have no default: see Open.hasNoDefault.

// isInDoubt reports whether a child may have been lost for another reason than the deletion that is overruled. With the columns of
// a reference, that is about their emptying.
func (r *rescue) isInDoubt(ctx context.Context, e ending, link *table.Link, child rowops.Row, columns []int) (bool, error) {
	if e.cleared {
		return true, nil
	} else if e.after == nil {
		return r.isUntold(e, link)
	}
	l := r.currentTable(link.Child)
	if rows, _ := e.before.table(l); link.ActsOnDelete() && e.After != nil && !e.accepted && !e.After.TellsCascade(rows.ID) {
		return true, nil
	}
	steps, err := r.otherTakers(ctx, e, l, child, columns)
	same := true
	for i := 0; i < len(steps) && same && err == nil; i++ {
		same, err = r.isSameLoss(ctx, e, steps[i], l, child)
	}
	return !same, err
}

// isUntold reports whether a parent's children had to be deleted by hand, and work from before rows had IDs hides which went
// with it. All that the keeper has are then in doubt.
func (r *rescue) isUntold(e ending, link *table.Link) (bool, error) {
	if e.after != nil || len(e.beside) > 0 || link.ActsOnDelete() || len(r.Parents) == 0 {
		return false, nil
	}
	return r.past.hasOldWork()
}

// otherTakers returns the steps besides an ending that have deleted a child, or have emptied those columns.
func (r *rescue) otherTakers(ctx context.Context, e ending, l *table.Layout, child rowops.Row, columns []int) (takers []ending, _ error) {
	work, errWork := r.workBeside(ctx, e, l)
	steps, errSteps := r.readEndings(ctx, work[child.ID().First])
	own, err := r.deletionsOf(ctx, l, child)
	if err := errors.Join(errWork, errSteps, err); err != nil {
		return nil, err
	}
	for _, step := range append(steps, own...) {
		if step.After == nil || e.After != nil && step.Is(e.Ending) {
			continue
		}
		had, errHad := r.hasChild(ctx, step.Before, l, child, columns)
		stayed, err := r.hasChild(ctx, step.After, l, child, columns)
		if err := errors.Join(errHad, err); err != nil {
			return nil, err
		}
		if had && !stayed {
			takers = append(takers, step)
		}
	}
	return takers, nil
}

// isSameLoss reports whether another step took a child under the same key, and along with the same parent.
func (r *rescue) isSameLoss(ctx context.Context, e, step ending, l *table.Layout, child rowops.Row) (bool, error) {
	then, err := r.rowThen(ctx, step.before, l, child)
	if err != nil || !bytes.Equal(then.Key, child.Key) {
		return false, err
	}
	parents, errParents := r.parentsIn(ctx, e.before, l, child)
	others, err := r.parentsIn(ctx, step.before, l, then)
	if err := errors.Join(errParents, err); err != nil || !slices.Equal(parents, others) {
		return false, err
	}
	rows, _ := step.before.table(l)
	cascades := cascadesIn(step.After.Fields, step.before.editor.Catalog(), rows.Layout)
	if !step.accepted && len(cascades.digests) > 0 && !cascades.mayHave(then) {
		return false, nil
	}
	return r.wentWithParent(ctx, step, l, then)
}

// parentsIn returns the first keys of the parents that a version's child has.
func (r *rescue) parentsIn(ctx context.Context, from *versionReader, l *table.Layout, child rowops.Row) (parents []string, err error) {
	_, err = r.redirected(l, child, func(to reference) ([]value.Value, error) {
		parent, err := from.parentRow(ctx, to)
		if parent.Data != nil {
			parents = append(parents, parent.ID().First)
		}
		return nil, err
	})
	return parents, err
}

// hasChild reports whether a commit has a row and, given the columns of a reference, whether those are not emptied.
func (r *rescue) hasChild(ctx context.Context, c *history.Commit, l *table.Layout, child rowops.Row, columns []int) (bool, error) {
	row, err := r.rowInCommit(ctx, c.Hash, l, child)
	if row.Data == nil || columns == nil || err != nil {
		return row.Data != nil, err
	}
	values, err := rowops.Decode(l, row.Key, row.Data)
	return err == nil && slices.ContainsFunc(columns, func(i int) bool {
		return !values[i].IsNull() && !values[i].Equal(rowops.DecodeCell(l.Columns[i].Fill))
	}), err
}

// inDoubt returns the same rescue, but for conflict rows that have no default side.
func (r *rescue) inDoubt() *rescue {
	doubting := *r
	doubting.aspects = record.OfDoubt
	return &doubting
}

// askAboutLoss is put for a child that is in doubt. The keeper's side has it under its parent, and the deleter's has lost it.
// The tables hold ours meanwhile.
func (r *rescue) askAboutLoss(ctx context.Context, from *versionReader, p *placement, parent reference, child rowops.Row) ([]*placement, error) {
	r.rescued = true
	if p.Was.Data != nil {
		return r.askAboutEmptying(ctx, p, parent)
	}
	if elsewhere, err := r.keptElsewhere(ctx, from, p.table, child); err != nil {
		return nil, err
	} else if elsewhere.Data != nil {
		from, parent = r.sides[r.keeper], reference{}
		child, p.Now = elsewhere, elsewhere
	}
	if asked, err := r.isDoubtedAlready(p.table, child); asked || err != nil {
		return nil, err
	}
	if r.deleter == Ours {
		return nil, r.inDoubt().askAboutChild(ctx, from, p.table, child)
	}
	placed, err := r.put(ctx, from, p, parent, child)
	if !slices.Contains(placed, p) || err != nil { // then put has asked
		return nil, err
	}
	back, err := r.rowNow(ctx, from, p.table, p.Now)
	if err != nil {
		return nil, err
	}
	return placed, r.inDoubt().askAboutRow(record.Member{Table: p.table, Sides: [3]rowops.Row{Base: back, Ours: back}}, back.Key)
}

// isDoubtedAlready reports whether a child has or had a conflict row, also under the key by which another step took it.
func (r *rescue) isDoubtedAlready(l *table.Layout, child rowops.Row) (asked bool, err error) {
	name := doubtedChild{l.ID, child.ID()}
	if key := r.past.doubted[name]; key != nil {
		asked, err = r.isAskedAbout(l, key, -1)
	}
	if asked || err != nil {
		return asked, err
	}
	r.past.doubted[name] = child.Key
	return r.isAskedAbout(l, child.Key, -1)
}

type doubtedChild struct {
	table table.ID
	id    table.RowID
}

// keptElsewhere returns the keeper's row for a version's child, if that has other parents, or a key that the version had not heard of.
// It is then the keeper's side.
func (r *rescue) keptElsewhere(ctx context.Context, from *versionReader, l *table.Layout, child rowops.Row) (rowops.Row, error) {
	keepers, err := r.rowThen(ctx, r.sides[r.keeper], l, child)
	if keepers.Data == nil || r.keeper == Base || err != nil {
		return rowops.Row{}, err
	}
	if !bytes.Equal(keepers.Key, child.Key) && !child.ID().MovedFrom(child.Key) {
		return keepers, nil
	}
	own, errOwn := r.parentsIn(ctx, r.sides[r.keeper], l, keepers)
	others, err := r.parentsIn(ctx, from, l, child)
	if err := errors.Join(errOwn, err); err != nil || slices.Equal(own, others) {
		return rowops.Row{}, err
	}
	return keepers, nil
}

// askAboutEmptying is askAboutLoss for a child that has lost only its reference.
func (r *rescue) askAboutEmptying(ctx context.Context, p *placement, parent reference) ([]*placement, error) {
	l, stands := p.table, p.Was
	if r.deleter == Theirs {
		stands = p.Now
	}
	linked, errLinked := rowops.Decode(l, p.Now.Key, p.Now.Data)
	emptied, err := rowops.Decode(l, p.Was.Key, p.Was.Data)
	err = errors.Join(errLinked, err)
	kept := keptRow{Row: stands, table: l, values: linked, clashes: map[int]*record.Conflict{}}
	for n := 0; n < len(parent.link.ChildColumns) && err == nil; n++ {
		i := parent.link.ChildColumns[n]
		clash := &record.Conflict{Kind: record.Cell, Table: l, Column: i, Aspects: record.OfDoubt}
		_, clash.Subject = r.changingWith(l, i)
		clash.Sides[Base].Data = rowops.EncodeCell(linked[i])
		clash.Sides[r.deleter].Data = rowops.EncodeCell(emptied[i])
		kept.clashes[i] = clash
		_, err = r.askAbout(ctx, kept, i, linked[i], linked[i])
	}
	if r.deleter == Ours || err != nil {
		return nil, err
	}
	return r.placeAlone(ctx, []*placement{p}, typesFrom(nil))
}
