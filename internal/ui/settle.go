package ui

import (
	"context"
	"errors"
	"fmt"

	"tabletrail"
)

type settleRequest struct {
	Filter clashFilter
	// Take is as for 'tabletrail resolve', or "value" for Value.
	Take  string
	Value cell
	// Named narrows it to one table, and so includes the children in doubt there.
	Named string
	// Seen is that of the trial's effects. Without it, this is the trial.
	Seen string
}

// asked spells out the decision.
func (r settleRequest) asked() string {
	if r.Value == nil {
		return fmt.Sprint(r.Filter, r.Named, r.Take)
	}
	return fmt.Sprint(r.Filter, r.Named, r.Take, "=", *r.Value)
}

type settlement struct {
	effects
	refusals
	// InDoubt names the tables with children in doubt, which it has passed over.
	InDoubt  []string              `json:"in_doubt"`
	Settled  int                   `json:"settled"`
	NotAdded []tabletrail.NotAdded `json:"not_added"`
	// Overruled has the first few of the rows that OverruledCount counts.
	Overruled      []tabletrail.Overruled `json:"overruled"`
	OverruledCount int                    `json:"overruled_count"`
}

// mostOverruled is how many overruled rows a settlement names.
const mostOverruled = 10

// settle decides the clashes that a filter picks, but for those that can't take the answer.
func settle(ctx context.Context, db *tabletrail.DB, in settleRequest) (result settlement, err error) {
	state, err := db.State()
	if err != nil {
		return result, err
	}
	filtered := in.Filter.in(state.Working())
	// Work that a rule holds is taken or turned down only by name, since to keep ours would show no effect at all.
	// So are the rules and the members themselves.
	picks := func(c *tabletrail.Conflict) bool {
		byName := c.Kind == "rule" || c.Table == "trail_rules" || c.Table == "trail_keys"
		return (!byName || len(in.Filter.Parts) > 0) && filtered(c)
	}
	o := tabletrail.ResolveOptions{Take: in.Take, Pick: picks, DryRun: in.Seen == ""}
	if len(in.Filter.Parts) == 1 {
		o.ID = in.Filter.Parts[0].ID
	}
	o.Filter.Table = in.Named
	if in.Take == "value" {
		o.Take = ""
		o.Value = func(c tabletrail.Column) (tabletrail.Value, error) { return settledValue(c, in.Value) }
	}
	o.Confirm = func(before, after *tabletrail.State) error {
		if o.Value != nil {
			if err := requireMended(ctx, before, after, picks); err != nil {
				return err
			}
		}
		return unlessTried(result.approve(ctx, before, after, in.asked(), in.Seen))
	}
	resolved, err := db.Resolve(ctx, o)
	result.Settled = resolved.Settled
	result.NotAdded = resolved.NotAdded
	result.refusals = refusalsOf(resolved.Refused)
	result.InDoubt = resolved.Unnamed
	result.OverruledCount = len(resolved.Overruled)
	result.Overruled = resolved.Overruled[:min(len(resolved.Overruled), mostOverruled)]
	if err != nil || resolved.Settled > 0 || len(resolved.Unnamed) > 0 && o.DryRun {
		return result, err
	}
	return result, whyNoneSettled(resolved, in.Take)
}

func whyNoneSettled(resolved tabletrail.ResolveResult, take string) error {
	switch {
	case len(resolved.NotAdded) > 0:
		return errors.New("these can't be added up: " + resolved.NotAdded[0].Reason)
	case len(resolved.Unnamed) > 0:
		return errors.New("all of those rows may have been deleted on purpose: choose their table, or settle them on their cards")
	case take == "both":
		return tabletrail.ErrOneRow
	default:
		return fmt.Errorf("the clashes have changed since you looked, so %w", tabletrail.ErrStale)
	}
}

// takeBackDecision takes back the last decision, unless there has been another since the version that was Seen.
func takeBackDecision(ctx context.Context, db *tabletrail.DB, in struct{ Seen string }) (nothing, error) {
	return nothing{}, db.Edit(ctx, func(e *tabletrail.Editor) error {
		if err := e.State().RequireVersion(in.Seen); err != nil {
			return err
		}
		return e.TakeBackDecision()
	})
}

// A rowPlace names the row of a conflict row.
type rowPlace struct{ table, key string }

func placeOf(c *tabletrail.Conflict) rowPlace { return rowPlace{c.Table, c.RowKey} }

// requireMended refuses a typed value that breaks a constraint, which would only put one clash in place of another.
// A constraint over several columns is let pass while another cell of its row is still to be settled.
func requireMended(ctx context.Context, before, after *tabletrail.State, picks func(*tabletrail.Conflict) bool) error {
	untouched := map[string]bool{}
	given := map[rowPlace]bool{}
	undecided := map[rowPlace]bool{}
	for c, err := range before.Conflicts(ctx) {
		switch {
		case err != nil:
			return err
		case picks(c):
			given[placeOf(c)] = true
		case c.Kind == "cell":
			undecided[placeOf(c)] = true
		default:
			untouched[string(c.ID)] = true
		}
	}
	for c, err := range after.Conflicts(ctx) {
		if err != nil {
			return err
		}
		mayYetHold := c.Column == "" && undecided[placeOf(c)]
		if !given[placeOf(c)] || untouched[string(c.ID)] || mayYetHold {
			continue
		}
		if err := brokenByValue(c); err != nil {
			return err
		}
	}
	return nil
}

// brokenByValue says what is wrong with a typed value that caused a conflict row, if that is about a constraint.
func brokenByValue(c *tabletrail.Conflict) error {
	switch c.Kind {
	case "foreign_key":
		return errors.New("that value refers to a row that is not there")
	case "unique":
		return fmt.Errorf("another row of %s has that value already, and it must be unique", c.Table)
	default:
		return nil
	}
}
