package conflict

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// putRows settles a delete conflict or a tangle: of each of its rows, only the chosen version stays.
func (o *Open) putRows(ctx context.Context, stored *record.Conflict, chosen choice) error {
	c, ok := stored.In(o.toCurrent)
	if !ok {
		return nil
	}
	members := c.Rows()
	if c.Kind == record.Delete {
		row, err := rowops.ConvertRow(o.toCurrent.From(stored.Table), chosen.Row)
		if err != nil {
			return err
		}
		if chosen.side != Ours {
			members[0].Sides[chosen.side] = row
		}
	}
	placements, err := o.placementsOf(ctx, c, members, chosen)
	if err != nil {
		return err
	}
	if row := placements[0].Now; chosen.how == record.ByValue && row.Data != nil {
		if err := o.refuseValue(c, row); err != nil {
			return err
		}
	}
	if err := o.requireAllUnedited(ctx, placements); err != nil {
		return err
	}
	if err := o.takeOutForerunner(ctx, c, placements[0]); err != nil {
		return err
	}
	placed, err := o.place(ctx, placements, o.typesOf(ctx, chosen.side))
	if err != nil {
		return err
	}
	if err := o.askAboutMovedCounts(ctx, c, chosen, placements[0]); err != nil {
		return err
	}
	if err := o.finishDeletion(ctx, c, chosen, placed); err != nil {
		return err
	}
	return refuseGuessedParent(c, chosen, placed[len(placements):])
}

// takeOutForerunner is for a row that was typed in again, and is to replace ours. An answer about its child may have put
// it beside ours already. It then makes room for itself, and its children stay.
func (o *Open) takeOutForerunner(ctx context.Context, c *record.Conflict, p *placement) error {
	if c.Kind != record.Delete || p.Now.Data == nil || p.Was.Is(p.Now.ID()) {
		return nil
	}
	there, err := o.rowAt(p.table, p.Now.Key)
	if !there.Is(p.Now.ID()) || err != nil {
		return err
	}
	rows, errRows := o.editor.Table(p.table.Name)
	if err := errors.Join(errRows, o.requireUnedited(ctx, p.table, rowops.Change{Was: there, Now: p.Now})); err != nil {
		return err
	}
	return rows.Set(there.Key, nil)
}

// mayBeAnotherRow reports whether a choice replaces our row with one that is hardly like it. A value is the user's word
// that the two are one row.
func mayBeAnotherRow(c *record.Conflict, chosen choice) bool {
	return c.Subject == record.UnlikeRows && chosen.how != record.ByValue
}

// refuseGuessedParent refuses a side that would hand children from one row to what may be another.
func refuseGuessedParent(c *record.Conflict, chosen choice, followers []*placement) error {
	if !mayBeAnotherRow(c, chosen) || len(followers) == 0 || !followers[0].follows {
		return nil
	}
	return fmt.Errorf("%s may be over two different rows, and one would get the other's rows of %s. "+
		"'both' keeps the two, and a value makes them one: %w", c, followers[0].table.Name, errInTheWay)
}

// requireAllUnedited refuses placements that would undo an edit.
func (o *Open) requireAllUnedited(ctx context.Context, placements []*placement) error {
	for _, p := range placements {
		if err := o.requireUnedited(ctx, p.table, p.Change); err != nil {
			return err
		}
	}
	return nil
}

// placementsOf returns what puts some of a conflict's rows as a side has them.
func (o *Open) placementsOf(ctx context.Context, c *record.Conflict, members []record.Member, chosen choice) (placements []*placement, err error) {
	var following []*placement
	for _, m := range members {
		p := &placement{table: m.Table, Change: rowops.Change{Now: m.Sides[chosen.side]}}
		p.lacking = sidesLacking(m)
		p.restores = restoredBy(c, m, chosen)
		if p.Was, err = o.ourRow(ctx, m); err != nil {
			return nil, err
		}
		switch {
		case rowops.HasUnknown(p.Now.Data):
			err = fmt.Errorf("%s %w", c, errNoOneBase)
		case chosen.side == Ours && p.Was.Data != nil && p.Now.Data != nil: // what was done to it since then stands
			p.Now.Data, err = rowops.WithMisfits(m.Table, p.Was.Data, p.Now)
			p.Now.Key = p.Was.Key
		case chosen.how != record.ByValue && c.Subject != record.UnderKeptParent:
			following = append(following, p)
		}
		if err != nil {
			return nil, err
		}
		placements = append(placements, p)
	}
	targets, err := o.targetsAmong(members, chosen.side)
	if err != nil {
		return nil, err
	}
	return placements, o.followParents(ctx, following, func(r reference) *placement {
		if n, found := targets[r.target()]; found {
			return placements[n]
		}
		return nil
	})
}

// restoredBy says what a choice gives back to a row. The base and a typed row are meant as they are, and so are a tangle's keys.
func restoredBy(c *record.Conflict, m record.Member, chosen choice) restoring {
	switch {
	case chosen.side == Base || chosen.how == record.ByValue:
		return nothing
	case m.Sides[Ours].Data != nil && m.Sides[Theirs].Data != nil: // the row that was typed in its place was shown, and lost
		return nothing
	case c.Kind == record.Tangle:
		return onlyCells
	default:
		return cellsAndKey
	}
}

