package files

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/linked"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/repo"
)

// ExportOptions say what to export, and how. The zero value writes the working set, in the format of the file's name.
type ExportOptions struct {
	// At is a revision.
	At     string
	Format Format
	// Name is what the file will be called. ExportFile sets it.
	Name string
	// Verbatim writes text to CSV and TSV as it is, even if a spreadsheet would run it as a formula.
	Verbatim bool
	// Plain leaves out the column trail_row, and whatever else says where one table's rows came from.
	Plain bool
	// Reveal writes the values of private columns, and not their sealed cells.
	Reveal bool
	// Passing says that the output won't come back as a file, so the export need not be remembered.
	Passing bool
	// Points name the columns of which a GeoPackage's points are made. Without any, the usual names are looked for.
	Points []Point
	// All exports every table and view, and Query the rows of one statement. Either takes the place of a table's name.
	All   bool
	Query string
	// Files writes the bytes of FILE cells in a folder beside the file, which then has their paths. It needs Open.
	Files bool
	Open  FileOpener
	// Run is needed for a view or a query.
	Run Runner
	// Spell words the settings that errors and notes name.
	Spell setting.Speller

	isFile bool
}

// Exported is what an export did.
type Exported struct {
	Table string `json:"table"`
	Rows  int64  `json:"rows"`
	// Tables and Views count those of an export of all.
	Tables int `json:"tables,omitempty"`
	Views  int `json:"views,omitempty"`
	// Files counts those in the folder beside it.
	Files  int      `json:"files,omitempty"`
	Format Format   `json:"format"`
	Notes  []string `json:"notes,omitempty"`
}

// Export writes a table, in key order, or a view to w. Unless the options give it a name, it is plain.
func Export(ctx context.Context, r *repo.Repo, name string, w io.Writer, o ExportOptions) (*Exported, error) {
	o.Passing = o.Passing || o.Name == "" && !o.All
	return export(ctx, r, name, o, func(e *exporter) error { return e.toStream(ctx, w) })
}

// ExportFile is Export to a file. If it fails, a file that was there stays as it was. One that holds anything which the
// database lacks is kept under another name. An SQLite file that takes one table keeps its others.
func ExportFile(ctx context.Context, r *repo.Repo, name, path string, o ExportOptions) (*Exported, error) {
	o.Name = path
	o.isFile = true
	o.Passing = o.Passing || isDevice(path) && !o.All
	return export(ctx, r, name, o, func(e *exporter) error { return e.toFile(ctx, path) })
}

// aQuery is what the record of a query's export says that it holds.
const aQuery = "a query"

// An exporter is one export.
type exporter struct {
	ExportOptions
	repo   *repo.Repo
	format Format
	branch string
	commit *history.Commit
	// version is what is exported. data has all its tables, if build finds that they are needed.
	version *history.Version
	data    table.Snapshot
	// isCommitted says that all of data is.
	isCommitted bool
	record      *origin.Record
	// members are those of a table's rows that a query's result has.
	members ranks
	tables  []grid.Table
	// whole is set if the tables go into a new SQLite file with labels.
	whole *sqlitefile.Whole
	// folder is set once the files of FILE cells have been written.
	folder *fileFolder
	notes  []setting.Message
	// queryReveals says that the query calls reveal.
	queryReveals bool
	// damaged has, as its keys, the private columns with a cell that nobody can read.
	damaged sync.Map
}

func (e *exporter) note(format string, args ...any) {
	e.notes = append(e.notes, setting.Messagef(format, args...))
}

