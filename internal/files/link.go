package files

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"strings"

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

// DescribeLinks returns the describer of a database's linked files. runAt reads a revision, and note is told of what a
// file can't hold as it is.
func DescribeLinks(r *repo.Repo, runAt func(revision string) Runner, note func(setting.Message)) linked.Describer {
	return func(ctx context.Context, h linked.Header, data table.Snapshot) (whole sqlitefile.Whole, err error) {
		var layout LinkLayout
		if err := json.Unmarshal(h.Options, &layout); err != nil {
			return whole, err
		}
		o := ExportOptions{All: true, Plain: true, Points: layout.Points, Run: runAt(h.Commit.String())}
		e := &exporter{ExportOptions: o, repo: r, format: layout.Format, data: data}
		if e.tables, err = linked.Grids(ctx, data); err != nil {
			return whole, err
		}
		if h.Generation != "" { // the columns may have gone since the file was made
			e.Points = e.pointsThatFit()
		}
		if e.format == GeoPackage {
			err = e.placePoints()
		}
		for _, m := range e.notes {
			note(m)
		}
		rowsOf := func(view string, use func(grid.Table) error) error {
			if !h.Part.IsWhole() {
				return errors.New("it needs what only this database has, so a part can't hold it")
			}
			return e.withView(ctx, view, use)
		}
		return sqlitefile.Whole{IsGeo: e.format == GeoPackage, Logged: true, Tables: e.tables, Views: data.Catalog.Views, RowsOf: rowsOf, Note: note}, err
	}
}

// takeLinked is ImportAll for a linked file.
func (j *wholeImport) takeLinked(ctx context.Context, file *linked.File) error {
	edits, err := file.Edits(ctx, j.work)
	if err != nil {
		return err
	}
	if !edits.Any() && len(edits.Problems) > 0 {
		return errors.New(strings.Join(edits.Problems, "\n"))
	}
	j.result.Notes = edits.Sentences()
	if j.file.MayLackLog() {
		j.result.Notes = append(j.result.Notes, "if this file was copied while a program had it open, its newest edits stayed behind: close it there, and bring it again")
	}
	if !edits.Any() {
		return nil
	}
	before := j.work.Data
	outcome, err := edits.Take(ctx, j.work, filepath.Base(cmp.Or(j.Name, "the file")), j.who)
	if err != nil {
		return err
	}
	j.result.Conflicts = int64(outcome.Conflicts)
	delta, err := table.Diff(ctx, before, j.work.Data)
	for _, t := range delta.Tables {
		n, err := linked.Count(t.Rows)
		if err != nil {
			return err
		}
		counts := Counts{Rows: n.Total(), Added: n.Added, Changed: n.Changed, Deleted: n.Deleted}
		j.result.include(&Imported{Table: t.Layout().Name, Counts: counts, Base: "revision " + file.Commit.Short(), DryRun: j.DryRun}, true)
	}
	return err
}
