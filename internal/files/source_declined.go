package files

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A download's new options count only while its rows stand.

// forgetDeclinedOptions gives each download of the form the options that stand. In the list, its repeats follow it.
//
// If all their rows were turned down, it gets the options of the one before. It gets that one's mode unless it was given
// its own, and has lost none of its deletions.
func forgetDeclinedOptions(ctx context.Context, env *table.Env, all []*download) error {
	isForm := func(d *download) bool { return d.Part == "" }
	var previous *download
	for at, form := range all {
		if !isForm(form) {
			continue
		}
		if previous != nil {
			repeats := all[at+1:]
			if next := slices.IndexFunc(repeats, isForm); next >= 0 {
				repeats = repeats[:next]
			}
			if err := form.takeOptionsBack(ctx, env, repeats, previous.Options); err != nil {
				return err
			}
		}
		previous = form
	}
	return nil
}

func (d *download) takeOptionsBack(ctx context.Context, env *table.Env, repeats []*download, previous sourceOptions) error {
	var v verdict
	for _, part := range append([]*download{d}, repeats...) {
		if err := v.add(ctx, env, part); err != nil {
			return err
		}
	}
	switch {
	case v.losesRows && !v.keepsRows:
		d.Options = previous
	case d.InheritsMode, v.losesDeletion && d.Options.Mode == Replace:
		d.Options.Mode = previous.Mode
	}
	return nil
}

// A verdict is what has become of a download's rows, in all its tables.
type verdict struct{ keepsRows, losesRows, losesDeletion bool }

func (v *verdict) add(ctx context.Context, env *table.Env, d *download) error {
	if len(d.declined) == 0 {
		v.keepsRows = v.keepsRows || len(slices.Compact(slices.Clone(d.field.Trees))) > 1
		return nil
	}
	then, err := history.OpenDownload(env, d.field, d.Schema)
	if err != nil {
		return err
	}
	before, beforeErr := withoutDeclined(ctx, then.Layout, then.Before, d.declined)
	after, afterErr := withoutDeclined(ctx, then.Layout, then.After, d.declined)
	if err := errors.Join(beforeErr, afterErr); errors.Is(err, table.ErrRekey) {
		return nil // loadLastDownload explains that
	} else if err != nil {
		return err
	}
	v.keepsRows = v.keepsRows || before.Root() != after.Root()
	v.losesRows = v.losesRows || then.Before.Root() != then.After.Root()
	for change, err := range tree.Diff(then.Before, before) {
		_, isKept, getErr := then.After.Get(change.Key)
		if err = cmp.Or(err, getErr); !isKept || err != nil {
			v.losesDeletion = true
			return err
		}
	}
	return nil
}