func export(ctx context.Context, r *repo.Repo, name string, o ExportOptions, write func(*exporter) error) (*Exported, error) {
	o.Plain = o.Plain || o.Passing
	e := &exporter{ExportOptions: o, repo: r}
	err := e.chooseFormat()
	if err == nil {
		err = e.begin(ctx, name)
	}
	if err == nil {
		err = e.withTables(ctx, name, func() error { return e.write(ctx, write) })
	}
	if err != nil {
		return nil, o.Spell.Reword(err)
	}
	switch {
	case e.Passing:
	case !e.record.Committed || !r.IsEarlierFormat():
		err = r.ChangeMetadata(func(n *repo.Metadata) error { return cmp.Or(e.keepParts(), e.record.Remember(n)) })
	case e.record.Result != "": // any other file names its base, as it does to other laptops
		err = r.RecordUnconverted(origin.EarlyNoteName, func(n *repo.Metadata) error { return cmp.Or(e.keepParts(), e.record.RememberEarly(n)) })
	}
	if err != nil && !e.record.Committed { // as in a database on a locked stick
		e.note("the export could not be remembered (%v), so commit its rows before you import it", err)
	}
	return e.result(), nil
}

// keepParts stores the chunks that the record names.
func (e *exporter) keepParts() (err error) {
	if e.All && !e.isCommitted {
		if e.record.Data, err = e.data.Save(); err != nil {
			return err
		}
	}
	if e.members != nil {
		return e.record.KeepMembers(e.repo.Store, e.members.encode())
	}
	return nil
}

func (e *exporter) chooseFormat() (err error) {
	if e.All && e.Format == "" && e.Name == "" {
		e.Format = SQLite
	}
	switch e.format, err = formatToWrite(e.Format, e.Name); {
	case e.All && e.format != SQLite && e.format != GeoPackage:
		return setting.Errorf("only a .sqlite or a .gpkg file holds all the tables: end the name with one of those, or give %v", setting.Format)
	case err == nil && len(e.Points) > 0 && e.format != GeoPackage:
		return setting.Errorf("%v needs a .gpkg file", setting.Point)
	}
	return err
}

// begin finds the version to export.
func (e *exporter) begin(ctx context.Context, name string) error {
	w, err := e.repo.View()
	if err != nil {
		return err
	}
	commit, err := w.Resolve(cmp.Or(e.At, "HEAD"))
	if err != nil {
		return err
	}
	if e.version, err = w.VersionAt(e.At); err != nil {
		return err
	}
	if e.record, err = e.build(ctx, w, commit, name); err != nil {
		return err
	}
	if who, err := repo.Sign(w.Metadata.Config); err == nil {
		e.record.Author = who.Author
	}
	e.branch = w.Branch
	e.commit = commit
	e.record.Path = origin.FullPath(e.Name)
	e.record.Guarded = !e.Verbatim
	return nil
}

// build builds the tables that the export may draw on, and returns their record.
func (e *exporter) build(ctx context.Context, w *repo.Work, commit *history.Commit, name string) (_ *origin.Record, err error) {
	switch {
	case e.At == "" || e.All:
	case e.Query == "" && e.viewNamed(name) < 0:
		t, err := e.version.Named(ctx, name)
		if err != nil {
			return nil, err
		}
		return origin.NewPartialExport(commit, t), nil
	case e.Passing: // the query builds what it reads, and its result never comes back
		return origin.NewPartialExport(commit), nil
	}
	if e.data, err = w.DataAt(ctx, e.At); err != nil {
		return nil, err
	}
	e.isCommitted = e.data.Hash() == commit.Snapshot
	return origin.NewExport(ctx, w, commit, e.data)
}

// viewNamed returns a view's position, or -1.
func (e *exporter) viewNamed(name string) int {
	return slices.IndexFunc(e.version.Catalog.Views, func(v table.View) bool { return table.Fold(v.Name) == table.Fold(name) })
}

// withTables fills in the tables, which can be read while then runs.
func (e *exporter) withTables(ctx context.Context, name string, then func() error) error {
	use := func(t grid.Table) error {
		e.record.Result = "the view " + t.Name
		if e.Query != "" {
			e.record.Result = aQuery
		}
		if !e.Plain {
			t.Origin.Result = e.record.Result
		}
		e.tables = []grid.Table{t}
		return then()
	}
	view := e.viewNamed(name)
	switch {
	case e.All:
		return e.withAllTables(ctx, then)
	case e.Query != "":
		return e.withResult(ctx, cmp.Or(name, "query"), e.Query, use)
	case view >= 0:
		return e.withView(ctx, e.version.Catalog.Views[view].Name, use)
	}
	t, err := e.version.Named(ctx, name)
	if err != nil {
		return err
	}
	e.record = e.record.Only(t.Layout)
	if err := e.addTable(ctx, t); err != nil {
		return err
	}
	return then()
}

