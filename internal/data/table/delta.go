package table

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

var zeroRoot chunk.Hash

// A Delta is what changed between two snapshots. It stands on its own: reading it needs neither of them.
type Delta struct {
	From, To *Catalog
	// Tables are those whose schema or rows may have changed: the tables of To in order, then the dropped ones.
	Tables []TableDelta
}

// A TableDelta is what changed in one table.
type TableDelta struct {
	// From is nil if the table is new, and To is nil if it was dropped. A table whose old rows don't fit its new key
	// counts as dropped and made again.
	From, To *Layout
	// Rows are the changed rows in key order, and can be read more than once. They are in To's layout: an old row is
	// given as a lenient Converter rewrites it, so what a schema change does to every row is no change. For a
	// dropped table they are its rows, in From's layout.
	Rows tree.Changes
}

// Layout returns the layout in which Rows are encoded.
func (d TableDelta) Layout() *Layout {
	if d.To == nil {
		return d.From
	}
	return d.To
}

// ChangedViews returns the names of the views that were made, altered or dropped, in order.
func (d Delta) ChangedViews() (names []string) {
	for _, v := range slices.Concat(d.To.Views, d.From.Views) {
		listed := slices.ContainsFunc(names, func(name string) bool { return Fold(name) == Fold(v.Name) })
		if !listed && slices.Contains(d.From.Views, v) != slices.Contains(d.To.Views, v) {
			names = append(names, v.Name)
		}
	}
	slices.Sort(names)
	return names
}

// SameSchema reports whether two layouts were declared alike, identities included.
func SameSchema(a, b *Layout) bool {
	return a == b || a != nil && b != nil && reflect.DeepEqual(a.Schema, b.Schema)
}

// Diff compares two snapshots, in work proportional to the change. A schema change that rewrites a table counts
// as a change of that size.
func Diff(ctx context.Context, from, to Snapshot) (Delta, error) {
	delta := Delta{From: from.Catalog, To: to.Catalog}
	empty := to.Env.Trees.Open(zeroRoot)
	kept := make([]bool, len(from.roots))
	for i, source := range MatchTables(from.Catalog, to.Catalog) {
		now := to.At(i)
		if source >= 0 {
			was := from.At(source)
			kept[source] = true
			if was.Rows.Root() == now.Rows.Root() && SameSchema(was.Layout, now.Layout) {
				continue
			}
			rows, err := to.Env.Carry(ctx, was, now.Layout)
			if err == nil {
				delta.Tables = append(delta.Tables, TableDelta{was.Layout, now.Layout, tree.Diff(rows, now.Rows)})
				continue
			}
			kept[source] = false
			if !errors.Is(err, ErrRekey) {
				return Delta{}, err
			}
		}
		delta.Tables = append(delta.Tables, TableDelta{To: now.Layout, Rows: tree.Diff(empty, now.Rows)})
	}
	for i, was := range from.Tables() {
		if !kept[i] {
			delta.Tables = append(delta.Tables, TableDelta{From: was.Layout, Rows: tree.Diff(was.Rows, empty)})
		}
	}
	return delta, nil
}

// Carry returns a table's rows as a lenient Converter rewrites them for another layout.
func (env *Env) Carry(ctx context.Context, t Table, to *Layout) (tree.Tree, error) {
	if t.Layout == to {
		return t.Rows, nil
	}
	type job struct {
		from, to *Layout
		rows     chunk.Hash
	}
	asked := job{t.Layout, to, t.Rows.Root()}
	if rows, ok := env.carried.Load(asked); ok {
		return rows.(tree.Tree), nil
	}
	c := NewLenientConverter(t.Layout, to)
	rows, err := env.Convert(ctx, c, t.Rows)
	if err == nil {
		env.carried.Store(asked, rows)
	}
	return rows, err
}

// CarryWithDefaults is Carry, but gives every new column its default.
func (env *Env) CarryWithDefaults(ctx context.Context, t Table, to *Layout) (tree.Tree, error) {
	if c := env.NewMergeConverter(t.Layout, to); c.FillsLate() {
		return env.Convert(ctx, c, t.Rows)
	}
	return env.Carry(ctx, t, to)
}
