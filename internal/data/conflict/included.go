package conflict

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
)

// A value that is typed over a count includes the changes that the count had in it. Their sources may ask again, and
// must then not be counted twice. So the answer records them, and that holds until another answer replaces the count.

// included returns the sources whose changes were in the count of a conflict when that was last typed.
func (o *Open) included(c *record.Conflict) ([]int, error) {
	if c.Adding == record.NoCount {
		return nil, nil
	}
	last, whole, err := o.lastAnswersAt(c)
	if last == nil || whole != nil && whole.source > last.source {
		return nil, err
	}
	return last.includes, nil
}

// withIncluded returns a conflict whose base has their change if ours includes that.
func (o *Open) withIncluded(c *record.Conflict) (*record.Conflict, error) {
	if sources, err := o.included(c); !slices.Contains(sources, c.Source) {
		return c, err
	}
	now := *c
	now.Sides[Base] = c.Sides[Theirs]
	now.Adding = record.Included
	return &now, nil
}

// includedIn returns the sources whose changes a value for a count includes: its own, and those that the count has.
func (o *Open) includedIn(ctx context.Context, c *record.Conflict, answer Answer) ([]int, error) {
	if answer.Take != "" || c.Adding == record.NoCount {
		return nil, nil
	}
	typed, errTyped := o.included(c)
	later, err := o.mergedAfter(ctx, c)
	sources := slices.Concat(typed, later, []int{c.Source})
	slices.Sort(sources)
	return slices.Compact(sources), errors.Join(errTyped, err)
}

// mergedAfter returns the later sources that may have changed the cell of a conflict.
func (o *Open) mergedAfter(ctx context.Context, c *record.Conflict) ([]int, error) {
	if _, overtaken, err := o.standing(ctx, c); !overtaken || err != nil {
		return nil, err
	}
	sources, errSources := o.turnsAbout(c)
	waits, err := o.waitingAt(c)
	sources = slices.DeleteFunc(sources, func(source int) bool { return source <= c.Source || waits[source] })
	return sources, errors.Join(errSources, err)
}

// waitingAt returns the sources whose changes to the cell of a conflict are kept out by an open conflict row.
func (o *Open) waitingAt(c *record.Conflict) (map[int]bool, error) {
	waits := map[int]bool{}
	for other, err := range o.conflicts.All(record.RowPlace(c.Table.Name, c.Key)) {
		if err != nil {
			return nil, err
		}
		waits[other.Source] = waits[other.Source] || other.Column == c.Column && other.InCell() || other.Kind == record.Delete
	}
	broad, err := o.broadConflicts()
	for _, other := range broad {
		waits[other.Source] = waits[other.Source] || coversRow(other, c)
	}
	return waits, err
}

// broadConflicts returns the open conflicts that keep out changes under other keys than their own.
func (o *Open) broadConflicts() ([]*record.Conflict, error) {
	if o.broad != nil {
		return o.broad, nil
	}
	broad := []*record.Conflict{}
	for c, err := range o.conflicts.All(nil) {
		if err != nil {
			return nil, err
		}
		if c.Table != nil && (c.Kind == record.Rule || c.Kind == record.Tangle || c.Aspects&record.OfWhole != 0) {
			broad = append(broad, c)
		}
	}
	o.broad = broad
	return broad, nil
}

// coversRow reports whether a broad conflict is about the row of another, or about its table.
func coversRow(broad, c *record.Conflict) bool {
	if broad.Kind != record.Tangle {
		return broad.Table.ID == c.Table.ID
	}
	return slices.ContainsFunc(broad.Members, func(m record.Member) bool {
		return m.Table.ID == c.Table.ID && bytes.Equal(m.Sides[Ours].Key, c.Key)
	})
}
