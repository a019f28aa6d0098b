// Package origin answers one question: which version of a table did a file begin as?
//
// A label or the user says so for certain. Otherwise there is only a presumption: the export that was last written to
// the file's path (record.go), or else the table as it is now. [Check] then searches the table's history for another
// version that the file could have begun as, and that would give another result. If it finds one, the import must ask.
package origin

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Prefix starts the name of a Record that is no revision.
const Prefix = "export:"

// A Record says which rows a file began as. One is kept for each export, and for each import.
type Record struct {
	ID string `json:"id"`
	// Export is the ID of the export that the file began as, if that is known.
	Export string    `json:"export"`
	Path   string    `json:"path,omitempty"`
	Author string    `json:"author,omitempty"`
	Time   time.Time `json:"time"`
	// Stamp identifies the file's content then, if that held nothing but what the database has.
	Stamp string `json:"stamp,omitempty"`
	// Table is the table's name in Catalog, and Rows are its rows. Commit gives the other tables; if Committed is
	// set it gives these rows too, so they need not be kept.
	Table     string     `json:"table"`
	Catalog   chunk.Hash `json:"catalog"`
	Rows      chunk.Hash `json:"rows"`
	Commit    chunk.Hash `json:"commit"`
	Committed bool       `json:"committed,omitempty"`
	// Parts are set, in place of Table and Rows, for an export that drew on every table.
	Parts []Part `json:"parts,omitempty"`
	// Result names the view or the query whose rows the file has in place of a table's, and Headings are its columns.
	Result   string   `json:"result,omitempty"`
	Headings []string `json:"headings,omitempty"`
	// Source is the only table that a query read, and Copied are the headings under which it showed that table's columns as they are.
	Source table.ID `json:"source,omitempty"`
	Copied []string `json:"copied,omitempty"`
	// Guarded says that an export put an apostrophe wherever an import takes one off. Those of 0.3.0 did not.
	Guarded bool `json:"guarded,omitempty"`
	// CameBack says that an export has been imported, though the record of that import is gone.
	CameBack bool `json:"came_back,omitempty"`
	// Imported marks the record of an import. Overwrote says that the file was not merged, so that Rows say nothing.
	Imported  bool `json:"imported,omitempty"`
	Overwrote bool `json:"overwrote,omitempty"`
	Save
	// Held are the rows that the file stood for when it was imported, in the layout of HeldIn.
	Held   chunk.Hash `json:"held,omitzero"`
	HeldIn chunk.Hash `json:"held_in,omitzero"`
	// Format1 is set in the record of an import in format 1. Rows are then those that the file stood for.
	Format1 *struct{} `json:"import,omitempty"`

	Layout *table.Layout `json:"-"`
}

// A Save is what an import brought. It stays on this laptop.
type Save struct {
	// Edits is the ID of its history.Import, and Earlier has those of the imports that it continues.
	Edits   string   `json:"edits,omitempty"`
	Earlier []string `json:"earlier,omitempty"`
	// Before and After are trees that differ by its edits, in the layout of EditedIn. That is zero if
	// they are not kept. IsWhole says that they are whole versions of the table, and Unkeyed that some of the new rows got
	// their keys from an import.
	Before   chunk.Hash `json:"before,omitzero"`
	After    chunk.Hash `json:"after,omitzero"`
	EditedIn chunk.Hash `json:"edited_in,omitzero"`
	IsWhole  bool       `json:"is_whole,omitempty"`
	Unkeyed  bool       `json:"unkeyed,omitempty"`
}

// NewID returns a short name that no other laptop will make.
func NewID() string { return strings.ToLower(rand.Text()[:10]) }

// A Part is what a Record says of one table.
type Part struct {
	Table     string     `json:"table"`
	Rows      chunk.Hash `json:"rows"`
	Committed bool       `json:"committed,omitempty"`
}

// NewExport describes all of data, which is a commit's or the working set on top of it.
func NewExport(ctx context.Context, w *repo.Work, c *history.Commit, data table.Snapshot) (*Record, error) {
	id := NewID()
	r := &Record{ID: id, Export: id, Time: time.Now().Truncate(time.Second), Catalog: data.Catalog.Hash(), Commit: c.Hash}
	committed, err := w.Repo.Graph.Snapshot(ctx, c)
	if err != nil {
		return nil, err
	}
	for _, t := range data.Tables() {
		was, err := committed.Table(t.Name)
		isCommitted := err == nil && was.Rows.Root() == t.Rows.Root() && table.SameSchema(was.Layout, t.Layout)
		r.Parts = append(r.Parts, Part{Table: t.Name, Rows: t.Rows.Root(), Committed: isCommitted})
	}
	return r, nil
}

