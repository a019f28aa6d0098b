package files

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/chunk"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/history"
	"tabletrail/internal/repo"
	"tabletrail/internal/table"
	"tabletrail/internal/tree"
)

const (
	memoryName   = "exports"
	memoryFormat = 1
	// mostRecords is how many files a database remembers.
	mostRecords = 1000
	// recordPrefix starts the name by which --base finds a record.
	recordPrefix = "export:"
)

// memory is the note in which a database keeps its records, oldest first.
type memory struct {
	Format  int       `json:"format"`
	Records []*record `json:"records"`
}

// A record says what a file held when it was exported, or when it was last imported.
type record struct {
	ID string `json:"id"`
	// Export is the ID of the export that the file began as.
	Export string    `json:"export"`
	Path   string    `json:"path,omitempty"`
	Time   time.Time `json:"time"`
	// Stamp is the file's size and time as they then were (see aside.go).
	Stamp string `json:"stamp,omitempty"`
	// Table is the table's name in Catalog, and Rows are its rows. Commit gives the other tables; if Committed is
	// set it gives these rows too, so they need not be kept.
	Table     string     `json:"table"`
	Catalog   chunk.Hash `json:"catalog"`
	Rows      chunk.Hash `json:"rows"`
	Commit    chunk.Hash `json:"commit"`
	Committed bool       `json:"committed,omitempty"`
	// Import is set once the file has been imported. Rows are then those that the file stood for.
	Import *lastImport `json:"import,omitempty"`

	layout *table.Layout
}

// lastImport is what is needed to tell which of a file's edits the database has kept (see again.go).
type lastImport struct {
	// Head and Author identify the commit that would have saved the import.
	Head   chunk.Hash `json:"head"`
	Author string     `json:"author"`
	// Steps has one entry for each import of the file on top of Head, oldest first.
	Steps []step `json:"steps"`
}

// A step holds the rows that an import merged against, and the table's rows just before it.
type step struct {
	Base   chunk.Hash `json:"base"`
	Before chunk.Hash `json:"before"`
}

func newID() string { return strings.ToLower(rand.Text()[:10]) }

// fullPath returns the name by which a file is remembered.
func fullPath(name string) string {
	full, err := filepath.Abs(name)
	if name == "" || err != nil {
		return name
	}
	if dir, err := filepath.EvalSymlinks(filepath.Dir(full)); err == nil {
		return filepath.Join(dir, filepath.Base(full))
	}
	return full
}

// newRecord describes one table of data, which is a commit's or the working set on top of it.
func newRecord(ctx context.Context, w *repo.Work, c *history.Commit, data table.Snapshot, t table.Table) (*record, error) {
	id := newID()
	r := &record{ID: id, Export: id, Time: time.Now().Truncate(time.Second), Table: t.Name, Catalog: data.Catalog.Hash(),
		Rows: t.Rows.Root(), Commit: c.Hash, layout: t.Layout}
	committed, err := w.Repo.Graph.Snapshot(ctx, c)
	if err != nil {
		return nil, err
	}
	was, err := committed.Table(t.Name)
	r.Committed = err == nil && was.Rows.Root() == r.Rows && table.SameSchema(was.Layout, t.Layout)
	return r, nil
}

func (r *record) origin() grid.Origin {
	o := grid.Origin{Export: r.Export, Table: r.Table}
	if r.Committed {
		o.Commit = r.Commit.String()
	}
	return o
}

// name returns what --base calls the record.
func (r *record) name() string {
	if r.Time.IsZero() {
		return r.Commit.Short()
	}
	return recordPrefix + r.ID
}

func (r *record) String() string {
	what, when := "the export", r.Time.Local().Format("2006-01-02 15:04")
	switch {
	case r.Import != nil:
		what = "the last import"
	case r.Time.IsZero():
		return "revision " + r.Commit.Short()
	}
	if r.Path != "" {
		what += " of " + filepath.Base(r.Path)
	}
	return what + " on " + when
}

func recall(notes *repo.Notes) (m memory, err error) {
	if _, err = notes.Recall(memoryName, &m); err == nil && m.Format > memoryFormat {
		err = chunk.ErrNewerFormat
	}
	if err != nil {
		return m, fmt.Errorf("the database's list of exports: %w", err)
	}
	return m, nil
}

