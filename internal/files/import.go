package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"tabletrail/internal/chunk"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/spelling"
	"tabletrail/internal/repo"
	"tabletrail/internal/table"
)

// A Mode says what becomes of the rows that a table already has.
type Mode uint8

// The modes.
const (
	Insert  Mode = iota // they stay, and a key that is among them is an error
	Update              // the file's columns overwrite the cells of rows with the same key
	Replace             // the table becomes the file
)

// ImportOptions say how to import a file. The zero value adds its rows, and works out the rest or refuses to guess.
type ImportOptions struct {
	Mode Mode
	// Key names the key's columns, and Types maps headings to SQL types, for a table that has yet to be made.
	Key   []string
	Types map[string]string
	// Base is the revision that the file began as, for Update and Replace. If it is empty, the database's own exports
	// are recognised.
	Base string
	// DryRun does everything but save.
	DryRun bool
	// Preview, if it is set, sees the working set before and after the import.
	Preview func(before, after table.Snapshot) error

	// Name is what the file is called. ImportFile sets it.
	Name   string
	Format Format
	// Null lists texts that mean no value, such as NA.
	Null []string
	// Ignore lists the file's columns that are to be left out, by heading or by number from 1.
	Ignore []string
	// Decimal is "point" or "comma", and Dates is "dmy", "mdy" or "ymd".
	Decimal, Dates string
	grid.Hints
}

// Check refuses options that make no sense, whatever the file.
func (o *ImportOptions) Check() error {
	switch {
	case o.Decimal != "" && o.mark() == 0:
		return fmt.Errorf("--decimal is point or comma, not %q", o.Decimal)
	case !slices.Contains([]spelling.Order{"", spelling.DayFirst, spelling.MonthFirst, spelling.YearFirst}, spelling.Order(o.Dates)):
		return fmt.Errorf("--dates is dmy, mdy or ymd, not %q", o.Dates)
	case o.Mode == Insert && o.Base != "":
		return errors.New("--base needs --update or --replace")
	case o.HeaderLine < 0:
		return errors.New("--header-line counts from 1")
	}
	_, err := formatToWrite(o.Format, "")
	return err
}

func (o *ImportOptions) mark() spelling.Mark {
	return map[string]spelling.Mark{"point": spelling.Point, ".": spelling.Point, "comma": spelling.Comma, ",": spelling.Comma}[o.Decimal]
}

// Imported is what an import did, or would do.
type Imported struct {
	Table string `json:"table"`
	Counts
	// Columns are those of a table that the import made, as CREATE TABLE lists them.
	Columns []string `json:"created_columns,omitempty"`
	// Base describes what the file was merged against, if it was.
	Base string `json:"base,omitempty"`
	// Conflicts is the number of conflict rows that the merge left. They are saved, in an open merge.
	Conflicts int64 `json:"conflicts"`
	DryRun    bool  `json:"dry_run"`
	// Notes tell of all that was worked out or passed over.
	Notes []string `json:"notes,omitempty"`
}

// ImportFile is Import from a file.
func ImportFile(ctx context.Context, r *repo.Repo, name, path string, o ImportOptions) (*Imported, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	o.Name = path
	return Import(ctx, r, name, file, o)
}