func (e *exporter) withAllTables(ctx context.Context, then func() error) error {
	var uncommitted []string
	for _, t := range linked.Tables(e.data) {
		if !e.record.Only(t.Layout).Committed {
			uncommitted = append(uncommitted, t.Name)
		}
	}
	if err := e.addAllTables(ctx); err != nil {
		return err
	}
	if len(e.tables) == 0 {
		return errors.New("the database has no tables to export")
	}
	if len(uncommitted) > 0 {
		e.note("the file has changes to %s that are not committed, so only this copy can merge its edits", some(uncommitted))
	}
	return then()
}

// isLogged reports whether the file is laid out as a linked one. That holds cells as they are stored, so revealed ones get labels instead.
func (e *exporter) isLogged() bool { return e.All && !e.Reveal && linked.Fits(e.data) == nil }

func (e *exporter) addAllTables(ctx context.Context) (err error) {
	if e.isLogged() {
		e.tables, err = linked.Grids(ctx, e.data)
		return cmp.Or(err, e.describe(ctx, e.tables))
	}
	for _, t := range linked.Tables(e.data) {
		err = cmp.Or(err, e.addTable(ctx, t))
	}
	return err
}

func (e *exporter) addTable(ctx context.Context, t table.Table) error {
	record := e.record.Only(t.Layout)
	var labels *origin.Labeller
	if e.takesLabels(t.Name, t.Position(grid.LabelColumn) >= 0) {
		labels = origin.NewLabeller(record.Version(t.Layout))
	}
	rows, err := gridOf(ctx, t, labels)
	if e.All || !e.Plain {
		rows.Origin = record.Label()
	}
	e.tables = append(e.tables, rows)
	added := e.tables[len(e.tables)-1:]
	if err := cmp.Or(err, e.describe(ctx, added)); err != nil || e.format != XLSX || e.Plain || e.data.Catalog == nil {
		return err
	}
	return offerChoices(e.data, t.Layout, added[0].Guides)
}

// takesLabels reports whether some rows get the column of labels. isTaken says that one of their own has its name.
func (e *exporter) takesLabels(name string, isTaken bool) bool {
	if isTaken && !e.Plain {
		e.note("%s has a column called %s, so the file can't say which row is which: rename that column", name, grid.LabelColumn)
	}
	return !e.Plain && !isTaken
}

func (e *exporter) withView(ctx context.Context, name string, use func(grid.Table) error) error {
	return e.withResult(ctx, name, "SELECT * FROM "+sqltext.Quote(name), use)
}

func (e *exporter) write(ctx context.Context, write func(*exporter) error) error {
	e.revealTables()
	if err := e.attachFiles(ctx); err != nil {
		return err
	}
	if e.All || e.format == GeoPackage {
		e.whole = &sqlitefile.Whole{IsGeo: e.format == GeoPackage, Tables: e.tables, Note: func(m setting.Message) { e.notes = append(e.notes, m) }}
	}
	if e.All {
		e.whole.Views = e.data.Catalog.Views
		e.whole.RowsOf = func(view string, use func(grid.Table) error) error {
			return e.withView(ctx, view, func(t grid.Table) error { return use(e.revealed(t)) })
		}
	}
	if e.format == GeoPackage {
		if err := e.placePoints(); err != nil {
			return err
		}
	}
	return write(e)
}

func (e *exporter) result() *Exported {
	e.noteDamaged()
	done := &Exported{Format: e.format, Files: e.folder.count(), Notes: e.Spell.Texts(e.notes)}
	for _, t := range e.tables {
		done.Rows += t.Count
	}
	if e.All {
		done.Tables = len(e.tables)
		done.Views = len(e.whole.Views)
	} else {
		done.Table = e.tables[0].Name
	}
	return done
}