// followParents gives some of a conflict's rows the references that they must have by now. among returns a parent that
// is put with them, or nil. That one's key may hold a reference too, and so pass a change on.
func (o *Open) followParents(ctx context.Context, rows []*placement, among func(reference) *placement) error {
	merged, err := o.mergedReader(ctx)
	if err != nil {
		return err
	}
	parentNow := func(r reference) ([]value.Value, error) {
		parent := among(r)
		if parent == nil {
			return o.parentNow(ctx, merged, r)
		}
		_, now, err := rowops.TargetsOf(r.link, rowops.Change{Now: parent.Now})
		if err != nil || r.link.AsParent(now) == r.link.AsParent(r.values) {
			return nil, err
		}
		return now, nil
	}
	shown := make([]rowops.Row, len(rows))
	for n, p := range rows {
		shown[n] = p.Now
	}
	for range o.editor.Catalog().Links() {
		changed := false
		for n, p := range rows {
			now, err := o.redirected(p.table, shown[n], parentNow)
			if err != nil {
				return err
			}
			changed = changed || !now.Equal(p.Now)
			p.Now = now
		}
		if !changed {
			break
		}
	}
	return nil
}

func sidesLacking(m record.Member) (lacking [3]bool) {
	for side, row := range m.Sides {
		lacking[side] = row.Data == nil
	}
	return lacking
}

// ourRow returns what the working set has of a conflict's row. If ours lacked it, another answer may have brought it back.
func (o *Open) ourRow(ctx context.Context, m record.Member) (rowops.Row, error) {
	if ours := m.Sides[Ours]; ours.Data != nil {
		return o.conflictRowNow(ctx, m.Table, ours)
	}
	if o.InTurn {
		return o.conflictRowNow(ctx, m.Table, firstOf(m.Sides[Theirs], m.Sides[Base]))
	}
	merged, err := o.mergedReader(ctx)
	if err != nil {
		return rowops.Row{}, err
	}
	now, err := o.rowNow(ctx, merged, m.Table, firstOf(m.Sides[Theirs], m.Sides[Base]))
	if now.Data == nil {
		return now, err
	}
	if other, err := o.rowThen(ctx, merged, m.Table, now); other.Data != nil || err != nil { // rows from before format 5 may share an ID
		return rowops.Row{}, err
	}
	return now, nil
}

// idsOn returns the IDs of those of some rows that the sides have, by their first keys.
func idsOn(members []record.Member, sides ...Side) map[rowName][]table.RowID {
	ids := map[rowName][]table.RowID{}
	for _, m := range members {
		for _, side := range sides {
			if row := m.Sides[side]; row.Data != nil {
				name := rowName{m.Table.ID, row.ID().First}
				ids[name] = append(ids[name], row.ID())
			}
		}
	}
	return ids
}

// sharesID reports whether a side lacks a row, and has another with its ID, as rows from before format 5 can.
func sharesID(m record.Member, side Side, ids map[rowName][]table.RowID) bool {
	return m.Sides[side].Data == nil && slices.ContainsFunc(m.Sides[:], func(row rowops.Row) bool {
		return row.Data != nil && slices.ContainsFunc(ids[rowName{m.Table.ID, row.ID().First}], row.Is)
	})
}

// leaveRows keeps ours in a conflict whose rows have changed since. They stay as they are, with their children.
func (o *Open) leaveRows(ctx context.Context, stored *record.Conflict) error {
	c, ok := stored.In(o.toCurrent)
	if !ok {
		return nil
	}
	for _, m := range c.Rows() {
		row, err := o.ourRow(ctx, m)
		if err == nil {
			_, err = o.giveBack(ctx, &placement{table: m.Table, Change: rowops.Change{Now: row}, lacking: sidesLacking(m), restores: onlyCells})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A target is a parent as a reference names it.
type target struct {
	link   *table.Link
	values string
}

func (r reference) target() target { return target{r.link, r.link.AsParent(r.values)} }

// targetsAmong returns the positions of some rows, by each reference that a side could have to them.
func (o *Open) targetsAmong(members []record.Member, side Side) (map[target]int, error) {
	targets := map[target]int{}
	for n, m := range members {
		for _, link := range o.editor.Catalog().Links() {
			if link.Target != m.Table || link.Broken != nil || m.Sides[side].Data == nil {
				continue
			}
			_, values, err := rowops.TargetsOf(link, rowops.Change{Now: m.Sides[side]})
			if err != nil {
				return nil, err
			}
			targets[reference{link, values}.target()] = n
		}
	}
	return targets, nil
}

// typesOf returns a function that returns a reader of a side if a row of its needs that side's types, and otherwise nil.
func (o *Open) typesOf(ctx context.Context, side Side) typeSource {
	return func(l *table.Layout, row []value.Value) (*versionReader, error) {
		if needsOtherTypes(l, row) {
			return o.side(ctx, side)
		}
		return nil, nil
	}
}

// needsOtherTypes reports whether a row has a value that its column can't hold as it was meant.
func needsOtherTypes(l *table.Layout, row []value.Value) bool {
	for i, v := range row {
		if _, err := l.Columns[i].Type.Coerce(v); err != nil || rowops.LosesMeaning(v, l.Columns[i].Type) {
			return true
		}
	}
	return false
}

func hasMisfit(l *table.Layout, row rowops.Row) bool {
	values, _ := rowops.Decode(l, row.Key, row.Data) // one that can't be read is refused when it is shown
	return needsOtherTypes(l, values)
}
