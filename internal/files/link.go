package files

import (
	"context"
	"encoding/json"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/linked"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/repo"
)

// A LinkLayout says how a linked file holds its tables. It is the Options of the file's header.
type LinkLayout struct {
	Format Format  `json:"format"`
	Points []Point `json:"points,omitempty"`
	// IsExport says that the file was made without a link.
	IsExport bool `json:"export,omitempty"`
}

func layoutOf(h linked.Header) (layout LinkLayout, err error) {
	err = json.Unmarshal(h.Options, &layout)
	return layout, err
}

// For returns the layout as the header of a file with some name has it.
func (l LinkLayout) For(name string) (json.RawMessage, error) {
	l.Format, _ = formatToWrite(l.Format, name) // any other is refused below
	switch {
	case l.Format != SQLite && l.Format != GeoPackage:
		return nil, errors.New("only a .gpkg or a .sqlite file can be linked: end the name with one of those")
	case l.Format != GeoPackage && len(l.Points) > 0:
		return nil, setting.Errorf("%v needs a .gpkg file", setting.Point)
	}
	return json.Marshal(l)
}

// DescribeLinks returns the describer of a database's linked files. runAt reads some tables as those of a revision, and note is told of what a
// file can't hold as it is.
func DescribeLinks(r *repo.Repo, runAt func(revision string, tables *table.Snapshot) Runner, note func(setting.Message)) linked.Describer {
	return func(ctx context.Context, h linked.Header, data table.Snapshot) (whole sqlitefile.Whole, err error) {
		layout, err := layoutOf(h)
		if err != nil {
			return whole, err
		}
		o := ExportOptions{All: true, Plain: true, Points: layout.Points, Run: runAt(h.Commit.String(), nil)}
		if !h.Part.IsWhole() { // a view's rows in the database would give the rest away
			o.Run = runAt(h.Commit.String(), &data)
		}
		e := &exporter{ExportOptions: o, repo: r, format: layout.Format, version: history.VersionOf(data), data: data}
		if e.tables, err = linked.Grids(ctx, data); err == nil {
			err = e.describe(ctx, e.tables)
		}
		if err != nil {
			return whole, err
		}
		if h.Generation != "" && len(e.Points) > 0 && r.Store.Has(h.First) { // or else the points must still have their names
			err = e.followPoints(h.First)
		}
		if err == nil && e.format == GeoPackage {
			err = e.placePoints()
		}
		for _, m := range e.notes {
			note(m)
		}
		whole = sqlitefile.Whole{IsGeo: e.format == GeoPackage, Tables: e.tables, Views: data.Catalog.Views, Note: note, IsPart: !h.Part.IsWhole()}
		whole.RowsOf = func(view string, use func(grid.Table) error) error { return e.withView(ctx, view, use) }
		return whole, err
	}
}
