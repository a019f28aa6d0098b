package definitions

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// keysFit reports whether the rows that each side changed can be found under the merged key, and stay apart there.
func (m *merger) keysFit(ctx context.Context, p *Table, key []*Column, rekeyed bool) (bool, error) {
	if slices.ContainsFunc(key, func(c *Column) bool { return c.Clashes&record.OfType != 0 }) {
		return false, nil
	}
	if fit, err := m.changedKeysFit(ctx, p, key, Theirs); !fit {
		return false, err
	}
	retyped := isRetyped(key, Ours)
	switch {
	case !retyped && !rekeyed:
		return true, nil // our changes, which may be many, need not be read
	case retyped && m.hasEarlierConflicts(p.Sides[Ours]):
		return false, nil // the rows of an earlier source's conflicts may not fit
	default:
		return m.changedKeysFit(ctx, p, key, Ours)
	}
}

// isRetyped reports whether any of these columns gets another type than a side has for it.
func isRetyped(columns []*Column, side Side) bool {
	return slices.ContainsFunc(columns, func(c *Column) bool { return c.Sides[side].Type != c.Merged.Type })
}

// changedKeysFit is keysFit for one side.
func (m *merger) changedKeysFit(ctx context.Context, p *Table, key []*Column, side Side) (bool, error) {
	changes, err := m.Changes(ctx, p, side)
	if err != nil || changes.Replaced {
		return false, err
	}
	if !isRetyped(key, side) {
		return true, nil
	}
	mismatch, err := m.anyChange(ctx, p, side, func(was, now *table.Row) bool {
		for n, v := range cmp.Or(was, now).KeyValues() {
			from := key[n].Sides[side].Type
			to := key[n].Merged.Type
			if _, err := to.Coerce(v); err != nil || was == nil && !rowops.Fits(v, from, to, false) {
				return true
			}
		}
		return false
	})
	if mismatch || err != nil {
		return false, err
	}
	return m.keysStayApart(ctx, p, key, side)
}

// keysStayApart reports whether each row that a side changed has a key of its own under the merged types.
func (m *merger) keysStayApart(ctx context.Context, p *Table, key []*Column, side Side) (bool, error) {
	// owners has the side's own keys of those rows, by their merged keys.
	owners := map[string]string{}
	merged := func(row *table.Row) string {
		var encoded []byte
		for n, v := range row.KeyValues() {
			fitted, _ := key[n].Merged.Type.Coerce(v) // what doesn't fit is NULL, which no changed row has
			encoded = value.AppendCell(encoded, fitted)
		}
		return string(encoded)
	}
	isRival := func(row *table.Row) bool {
		owner, taken := owners[merged(row)]
		return taken && owner != string(row.Key())
	}
	fused, err := m.anyChange(ctx, p, side, func(was, now *table.Row) bool {
		row := cmp.Or(was, now)
		rival := isRival(row)
		owners[merged(row)] = string(row.Key())
		return rival
	})
	if fused || len(owners) == 0 || err != nil {
		return !fused && err == nil, err
	}
	rows, err := m.Rows(ctx, p, side)
	if err != nil {
		return false, err
	}
	cursor := rows.Cursor()
	row := p.Sides[side].NewRow()
	for cursor.Next() {
		if err := row.Reset(cursor.Key(), nil); err != nil || isRival(row) {
			return false, err
		}
	}
	return true, cursor.Err()
}
