package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
)

// Ben moves a bird into an approved visit, and then deletes the visit. No rule has seen the move. If the visit is kept, the
// bird goes back to where ours has it, and a conflict row asks about the move. The same goes for a new key.

// isGuardedMove reports whether a rule would hold the key or the references with which a known child comes back.
func (r *rescue) isGuardedMove(ctx context.Context, e ending, p *placement, parent reference) (bool, error) {
	if !r.isUnreviewed(e) {
		return false, nil
	}
	g, err := r.ourGuard(ctx)
	if err != nil || !g.rules.Guarded() {
		return false, err
	}
	l := p.table
	ours, errOurs := r.rowInPresentTerms(ctx, r.sides[Ours], l, p.Now)
	from := firstOf(ours, p.Was)
	to, err := r.underParent(ctx, e.before, l, parent, p.Now)
	if from.Data == nil || errors.Is(err, errInTheWay) { // it gets a conflict row for that
		return false, errOurs
	}
	was, errWas := rowops.Decode(l, from.Key, from.Data)
	now, errNow := rowops.Decode(l, to.Key, to.Data)
	if err := errors.Join(errOurs, err, errWas, errNow); err != nil {
		return false, err
	}
	var changed []int
	for i := range l.Columns {
		if (l.InKey(i) || r.refers(l, i)) && !was[i].Equal(now[i]) {
			changed = append(changed, i)
		}
	}
	if changed == nil {
		return false, nil
	}
	leaves, errLeaves := g.holdsTaking(ctx, l, from, changed)
	enters, err := g.wouldFreeze(ctx, l, to)
	return leaves || enters, errors.Join(errLeaves, err)
}

// askAboutMove is put for such a child. One that was deleted is asked about like any kept row.
func (r *rescue) askAboutMove(ctx context.Context, _ *versionReader, p *placement, parent reference, _ rowops.Row) ([]*placement, error) {
	if p.Was.Data != nil {
		return r.askAboutRelinking(ctx, p, parent)
	}
	ours, err := r.rowThen(ctx, r.sides[Ours], p.table, p.Now)
	if err != nil {
		return nil, err
	}
	return r.put(ctx, r.sides[Ours], &placement{table: p.table, Change: rowops.Change{Now: ours}}, reference{}, ours)
}

// askAboutRelinking is askAboutMove for a child whose reference was emptied.
func (r *rescue) askAboutRelinking(ctx context.Context, p *placement, parent reference) ([]*placement, error) {
	l, link := p.table, parent.link
	ours, errOurs := r.rowInPresentTerms(ctx, r.sides[Ours], l, p.Was)
	ours = firstOf(ours, p.Was)
	values, err := rowops.Decode(l, ours.Key, ours.Data)
	if err := errors.Join(errOurs, err); err != nil {
		return nil, err
	}
	p.Now, err = rowops.WithReference(link, p.Was, rowops.Pick(values, link.ChildColumns))
	kept := keptRow{Row: p.Now, table: l, values: values, clashes: map[int]*record.Conflict{}}
	for n := 0; n < len(link.ChildColumns) && err == nil; n++ {
		i := link.ChildColumns[n]
		clash := &record.Conflict{Kind: record.Cell, Table: l, Column: i}
		_, clash.Subject = r.changingWith(l, i)
		clash.Sides[Base].Data = rowops.EncodeCell(values[i])
		clash.Sides[Theirs].Data = rowops.EncodeCell(parent.values[n])
		kept.clashes[i] = clash
		_, err = r.askAbout(ctx, kept, i, values[i], values[i])
	}
	if p.Now.Equal(p.Was) || err != nil {
		return nil, err
	}
	return r.placeAlone(ctx, []*placement{p}, typesFrom(nil))
}

// askAboutKey gives a kept row one conflict row for all that theirs has written in it, if that has a key which it can't
// get unasked. The working set has the row as it stands.
func (r *rescue) askAboutKey(kept keptRow, stands rowops.Row) (asks bool, err error) {
	if kept.otherKey == nil || r.deleter != Theirs {
		return false, nil
	}
	l := kept.table
	if asked, err := r.isAskedAbout(l, stands.Key, -1); asked || err != nil {
		return r.refusal != nil, err // a refusal comes to a child twice
	}
	values := slices.Clone(kept.values)
	shared, err := rowops.Decode(l, stands.Key, stands.Data)
	if err != nil {
		return false, err
	}
	for i, clash := range kept.clashes {
		shared[i] = rowops.DecodeCell(clash.Sides[Base].Data)
		values[i] = rowops.DecodeCell(clash.Sides[Theirs].Data)
	}
	base := rowops.Row{Key: stands.Key, Data: l.Recode(stands.Data, shared)}
	theirs := rowops.Row{Key: stands.Key, Data: l.Recode(stands.Data, values)}.Under(kept.otherKey)
	return true, r.askAboutRow(record.Member{Table: l, Sides: [3]rowops.Row{Base: base, Ours: stands, Theirs: theirs}}, stands.Key)
}
