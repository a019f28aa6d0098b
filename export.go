package tabletrail

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"strconv"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files"
	"tabletrail/internal/query"
)

// A Format is a kind of file: "csv", "tsv", "xlsx", "jsonl", "parquet", "sqlite" or "gpkg".
type Format string

// ExportOptions say what to export, and how. The zero value writes the working set, in the format of the file's name.
type ExportOptions struct {
	// At is a revision.
	At     string
	Format Format
	// Name is what the file will be called. Export sets it.
	Name string
	// Verbatim writes text to CSV and TSV as it is, even if a spreadsheet would run it as a formula.
	Verbatim bool
	// Plain leaves out the last column trail_row, by which an import knows each row and what was edited in it. A stream
	// without a Name is always plain, unless it has all the tables.
	Plain bool
	// Reveal writes the values of private columns, and not their sealed cells. It fails if this laptop can't read one.
	Reveal bool
	// Passing is Plain, and also says that the output won't become a file, so the export need not be remembered.
	Passing bool
	// Points name the columns of which a GeoPackage's points are made. Other tables get points if their columns have the
	// usual names, such as longitude and latitude.
	Points []Point
	// Files writes the bytes of FILE cells in a folder beside the file, and their paths in the cells. It fetches those
	// that this copy lacks. One that can't be had keeps its cell, and a note says so.
	Files bool
	// Spell is as in ImportOptions.
	Spell func(Setting) string
}

// A Point names two columns of coordinates. Without a Table, it is for every table that has both.
type Point struct {
	// In a projected system, Longitude names the eastings and Latitude the northings.
	Table, Longitude, Latitude string
	// EPSG is the code of their system, such as 32612 for UTM zone 12N. Zero means degrees of WGS 84.
	EPSG int
}

// ParsePoint reads a Point that is written as in lon,lat or sites:east,north,EPSG:32612.
func ParsePoint(text string) (Point, error) {
	parts := regexp.MustCompile(`^(?:([^:,]*):)?([^,]+),([^,]+)(?:, *(?i:EPSG:)?([1-9][0-9]{0,8}))?$`).FindStringSubmatch(text)
	if parts == nil {
		return Point{}, fmt.Errorf("a point's columns are written as in lon,lat or sites:east,north,EPSG:32612, not %q", text)
	}
	code, _ := strconv.Atoi(parts[4]) // it is digits, or nothing
	return Point{Table: parts[1], Longitude: parts[2], Latitude: parts[3], EPSG: code}, nil
}

// Exported is what an export did.
type Exported struct {
	Table string `json:"table"`
	Rows  int64  `json:"rows"`
	// Tables and Views count those that ExportAll wrote.
	Tables int `json:"tables,omitempty"`
	Views  int `json:"views,omitempty"`
	// Files counts those in the folder beside it.
	Files  int      `json:"files,omitempty"`
	Format Format   `json:"format"`
	Notes  []string `json:"notes,omitempty"`
}

// Export writes a table, in key order, or a view to a file; the extension picks the format. If it fails, a file that
// was there stays as it was.
func (db *DB) Export(ctx context.Context, table, path string, o ExportOptions) (*Exported, error) {
	return exportResult(files.ExportFile(ctx, db.repo, table, path, db.exportOptions(o)))
}

// ExportTo is Export to a stream, as CSV unless the options' Format or Name says otherwise.
func (db *DB) ExportTo(ctx context.Context, table string, to io.Writer, o ExportOptions) (*Exported, error) {
	return exportResult(files.Export(ctx, db.repo, table, to, db.exportOptions(o)))
}

// ExportQuery is Export for the rows of one statement, which may only read.
func (db *DB) ExportQuery(ctx context.Context, query, path string, o ExportOptions) (*Exported, error) {
	return exportResult(files.ExportFile(ctx, db.repo, "", path, db.queryOptions(query, o)))
}

// ExportQueryTo is ExportQuery to a stream. It writes nothing if the statement fails.
func (db *DB) ExportQueryTo(ctx context.Context, query string, to io.Writer, o ExportOptions) (*Exported, error) {
	return exportResult(files.Export(ctx, db.repo, "", to, db.queryOptions(query, o)))
}

// ExportAll writes every table and view to one SQLite file or GeoPackage, whose edits [DB.ImportAll] merges back.
func (db *DB) ExportAll(ctx context.Context, path string, o ExportOptions) (*Exported, error) {
	return exportResult(files.ExportFile(ctx, db.repo, "", path, db.allOptions(o)))
}

// ExportAllTo is ExportAll to a stream, as SQLite unless the options' Format or Name says otherwise.
func (db *DB) ExportAllTo(ctx context.Context, to io.Writer, o ExportOptions) (*Exported, error) {
	return exportResult(files.Export(ctx, db.repo, "", to, db.allOptions(o)))
}

func (db *DB) exportOptions(o ExportOptions) files.ExportOptions {
	return files.ExportOptions{
		At: o.At, Format: files.Format(o.Format), Name: o.Name, Verbatim: o.Verbatim, Plain: o.Plain, Passing: o.Passing, Spell: spellerOf(o.Spell),
		Points: seq.Map(o.Points, func(p Point) files.Point { return files.Point(p) }), Run: db.runner(o.At),
		Reveal: o.Reveal, Files: o.Files, Open: db.laptop.Fetcher().Open,
	}
}

func (db *DB) queryOptions(query string, o ExportOptions) files.ExportOptions {
	converted := db.exportOptions(o)
	converted.Query = cmp.Or(query, ";") // which is refused as SQL without rows
	return converted
}

func (db *DB) allOptions(o ExportOptions) files.ExportOptions {
	converted := db.exportOptions(o)
	converted.All = true
	return converted
}

func (db *DB) runner(at string) files.Runner { return db.runnerOn(at, nil) }

// runnerOn is runner with other tables in place of the revision's, unless they are nil.
func (db *DB) runnerOn(at string, tables *table.Snapshot) files.Runner {
	return func(ctx context.Context, sql string, read func(files.Result) error) error {
		session := query.NewSession(db.repo, query.Options{At: at, Tables: tables, ReadOnly: true})
		defer session.Close()
		_, err := session.Run(ctx, sql, func(rows *query.Rows) error {
			next := func() ([]value.Value, error) {
				if !rows.Next() {
					return nil, rows.Err()
				}
				return rows.Values(), nil
			}
			types := seq.Map(rows.Columns(), func(c query.Column) value.Type { return c.Type })
			sources := seq.Map(rows.Columns(), func(c query.Column) files.Source { return files.Source{Table: c.Table, Column: c.Source} })
			return read(files.Result{Names: rows.Names(), Types: types, Sources: sources, Next: next})
		})
		return err
	}
}

func exportResult(done *files.Exported, err error) (*Exported, error) {
	if err != nil {
		return nil, withSettings(err)
	}
	return &Exported{Table: done.Table, Rows: done.Rows, Tables: done.Tables, Views: done.Views, Files: done.Files, Format: Format(done.Format), Notes: done.Notes}, nil
}
