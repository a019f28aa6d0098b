package conflict

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// TakeBoth is the answer that keeps both sides' rows, where two rows were only taken for one, or what each side did
// to the rows of a tangle.
const TakeBoth = record.ByBoth

// ErrOneRow refuses to keep both sides of a conflict that is not between two rows. It leaves the merge as it was.
var ErrOneRow = errors.New("both can be kept only where the sides have a row under different keys, or changed different rows of a tangle")

// requireTwoRows refuses TakeBoth where it is no answer.
func (o *Open) requireTwoRows(c *record.Conflict, answer Answer) error {
	switch {
	case table.Fold(answer.Take) != TakeBoth:
		return nil
	case answer.parts(c):
		return o.requireFreeKey(c, answer)
	case !answer.Value.IsNull():
		return errors.New("a new key is only for a row that both sides added")
	case !c.HasTwoRows():
		return ErrOneRow
	}
	return nil
}

// keepBoth adds their side of a conflict to ours.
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
	members, err := o.theirPart(c)
	if err != nil {
		return err
	}
	placements, err := o.placementsOf(ctx, c, members, choiceOf(c, Theirs))
	if len(placements) == 0 || err != nil {
		return err
	}
	ours := placements[0].Was
	if c.Kind == record.Delete { // theirs is another row
		placements[0].Was = rowops.Row{Key: placements[0].Now.Key}
	}
	copyTwins(c, placements)
	if err := o.requireAllUnedited(ctx, placements); err != nil {
		return err
	}
	if c.Kind == record.Delete {
		if placements, err = o.withTheirChildren(ctx, c, ours, placements[0]); err != nil {
			return err
		}
	}
	placed, err := o.place(ctx, placements, o.typesOf(ctx, Theirs))
	if i := slices.IndexFunc(placed, func(p *placement) bool { return p.orphaned }); i >= 0 {
		return refuse("%s: theirs has deleted the parent of our rows in %s: take a side", c, placed[i].table.Name)
	}
	return err
}

// withTheirChildren returns the placement of their row, and those of the children that the merge has taken from it to ours.
func (o *Open) withTheirChildren(ctx context.Context, c *record.Conflict, ours rowops.Row, added *placement) ([]*placement, error) {
	p, err := o.newParting(ctx)
	if err != nil {
		return nil, err
	}
	p.all = []*placement{added}
	theirs, err := o.rowThen(ctx, p.sides[Theirs], c.Table, c.Sides[Theirs])
	if theirs.Data != nil && ours.Is(theirs.ID()) && err == nil {
		err = p.takeAllChildren(ctx, c.Table, theirs, rowops.Change{Was: ours, Now: added.Now})
	}
	return p.all, err
}

// copyTwins gives another ID to each of their rows whose own is that of a row of ours which stays.
func copyTwins(c *record.Conflict, placements []*placement) {
	staying := map[rowName][]table.RowID{}
	for _, m := range c.Rows() {
		if ours := m.Sides[Ours]; ours.Data != nil && (c.Kind == record.Delete || !m.Changed(Theirs)) {
			name := rowName{m.Table.ID, ours.ID().First}
			staying[name] = append(staying[name], ours.ID())
		}
	}
	for _, p := range placements {
		if slices.ContainsFunc(staying[rowName{p.table.ID, p.Now.ID().First}], p.Now.Is) {
			p.Now = asCopy(p.Now)
		}
	}
}

// asCopy returns their version of a row as it is kept beside ours. It is then another row, and the same on every laptop.
func asCopy(row rowops.Row) rowops.Row {
	row.Data = table.DerivedBirth([]byte(row.ID().String()), row.Key).Mark(row.Data)
	return row
}

// copyOf returns the copy that the working set has of a version's row, or nothing.
func (o *Open) copyOf(l *table.Layout, then rowops.Row) (rowops.Row, error) {
	now, err := o.rowAt(l, then.Key)
	if err != nil || then.Data == nil || now.Data == nil || now.Is(then.ID()) || !now.Is(asCopy(then).ID()) {
		return rowops.Row{}, err
	}
	return now, nil
}

// theirPart returns the rows of a conflict that theirs changed. Where those refer to the others, they do so as ours has them.
func (o *Open) theirPart(c *record.Conflict) ([]record.Member, error) {
	if c.Kind == record.Delete {
		return c.Rows(), nil
	}
	targets, err := o.targetsAmong(c.Members, Theirs)
	members := slices.Clone(c.Members)
	parentNow := func(r reference) ([]value.Value, error) {
		n, found := targets[r.target()]
		if !found {
			return nil, nil
		}
		parent := members[n].Sides[Ours]
		if c.Members[n].Changed(Theirs) {
			parent = members[n].Sides[Theirs]
		}
		if parent.Data == nil {
			return nil, refuse("%s: ours has deleted the parent of their rows in %s: take a side", c, r.link.Child.Name)
		}
		_, now, err := rowops.TargetsOf(r.link, rowops.Change{Now: parent})
		return now, err
	}
	for range o.editor.Catalog().Links() { // a key may hold a reference, and so pass the change on
		for n, m := range c.Members {
			if err == nil && m.Changed(Theirs) {
				members[n].Sides[Theirs], err = o.redirected(m.Table, m.Sides[Theirs], parentNow)
			}
		}
	}
	var part []record.Member
	for n, m := range c.Members {
		if m.Changed(Theirs) {
			part = append(part, members[n])
		}
	}
	return part, err
}
