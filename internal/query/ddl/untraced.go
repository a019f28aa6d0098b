package ddl

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/table"
)

// A copy may be filled in a way that doesn't tell which of its rows is which of the original: from a subquery, a view or
// a staging table, for example. Its keys may then be other rows', so it is marked, and clashes whole with others' edits.
// The mark is taken off again if the copy turns out to hold nothing but rows of the original, just as they were.

// IsNewlyMade reports whether a table was made since the last commit, though it may have taken a committed one's place.
func IsNewlyMade(committed *table.Catalog, l *table.Layout) bool {
	at := slices.IndexFunc(committed.Tables, func(old *table.Layout) bool { return old.ID == l.ID })
	return at < 0 || !slices.ContainsFunc(l.Columns, func(c table.Column) bool {
		return slices.ContainsFunc(committed.Tables[at].Columns, func(old table.Column) bool { return old.Making() == c.Making() })
	})
}

// WithRekeyed returns a table with another Rekeyed, such as the mark.
func WithRekeyed(l *table.Layout, id table.ID) (*table.Layout, error) {
	schema := l.Clone()
	schema.Rekeyed = id
	return table.Compile(schema)
}

func isNewlyUntraced(committed *table.Catalog, l *table.Layout) bool {
	return l.IsUntraced() && !slices.ContainsFunc(committed.Tables, func(old *table.Layout) bool { return old.Rekeyed == l.Rekeyed })
}

// IsSecondHand reports whether the rows of a table that fills a copy may have got other keys on their way there. They have
// not if it is the very table whose place the copy takes.
func IsSecondHand(committed *table.Catalog, from, to *table.Layout) bool {
	if !committed.Has(from.ID) || from.IsUntraced() && IsNewlyMade(committed, from) {
		return true
	}
	if replaced := committed.Table(to.Name); replaced != nil {
		return replaced.ID != from.ID
	}
	return WasFilled(from) && slices.ContainsFunc(committed.Tables, func(l *table.Layout) bool { return l.ID != from.ID && from.CopyOf(l) })
}

// WasFilled reports whether a table began as a copy of another.
func WasFilled(l *table.Layout) bool {
	return slices.ContainsFunc(l.Columns, func(c table.Column) bool { return c.Remade != "" })
}

// MarkStrangers marks each new table to which a statement has given a committed one's name, though it was filled from another.
func MarkStrangers(committed, before *table.Catalog, data table.Snapshot) (_ table.Snapshot, err error) {
	for _, t := range data.Tables() {
		replaced, holder := committed.Table(t.Name), before.Table(t.Name)
		takesName := replaced != nil && !committed.Has(t.ID) && (holder == nil || holder.ID != t.ID)
		if !takesName || !WasFilled(t.Layout) || t.CopyOf(replaced) || t.IsUntraced() {
			continue
		}
		if t.Layout, err = WithRekeyed(t.Layout, table.UntracedID()); err != nil {
			return data, err
		}
		if data, err = data.With(t); err != nil {
			return data, err
		}
	}
	return data, nil
}

// AdoptNamesakes gives each marked table that has a dropped one's committed name the identities of that table and its columns.
// Its name would say so too, but only until somebody changes that. One that is typed in or left empty stays a new table, as
// an import must know.
func AdoptNamesakes(ctx context.Context, committed *table.Catalog, outcome Outcome) (Outcome, error) {
	for _, old := range committed.Tables {
		catalog := outcome.Data.Catalog
		l := catalog.Table(old.Name)
		if l == nil || catalog.Has(old.ID) || committed.Has(l.ID) || !isNewlyUntraced(committed, l) || l.Keyless() || old.Keyless() {
			continue
		}
		heir := outcome.Data.At(catalog.Position(l.Name))
		adopted, err := InheritColumns(l, old, table.MatchColumns(old, l))
		if err != nil {
			return outcome, err
		}
		heir.Layout = adopted
		if outcome.Data, err = outcome.Data.With(heir); err != nil {
			return outcome, err
		}
		if outcome, err = handOver(ctx, table.Table{Layout: old}, heir, outcome); err != nil {
			return outcome, err
		}
	}
	return outcome, nil
}

// rekeyedAfter returns the Rekeyed of a table that takes another's place, and whose keys are believed.
func rekeyedAfter(was, now *table.Layout) table.ID {
	if table.NewConverter(was, now).SameKeyColumns() {
		return was.Rekeyed
	}
	return table.NewID()
}

// Originals are committed tables, by their identities, with the edits that were made before a rebuild began.
type Originals map[table.ID]table.Table

// With returns the originals with those tables of a working set whose rows still have their committed keys.
func (o Originals) With(committed *table.Catalog, data table.Snapshot) (Originals, error) {
	moved, err := data.Env.MovedSpaces(data.Moves)
	next := Originals{}
	maps.Copy(next, o)
	for _, t := range data.Tables() {
		isKept := func(l *table.Layout) bool { return l.KeySpace() == t.KeySpace() && l.Rekeyed == t.Rekeyed }
		switch {
		case slices.Contains(moved, t.KeySpace()):
			delete(next, t.ID)
		case slices.ContainsFunc(committed.Tables, isKept) && !IsNewlyMade(committed, t.Layout):
			next[t.ID] = t
		}
	}
	return next, err
}

// holdRowsOf reports whether a copy has only rows of a committed table, as that was committed or has been edited since.
func (o Originals) holdRowsOf(copied, committed table.Table) (bool, error) {
	faithful, err := copied.HasOnlyRowsOf(committed)
	if edited, ok := o[committed.ID]; ok && !faithful && err == nil {
		return copied.HasOnlyRowsOf(edited)
	}
	return faithful, err
}

// Retrace takes the mark off each copy that has taken a committed table's place, and has only rows which that has too.
// One whose original has moves keeps it, since those may not lead to its rows. head builds the committed tables.
func Retrace(committed *table.Catalog, originals Originals, data table.Snapshot, head func() (table.Snapshot, error)) (table.Snapshot, error) {
	for i, source := range table.MatchTables(committed, data.Catalog) {
		now := data.At(i)
		if source < 0 || !isNewlyUntraced(committed, now.Layout) {
			continue
		}
		moved, err := data.Env.MovedSpaces(data.Moves)
		if err != nil {
			return data, err
		}
		if slices.Contains(moved, committed.Tables[source].KeySpace()) || slices.Contains(moved, now.KeySpace()) {
			continue
		}
		before, err := head()
		if err != nil {
			return data, err
		}
		was := before.At(source)
		if faithful, err := originals.holdRowsOf(now, was); err != nil {
			return data, err
		} else if !faithful {
			continue
		}
		if now.Layout, err = WithRekeyed(now.Layout, rekeyedAfter(was.Layout, now.Layout)); err != nil {
			return data, err
		}
		if data, err = data.With(now); err != nil {
			return data, err
		}
	}
	return data, nil
}
