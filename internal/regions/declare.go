package regions

import (
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/regions/border"
	"tabletrail/internal/repo"
)

// ErrNotWhole means that a region's copy was asked to do what takes all the survey's rows.
var ErrNotWhole = errors.New("this takes a full copy of the survey")

var errUndeclared = fmt.Errorf("%w: a curator first declares the column that names them, and syncs", ErrNoRegions)

// A Declaration says what a column makes of the survey.
type Declaration struct {
	// Column is TABLE.COLUMN.
	Column string
	// Regional are the tables whose rows are divided, and Shared those that every region has whole.
	Regional, Shared []string
	// Regions are those that the column names.
	Regions []string
}

// Declare names, in the working set, the column that says which region each row of its table is in. It commits nothing.
func Declare(ctx context.Context, l *laptop.Laptop, column string) (d Declaration, err error) {
	err = l.Edit(ctx, func(w *repo.Work, who repo.Authorship) error {
		inForce, err := rules.Of(w.Data)
		if err == nil {
			err = errors.Join(requireWhole(w.Data), gate.RequireCuratorUnder(l, inForce, "declare regions", who.Author))
		}
		if err != nil {
			return err
		}
		m, err := border.NewMap(w.Data.Catalog, column)
		if err != nil {
			return err
		}
		if err := requireFirst(w, m); err != nil {
			return err
		}
		if d, err = describe(m, w.Data); err != nil {
			return err
		}
		before := w.Data
		if w.Data, err = rules.PutRow(ctx, w.Data, rules.Regions, m.String()); err != nil {
			return err
		}
		return rules.VetChecks(before, w.Data)
	})
	return d, err
}

// requireFirst refuses another column once regions have been made by one.
func requireFirst(w *repo.Work, m *border.Map) error {
	earlier, errEarlier := border.MapOf(w.Data)
	made, err := border.Made(w.Data)
	if earlier != nil && len(made) > 0 && earlier.String() != m.String() {
		return fmt.Errorf("%s names this survey's regions already, and they have been made: to move rows, change that column", earlier)
	}
	return errors.Join(errEarlier, err)
}

func describe(m *border.Map, data table.Snapshot) (d Declaration, err error) {
	d.Column = m.String()
	for _, l := range data.Catalog.Tables {
		if m.IsRegional(l) {
			d.Regional = append(d.Regional, l.Name)
		} else if !l.IsReserved() {
			d.Shared = append(d.Shared, l.Name)
		}
	}
	d.Regions, err = border.Named(m, data)
	return d, err
}

// declared returns the map of a snapshot of the whole survey, or says why it has none.
func declared(data table.Snapshot) (*border.Map, error) {
	set, err := rules.Stored(data)
	if err := errors.Join(err, requireWhole(data)); err != nil {
		return nil, err
	}
	if set[rules.Regions] == "" {
		return nil, errUndeclared
	}
	m, err := border.NewMap(data.Catalog, set[rules.Regions])
	if err != nil {
		return nil, fmt.Errorf("%s was declared to name the regions, and no longer can: %w", set[rules.Regions], err)
	}
	return m, nil
}

// requireWhole refuses a region's tables.
func requireWhole(data table.Snapshot) error {
	name, err := border.Own(data)
	if name != "" {
		return fmt.Errorf("%w, and this one has only the region %q", ErrNotWhole, name)
	}
	return err
}
