package files

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// A source's options are those that were given to the downloads that stand. A later download may have inherited others
// before they fell, so each is worked out again from the one before.

// settleOptions does that for the form's downloads. repeats has the records of their repeats, by the form's import.
func settleOptions(ctx context.Context, w *repo.Work, forms []*download, repeats map[string][]*download) error {
	for n := 1; n < len(forms); n++ {
		d, previous := forms[n], forms[n-1]
		if d.Given != nil && d.Round == previous.Round && d.field.Table == previous.field.Table {
			var o ImportOptions
			d.Given.addTo(&o)
			previous.Options.addTo(&o)
			d.Options = optionsOf(&o)
		}
		var f downloadFate
		for _, part := range append(repeats[d.Import], d) {
			if err := f.add(ctx, w, part); err != nil {
				return err
			}
		}
		if f.lostRows && !f.keptRows {
			d.Options = previous.Options
		}
		if f.lostDeletion && d.Options.Mode == Replace {
			d.Options.Mode = previous.Options.Mode
		}
	}
	return nil
}

// A downloadFate says whether any changes of a download stand, whether any were turned down, and whether a deletion was.
type downloadFate struct {
	keptRows, lostRows, lostDeletion bool
}

// add notes what became of one part.
func (f *downloadFate) add(ctx context.Context, w *repo.Work, d *download) error {
	if d.hasFallen {
		f.lostRows = true
		return nil
	}
	if len(d.imported.Declined) == 0 {
		f.keptRows = f.keptRows || len(d.field.Trees) == 2 && d.field.Trees[0] != d.field.Trees[1]
		return nil
	}
	then, err := history.OpenDownload(w.Repo.Env, d.field, d.Schema)
	if err != nil {
		return err
	}
	after, before, err := standingEdits(ctx, w, d.imported, then.Layout, then.After, then.Before)
	if errors.Is(err, table.ErrRekey) { // loadLastDownload explains that
		f.keptRows = true
		return nil
	} else if err != nil {
		return err
	}
	f.keptRows = f.keptRows || !before.Root().IsZero() || !after.Root().IsZero()
	f.lostRows = f.lostRows || then.Before.Root() != then.After.Root()
	for change, err := range tree.Diff(then.Before, before) {
		if err != nil {
			return err
		}
		if _, isKept, err := then.After.Get(change.Key); !isKept || err != nil {
			f.lostDeletion = true
			return err
		}
	}
	return nil
}