// Import loads a file into the working set, all or nothing, and makes the table if there is none.
func Import(ctx context.Context, r *repo.Repo, name string, from io.Reader, o ImportOptions) (*Imported, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	data, done, err := seekable(r, from)
	if err != nil {
		return nil, err
	}
	defer done()
	w, release, err := r.Lock(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	if !w.Merge.IsZero() {
		return nil, w.RequireClean()
	}
	before := w.Data
	job := &importer{ImportOptions: o, work: w, result: Imported{Table: name, DryRun: o.DryRun}}
	if err := job.run(ctx, data); err != nil {
		if o.Name != "" {
			err = fmt.Errorf("%s: %w", o.Name, err)
		}
		return nil, err
	}
	if o.Preview != nil {
		err = o.Preview(before, w.Data)
	}
	if err == nil && !o.DryRun {
		if err = r.Env.Indexes.Refresh(ctx, w.Data); err == nil {
			err = w.Save(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	return &job.result, nil
}

// seekable returns what is left of a reader, in a form that can be read again.
func seekable(r *repo.Repo, from io.Reader) (data *io.SectionReader, done func(), err error) {
	if file, ok := from.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			if at, err := file.Seek(0, io.SeekCurrent); err == nil {
				return io.NewSectionReader(file, at, info.Size()-at), func() {}, nil
			}
		}
	}
	return grid.Spool(r.Env.TempDir(), from)
}

// An importer is one import. It changes its Work, and saves nothing.
type importer struct {
	ImportOptions
	work   *repo.Work
	sheet  *sheet
	table  table.Table // as it was before
	result Imported
}

func (im *importer) run(ctx context.Context, data *io.SectionReader) (err error) {
	s := &sheet{conventions: conventions{nulls: im.Null, mark: im.mark(), order: spelling.Order(im.Dates), shortYears: im.Dates != ""}}
	format, err := formatToRead(im.Format, im.Name, data)
	if err != nil {
		return err
	}
	var names dictionary
	if im.table, err = im.work.Data.Table(im.result.Table); err == nil {
		im.result.Table, names = im.table.Name, newDictionary(im.table.Layout, []*table.Layout{im.table.Layout})
	}
	s.fresh = errors.Is(err, table.ErrNoTable)
	in := grid.Input{Data: data, TempDir: im.work.Repo.Env.TempDir(), Table: im.result.Table, Hints: im.Hints,
		Known: func(heading string) bool { return names.find(heading) >= 0 }}
	file, done, err := format.open(in)
	if err != nil {
		return err
	}
	defer done()
	s.File, im.sheet = file, s
	if s.places, err = wanted(s.Names, im.Ignore); err != nil {
		return err
	}
	if s.fresh {
		err = im.create(ctx)
	} else {
		err = im.fit(names)
	}
	if err == nil {
		err = im.overwrite(ctx)
	}
	im.result.Notes = s.Notes
	return err
}

// create makes an empty table for the file.
func (im *importer) create(ctx context.Context) (err error) {
	if im.Base != "" {
		return fmt.Errorf("--base: %w: %s", table.ErrNoTable, im.result.Table)
	}
	s := im.sheet
	if s.layout, err = s.design(ctx, im.result.Table, &im.ImportOptions); err != nil {
		return err
	}
	for _, c := range s.layout.Columns {
		im.result.Columns = append(im.result.Columns, c.Name+" "+c.Type.String())
	}
	im.table, im.Mode = table.Table{Layout: s.layout, Rows: im.work.Repo.Env.Trees.Open(chunk.Hash{})}, Insert
	return nil
}

// fit pairs the file's columns with the table's, and refuses options that can't apply.
func (im *importer) fit(names dictionary) error {
	s, l := im.sheet, im.table.Layout
	s.layout = l
	if err := names.place(s.places, s.Names, l); err != nil {
		return err
	}
	var key []int
	for _, heading := range im.Key {
		key = append(key, names.find(heading))
	}
	for heading, declared := range im.Types {
		if i := names.find(heading); i < 0 || !sameType(declared, l.Columns[i].Type) {
			return fmt.Errorf("--type %s=%s: table %s is there already, and ALTER TABLE changes its columns", heading, declared, l.Name)
		}
	}
	switch {
	case len(key) > 0 && l.Keyless():
		return fmt.Errorf("--key: table %s is there already, without a key", l.Name)
	case len(key) > 0 && !slices.Equal(slices.Sorted(slices.Values(key)), slices.Sorted(slices.Values(l.KeyColumns))):
		return fmt.Errorf("--key: table %s is there already, and its key is %s", l.Name, strings.Join(l.Key, ","))
	case im.Mode == Update && l.Keyless():
		return fmt.Errorf("table %s has no key by which --update could find its rows: use --replace", l.Name)
	case len(s.Names) > 0 && len(s.given()) == 0:
		return fmt.Errorf("the file has none of the columns of %s", l.Name)
	}
	for _, i := range l.KeyColumns {
		if c := l.Columns[i]; len(s.Names) > 0 && !slices.Contains(s.places, i) && (im.Mode == Update || c.Default == "" && i != l.MadeUpKey()) {
			return fmt.Errorf("the file has no column %s, which is part of the key of %s", c.Name, l.Name)
		}
	}
	return nil
}

// overwrite lays the file over the table as it is now.
func (im *importer) overwrite(ctx context.Context) error {
	s, old := im.sheet, im.table
	b, err := s.load(ctx, im.work.Repo.Env, im.Mode == Replace)
	if err != nil {
		return err
	}
	defer b.close()
	if err := b.match(ctx, old.Rows); err != nil {
		return err
	}
	rows, n, err := b.apply(ctx, old.Rows, im.Mode, im.Mode == Update)
	if err != nil {
		return err
	}
	if im.work.Data, err = im.work.Data.With(table.Table{Layout: old.Layout, Rows: rows}); err != nil {
		return err
	}
	im.result.Counts = n
	b.remark(n, im.Mode == Replace && n.Changed > 0)
	return b.locate(im.work.Data.Audit(ctx, old.Name, old.Rows, n.edits()))
}
