package conflict

import (
	"cmp"
	"context"
	"errors"
	"fmt"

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
		members[0].Sides[chosen.side] = row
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
	_, err = o.place(ctx, placements, o.typesOf(ctx, c.Source, chosen.side))
	return err
}

// placementsOf returns what puts some of a conflict's rows as a side has them.
func (o *Open) placementsOf(ctx context.Context, c *record.Conflict, members []record.Member, chosen choice) (placements []*placement, err error) {
	b, err := o.conflictBridge(ctx)
	if err != nil {
		return nil, err
	}
	given, err := o.referencesAmong(members, chosen.side)
	if err != nil {
		return nil, err
	}
	for n, m := range members {
		p := &placement{table: m.Table, Change: rowops.Change{Now: m.Sides[chosen.side]}}
		if p.Was, err = ourRow(b, c, c.Rows()[n]); err != nil {
			return nil, err
		}
		switch {
		case rowops.HasUnknown(p.Now.Data):
			err = fmt.Errorf("%s %w", c, errNoOneBase)
		case chosen.side == Ours && p.Was.Data != nil && p.Now.Data != nil: // what was done to it since then stands
			p.Now.Data, err = rowops.WithMisfits(m.Table, p.Was.Data, p.Now)
			p.Now.Key = p.Was.Key
		case chosen.how != record.ByValue:
			p.Now, err = b.restate(ctx, m.Table, p.Now, given)
		}
		if err != nil {
			return nil, err
		}
		placements = append(placements, p)
	}
	return placements, nil
}

// ourRow returns what the working set has of a conflict's row.
func ourRow(b *bridge, c *record.Conflict, m record.Member) (rowops.Row, error) {
	switch {
	case m.Sides[Ours].Key != nil:
		return b.rowNow(m.Table, m.Sides[Ours].Key)
	case c.Kind == record.Delete && !c.OverTrackedRow():
		return b.rowNow(m.Table, c.Key)
	}
	row, err := b.rowNow(m.Table, m.Vacated)
	if row.Data != nil { // another row has come there
		return rowops.Row{}, err
	}
	return row, err
}

// referencesAmong returns a test of whether a reference is to one of these rows, as a side has them.
func (o *Open) referencesAmong(members []record.Member, side Side) (func(reference) bool, error) {
	type target struct {
		link   *table.Link
		values string
	}
	targets := map[target]bool{}
	for _, m := range members {
		for _, link := range o.editor.Catalog().Links() {
			if link.Target != m.Table || link.Broken != nil || m.Sides[side].Data == nil {
				continue
			}
			_, values, err := rowops.TargetsOf(link, rowops.Change{Now: m.Sides[side]})
			if err != nil {
				return nil, err
			}
			targets[target{link, link.AsParent(values)}] = true
		}
	}
	return func(r reference) bool { return targets[target{r.link, r.link.AsParent(r.values)}] }, nil
}

// typesOf returns a function that returns a reader of a side if a row of its needs that side's types, and otherwise nil.
func (o *Open) typesOf(ctx context.Context, source int, side Side) func(*table.Layout, []value.Value) (*versionReader, error) {
	return func(l *table.Layout, row []value.Value) (*versionReader, error) {
		for i, v := range row {
			if _, err := l.Columns[i].Type.Coerce(v); err != nil || rowops.LosesMeaning(v, l.Columns[i].Type) {
				return o.side(ctx, source, side)
			}
		}
		return nil, nil
	}
}

// TakeBoth is the answer that keeps both sides' rows, where two rows were only taken for one.
const TakeBoth = "both"

// ErrOneRow refuses to keep both sides of a conflict that is not between two rows. It leaves the merge as it was.
var ErrOneRow = errors.New("both can be kept only where the sides have a row under different keys")

// keepBoth settles a delete conflict by keeping each side's row under its own key.
func (o *Open) keepBoth(ctx context.Context, stored *record.Conflict) error {
	if !stored.HasTwoRows() {
		return fmt.Errorf("%s: %w", stored, ErrOneRow)
	}
	shown := stored.Sides[Theirs]
	if shown.Data == nil {
		shown = stored.Sides[Ours]
	}
	if err := cmp.Or(o.logResolution(stored, TakeBoth, shown), o.conflicts.Remove(stored)); err != nil {
		return err
	}
	c, ok := stored.In(o.toCurrent)
	if !ok || c.Sides[Theirs].Data == nil {
		return nil // the tables hold ours already
	}
	placements, err := o.placementsOf(ctx, c, c.Rows(), choiceOf(c, Theirs))
	if err != nil {
		return err
	}
	placements[0].Was = rowops.Row{Key: placements[0].Now.Key}
	_, err = o.place(ctx, placements, o.typesOf(ctx, c.Source, Theirs))
	return err
}
