package rules

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
)

// ErrLockedOut marks a change after which nobody could act as a curator.
var ErrLockedOut = errors.New("the survey would lock itself out")

// CheckWayIn returns an error that wraps ErrLockedOut if going from head to data leaves no curator with a laptop whose
// key may sign.
func CheckWayIn(head, data table.Snapshot) error {
	after, err := Of(data)
	if !after.NamesProved || err != nil {
		return err
	}
	before, err := Of(head)
	if before.NamesProved && before.Members.Is(after.Members) && slices.Equal(before.Curators, after.Curators) || err != nil {
		return err
	}
	if open, err := after.hasWayIn(); open || err != nil {
		return err
	}
	if open, err := before.hasWayIn(); before.NamesProved && !open || err != nil { // this change is not to blame
		return err
	}
	if !after.Guarded() {
		return fmt.Errorf("%w: names are proved, and no laptop would be admitted", ErrLockedOut)
	}
	return fmt.Errorf("%w: names are proved, and none of the curators (%s) would have a laptop that is admitted", ErrLockedOut, after.Text(Curators))
}

func (r Rules) hasWayIn() (bool, error) {
	for row, err := range r.Members.All() {
		if err != nil {
			return false, err
		}
		if !r.Trusts(row.Address) {
			continue
		}
		if person, err := r.Members.Person(row.Address); person.HasLaptop() || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// LocksOut is CheckWayIn for a backlog that meets these rules on main, and may not have seen them. It is called as Judge
// is, and returns a Breach for each of the two tables that would do that together.
func (r Rules) LocksOut(ctx context.Context, g *history.Graph, commits []*history.Commit, delta func() (table.Delta, error)) ([]Breach, error) {
	if !r.NamesProved || r.main != nil {
		return nil, nil
	}
	if may, err := mayShutOut(g, commits); !may {
		return nil, err
	}
	changes, err := delta()
	if err != nil {
		return nil, err
	}
	changes.Tables = slices.DeleteFunc(slices.Clone(changes.Tables), func(t table.TableDelta) bool { return !t.Layout().IsReserved() || comesToNothing(t) })
	after := r
	for _, t := range changes.Tables {
		if err := after.apply(ctx, t); err != nil {
			return nil, err
		}
	}
	if open, err := after.hasWayIn(); open || !after.NamesProved || err != nil {
		return nil, err
	}
	if open, err := r.hasWayIn(); !open { // this backlog is not to blame
		return nil, err
	}
	breaches := Changes(changes)[:len(changes.Tables)]
	for i := range breaches {
		breaches[i].Reason = "would leave no curator with a laptop that is admitted"
	}
	return breaches, nil
}

// mayShutOut reports whether any of some commits writes the rules or the members, other than to join.
func mayShutOut(g *history.Graph, commits []*history.Commit) (bool, error) {
	for _, c := range commits {
		catalog, err := g.Catalog(c)
		if err != nil {
			return false, err
		}
		for at, l := range catalog.Tables {
			if l.IsReserved() && !c.ChangeAt(at).IsZero() && !members.IsJoining(c) {
				return true, nil
			}
		}
	}
	return false, nil
}

// apply makes some changes to the rules or the members.
func (r *Rules) apply(ctx context.Context, t table.TableDelta) (err error) {
	if t.Layout().IsKeys() {
		r.Members, err = r.Members.With(ctx, t.Rows)
		return err
	}
	row := t.Layout().NewRow()
	for change, err := range t.Rows {
		if err == nil {
			err = row.Reset(change.Key, change.New)
		}
		if err != nil {
			return err
		}
		name := string(row.Column(0).Bytes())
		text := Defaults().Text(name)
		if change.New != nil {
			text = string(row.Column(1).Bytes())
		}
		_ = r.parse(name, text) // as in Of
	}
	return nil
}