// Only returns the record of one of the catalog's tables. That is r itself if it has no parts.
func (r *Record) Only(l *table.Layout) *Record {
	at := slices.IndexFunc(r.Parts, func(p Part) bool { return p.Table == l.Name })
	if at < 0 {
		return r
	}
	only := *r
	only.Parts = nil
	only.Table = l.Name
	only.Rows = r.Parts[at].Rows
	only.Committed = r.Parts[at].Committed
	return &only
}

// At describes a table as it was at a commit. It returns nil if the table was not there.
func At(ctx context.Context, w *repo.Work, c *history.Commit, now *table.Layout) (*Record, error) {
	data, err := w.Repo.Graph.Snapshot(ctx, c)
	if err != nil {
		return nil, err
	}
	was := counterpart(data.Catalog, w, now)
	if was == nil {
		return nil, nil
	}
	rows := data.At(data.Catalog.Position(was.Name)).Rows
	return &Record{Table: was.Name, Catalog: c.Catalog, Rows: rows.Root(), Commit: c.Hash, Committed: true, Layout: was}, nil
}

// counterpart returns the table of an earlier catalog that has become now, or nil.
func counterpart(earlier *table.Catalog, w *repo.Work, now *table.Layout) *table.Layout {
	if i := table.MatchTables(earlier, w.Data.Catalog)[w.Data.Catalog.Position(now.Name)]; i >= 0 {
		return earlier.Tables[i]
	}
	return nil
}

// IsExport reports whether the record was made by an export.
func (r *Record) IsExport() bool { return r.ID != "" && !r.Imported && r.Format1 == nil }

// Label returns what an export says of itself.
func (r *Record) Label() grid.Origin {
	label := grid.Origin{Export: r.Export, Table: r.Table}
	if r.Committed {
		label.Commit = r.Commit.String()
	}
	return label
}

// Name returns what the user calls the record when naming a base.
func (r *Record) Name() string {
	if r.ID == "" {
		return r.Commit.Short()
	}
	return Prefix + r.ID
}

// When writes a time for a person.
func When(t time.Time) string { return t.Local().Format("2006-01-02 15:04") }

func (r *Record) String() string {
	file := "a file"
	if r.Path != "" {
		file = filepath.Base(r.Path)
	}
	switch {
	case r.ID == "":
		return "revision " + r.Commit.Short()
	case r.Format1 != nil:
		return fmt.Sprintf("%s as it was imported on %s", file, When(r.Time))
	case r.Imported:
		return fmt.Sprintf("what %s began as, when it was imported on %s", file, When(r.Time))
	case r.Author == "":
		return fmt.Sprintf("the export to %s on %s", file, When(r.Time))
	}
	return fmt.Sprintf("the export to %s by %s on %s", file, r.Author, When(r.Time))
}

// Load returns the rows that the record's file began as, in the layout that the table has now. The error wraps
// table.ErrRekey if they don't fit its key.
func (r *Record) Load(ctx context.Context, w *repo.Work, now table.Table) (tree.Tree, error) {
	env := w.Repo.Env
	if r.Committed && !r.Rows.IsZero() && !env.Trees.Chunks().Has(r.Rows) {
		c, err := w.Repo.Graph.Load(r.Commit)
		if err != nil {
			return tree.Tree{}, err
		}
		if _, err := w.Repo.Graph.Snapshot(ctx, c); err != nil { // which builds the rows again
			return tree.Tree{}, err
		}
	}
	return env.CarryWithDefaults(ctx, table.Table{Layout: r.Layout, Rows: env.Trees.Open(r.Rows)}, now.Layout)
}

// IsInEffect reports whether the working set has the edits that an import brought.
func (r *Record) IsInEffect(w *repo.Work) (bool, error) {
	since, err := w.Repo.Graph.Load(r.Commit)
	if err != nil {
		return false, err
	}
	imports, err := w.Imports(since)
	return r.Edits == "" || slices.ContainsFunc(imports, func(i repo.Import) bool { return i.ID == r.Edits && !i.Undone }), err
}

// LoadIn returns rows that were written under some catalog, in the layout that the table has now. The error wraps
// table.ErrRekey if they don't fit its key.
func LoadIn(ctx context.Context, w *repo.Work, catalog, rows chunk.Hash, now *table.Layout) (tree.Tree, error) {
	env := w.Repo.Env
	tables, err := env.LoadCatalog(catalog)
	if err != nil {
		return tree.Tree{}, err
	}
	then := counterpart(tables, w, now)
	if then == nil {
		return tree.Tree{}, table.ErrRekey
	}
	return env.CarryWithDefaults(ctx, table.Table{Layout: then, Rows: env.Trees.Open(rows)}, now)
}
