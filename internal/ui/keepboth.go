package ui

import (
	"bytes"
	"context"
	"fmt"

	"tabletrail"
)

// keepBothRows settles a key under which both sides added a row, by giving theirs another Key.
// Filter picks one of that row's clashes. Seen is that of the trial's effects. Without it, this is the trial.
func keepBothRows(ctx context.Context, db *tabletrail.DB, in struct {
	Filter clashFilter
	Key    []cell
	Seen   string
}) (result effects, err error) {
	state, err := db.State()
	if err != nil {
		return result, err
	}
	o, err := keepingBoth(ctx, state, in.Filter, in.Key)
	if err != nil {
		return result, err
	}
	o.DryRun = in.Seen == ""
	o.Confirm = func(before, after *tabletrail.State) error {
		if err := before.RequireVersion(state.Version()); err != nil {
			return err
		}
		return unlessTried(result.approve(ctx, before, after, fmt.Sprintf("%x %v", o.ID, o.Key), in.Seen))
	}
	_, err = db.Resolve(ctx, o)
	return result, err
}

// keepingBoth returns the answer for the first clash that a filter picks.
func keepingBoth(ctx context.Context, state *tabletrail.State, filter clashFilter, typed []cell) (o tabletrail.ResolveOptions, err error) {
	picks := filter.in(state.Working())
	for c, err := range state.Conflicts(ctx) {
		if err != nil {
			return o, err
		}
		if !picks(c) {
			continue
		}
		t, err := state.Working().Table(c.Table)
		if err != nil {
			return o, err
		}
		key, err := freeKey(state.Working(), t, typed)
		return tabletrail.ResolveOptions{Take: "both", ID: bytes.Clone(c.ID), Key: key}, err
	}
	return o, fmt.Errorf("the clashes have changed since you looked, so %w", tabletrail.ErrStale)
}

// freeKey reads a typed key, which no row may have.
func freeKey(data *tabletrail.Snapshot, t *tabletrail.Table, typed []cell) (key []tabletrail.Value, err error) {
	if len(typed) != len(t.Key) {
		return nil, fmt.Errorf("the key of %s has %d columns", t.Name, len(t.Key))
	}
	for n, i := range t.Key {
		if typed[n] == nil {
			return nil, fmt.Errorf("%s needs a value", t.Columns[i].Name)
		}
		v, err := parseCell(t.Columns[i], typed[n])
		if err != nil {
			return nil, err
		}
		key = append(key, v)
	}
	taken, err := t.Lookup(key...)
	if taken != nil {
		return nil, fmt.Errorf("there is a row with that key already: %s", nameByID(data, t, taken.ID))
	}
	return key, err
}
