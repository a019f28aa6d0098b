package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A column that an answer makes text again gets its spellings back: 007 or 1.50 must not return as 7 or 1.5.

// versionsAsText returns the versions that may know how column i was spelled: the one that is taken, and those that either
// side has given another type.
func (o *Open) versionsAsText(ctx context.Context, l *table.Layout, i int, taken *versionReader) ([]*versionReader, error) {
	if l.Columns[i].Type.Kind != value.KindText {
		return nil, nil
	}
	isText := func(catalog *table.Catalog) bool {
		then := history.RefTo(l).In(catalog)
		if then == nil {
			return false
		}
		at := table.MatchColumns(then, l)[i]
		return at >= 0 && then.Columns[at].Type.Kind == value.KindText
	}
	past, err := o.pastsAgainst(o.lastSource())
	if err != nil {
		return nil, err
	}
	versions := []*versionReader{taken}
	for _, side := range [...]Side{Ours, Theirs} {
		other := o.graph.Ancestry(past.heads[side.Other()]...)
		commits, errCommits := other.MissingOf(history.Reshaping(), past.heads[side]...)
		retypings, err := o.graph.DropsIn(commits, other, isText)
		if err := errors.Join(errCommits, err); err != nil {
			return nil, err
		}
		for _, e := range slices.Backward(retypings) {
			data, err := o.graph.Snapshot(ctx, e.Before)
			if err != nil {
				return nil, err
			}
			versions = append(versions, newReader(data))
		}
	}
	return versions, nil
}

// respell is for a cell that has become text. If nobody has changed it since the merge began, it gets its spelling back.
func (o *Open) respell(ctx context.Context, was, now *table.Layout, row *table.Row, i int, versions []*versionReader) error {
	opened, err := o.openedReader(ctx)
	if err != nil {
		return err
	}
	if first, err := opened.cell(was, row.Key(), i); err != nil || !first.Equal(row.Column(i)) {
		return err
	}
	text, err := o.spellingOf(ctx, was, now, row, i, versions)
	if text.IsNull() || err != nil {
		return err
	}
	rows, err := o.editor.Table(now.Name)
	if err != nil {
		return err
	}
	return setCell(rows, row.Key(), i, text)
}

// spellingOf returns a text from some versions that meant what a cell had, or NULL. One that differs from the base's comes first.
func (o *Open) spellingOf(ctx context.Context, was, now *table.Layout, row *table.Row, i int, versions []*versionReader) (found value.Value, err error) {
	base, err := o.side(ctx, Base)
	if err != nil {
		return found, err
	}
	original, err := o.cellThen(ctx, base, now, row.Key(), i)
	for n := 0; n < len(versions) && err == nil && (found.IsNull() || found.Equal(original)); n++ {
		var text value.Value
		text, err = o.cellThen(ctx, versions[n], now, row.Key(), i)
		if meant, misfit := was.Columns[i].Type.Coerce(text); misfit == nil && meant.Equal(row.Column(i)) {
			found = text
		}
	}
	return found, err
}
