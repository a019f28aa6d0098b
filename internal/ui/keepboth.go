package ui

import (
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
	script, err := keepBothScript(ctx, state, in.Filter, in.Key)
	if err != nil {
		return result, err
	}
	session := db.Session(tabletrail.SessionOptions{Confirm: func(before, after *tabletrail.State) error {
		if err := before.RequireVersion(state.Version()); err != nil {
			return err
		}
		return result.approve(ctx, before, after, script, in.Seen)
	}})
	defer session.Close()
	_, err = session.Run(ctx, script, (*tabletrail.Rows).Close)
	return result, unlessTried(err)
}

func keepBothScript(ctx context.Context, state *tabletrail.State, filter clashFilter, typed []cell) (string, error) {
	picks := filter.in(state.Working())
	for c, err := range state.Conflicts(ctx) {
		if err != nil {
			return "", err
		}
		if !picks(c) {
			continue
		}
		t, err := state.Working().Table(c.Table)
		if err != nil {
			return "", err
		}
		key, err := freeKey(state.Working(), t, typed)
		if err != nil {
			return "", err
		}
		return state.KeepBothScript(ctx, c, key)
	}
	return "", fmt.Errorf("the clashes have changed since you looked, so %w", tabletrail.ErrStale)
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