// remember adds the record, in place of what it makes needless: an earlier import of the same file.
func (r *record) remember(notes *repo.Notes) error {
	m, err := recall(notes)
	if err != nil {
		return err
	}
	m.Records = append(slices.DeleteFunc(m.Records, func(old *record) bool {
		return r.Import != nil && old.Import != nil && old.Path == r.Path && old.Export == r.Export
	}), r)
	return m.save(notes)
}

func (m memory) save(notes *repo.Notes) error {
	m.Format, m.Records = memoryFormat, m.Records[max(len(m.Records)-mostRecords, 0):]
	var keep []chunk.Hash
	for _, r := range m.Records {
		if keep = append(keep, r.Catalog, r.Commit); !r.Committed {
			keep = append(keep, r.Rows)
		}
		if r.Import != nil {
			keep = append(keep, r.Import.Head)
			for _, s := range r.Import.Steps {
				keep = append(keep, s.Base, s.Before)
			}
		}
	}
	return notes.Remember(memoryName, m, keep...)
}

// counterpart returns the table of an earlier catalog that has become now, or nil.
func counterpart(earlier *table.Catalog, w *repo.Work, now *table.Layout) *table.Layout {
	if i := table.MatchTables(earlier, w.Data.Catalog)[w.Data.Catalog.Position(now.Name)]; i >= 0 {
		return earlier.Tables[i]
	}
	return nil
}

// recordsOf returns the records of a table, oldest first. A table that was made again, and is still empty, has none.
func recordsOf(w *repo.Work, t table.Table) (records []*record, err error) {
	m, err := recall(w.Notes)
	if err != nil {
		return nil, err
	}
	for _, r := range m.Records {
		catalog, err := w.Repo.Env.LoadCatalog(r.Catalog)
		if err != nil {
			return nil, err
		}
		r.layout = counterpart(catalog, w, t.Layout)
		if r.layout != nil && r.layout.Name == r.Table && (r.layout.ID == t.ID || !t.Rows.Root().IsZero()) {
			records = append(records, r)
		}
	}
	return records, nil
}

// recordAt describes a table as it was at a commit. It returns nil if the table was not there.
func recordAt(ctx context.Context, w *repo.Work, c *history.Commit, now *table.Layout) (*record, error) {
	data, err := w.Repo.Graph.Snapshot(ctx, c)
	if err != nil {
		return nil, err
	}
	was := counterpart(data.Catalog, w, now)
	if was == nil {
		return nil, nil
	}
	r, err := newRecord(ctx, w, c, data, data.At(data.Catalog.Position(was.Name)))
	if err == nil {
		r.Export, r.Time = c.Hash.String(), time.Time{}
	}
	return r, err
}

// snapshot returns the commit's tables.
func (r *record) snapshot(ctx context.Context, w *repo.Work) (table.Snapshot, error) {
	c, err := w.Repo.Graph.Load(r.Commit)
	if err != nil {
		return table.Snapshot{}, err
	}
	return w.Repo.Graph.Snapshot(ctx, c)
}

// carryStep returns one of the record's steps in the layout that the table has now.
func (r *record) carryStep(ctx context.Context, w *repo.Work, s step, now *table.Layout) (base, before tree.Tree, err error) {
	if base, err = r.carry(ctx, w, s.Base, now); err == nil {
		before, err = r.carry(ctx, w, s.Before, now)
	}
	return base, before, err
}

// carry returns one of the record's trees in the layout that the table has now.
func (r *record) carry(ctx context.Context, w *repo.Work, root chunk.Hash, now *table.Layout) (tree.Tree, error) {
	env := w.Repo.Env
	if r.Committed && !root.IsZero() && !env.Trees.Chunks().Has(root) {
		if _, err := r.snapshot(ctx, w); err != nil { // which builds the rows again
			return tree.Tree{}, err
		}
	}
	rows, err := env.Carry(ctx, table.Table{Layout: r.layout, Rows: env.Trees.Open(root)}, now)
	if err != nil {
		return rows, fmt.Errorf("the file can't be merged against %s, so export it again, or overwrite with --base now: %w", r, err)
	}
	return rows, nil
}
