package files

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
)

// A FileOpener opens the bytes of a FILE cell, which it may have to fetch. It is safe for concurrent use.
type FileOpener func(context.Context, value.File) (*filestore.Reader, error)

// folderSuffix ends the name of the folder beside an export.
const folderSuffix = "_files"

// placeBytes is how much of a file's hash names its folder.
const placeBytes = 6

// placeInFolder returns where an export puts a file. No two cells have one place, so an import can tell which it was.
func placeInFolder(f value.File) string {
	name, sum := f.SafeName(), f.Sum
	if name != f.Name { // another name may become the same
		sum = sha256.Sum256(f.Value().Bytes())
	}
	return fmt.Sprintf("%x/%s", sum[:placeBytes], name)
}

// A fileFolder is the folder beside an export, which has the bytes of its FILE cells.
type fileFolder struct {
	name string
	root *os.Root
	open FileOpener

	mu sync.Mutex
	// written has the place of each file that has been met, and is true once that is there.
	written map[string]bool
	// missing counts the files that could not be had, and why is the first one's reason.
	missing int
	why     error
	aside   []string
}

// attachFiles writes the tables' files, and makes their cells paths. A file that can't be had keeps its cell.
func (e *exporter) attachFiles(ctx context.Context) error {
	hasFiles := func(t grid.Table) bool { return len(fileColumns(t)) > 0 }
	switch {
	case e.Files && !e.isFile:
		return setting.Errorf("%v needs the name of a file, beside which to put the folder", setting.Files)
	case !slices.ContainsFunc(e.tables, hasFiles):
		return nil
	case !e.Files:
		e.note("FILE cells have only each file's name, size and hash; %v writes the files too", setting.Files)
		return nil
	}
	stem := strings.TrimSuffix(filepath.Base(e.Name), filepath.Ext(e.Name))
	folder := &fileFolder{name: value.File{Name: stem + folderSuffix}.SafeName(), open: e.Open, written: map[string]bool{}}
	dir := filepath.Join(filepath.Dir(e.Name), folder.name)
	err := os.Mkdir(dir, 0o777)
	if err == nil || errors.Is(err, fs.ErrExist) {
		folder.root, err = os.OpenRoot(dir)
	}
	if err != nil {
		return err
	}
	defer folder.root.Close()
	for i, t := range e.tables {
		if !hasFiles(t) {
			continue
		}
		if err := folder.fill(ctx, t); err != nil {
			return err
		}
		e.tables[i] = folder.withPaths(t)
	}
	e.folder = folder
	if folder.missing > 0 {
		e.note("%s lacks some files (%d), whose cells have no path: %v", folder.name, folder.missing, folder.why)
	}
	if len(folder.aside) > 0 {
		e.note("files in %s had been edited, and are kept as %s", folder.name, some(folder.aside))
	}
	return nil
}

func fileColumns(t grid.Table) (columns []int) {
	for i, columnType := range t.Types {
		if columnType.Kind == value.KindFile {
			columns = append(columns, i)
		}
	}
	return columns
}

func (d *fileFolder) fill(ctx context.Context, t grid.Table) error {
	const atOnce = 4
	task := progress.Start(ctx, "writing the files of "+t.Name, progress.Bytes, 0)
	defer task.End()
	columns := fileColumns(t)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	err := t.Rows(func(row []value.Value) error {
		for _, i := range columns {
			if f, ok := value.FileOf(row[i]); ok && d.meet(f) {
				group.Go(func() error {
					defer task.Add(f.Size)
					return d.write(ctx, f)
				})
			}
		}
		return context.Cause(ctx)
	})
	return cmp.Or(group.Wait(), err)
}

// meet reports whether a file is met for the first time.
func (d *fileFolder) meet(f value.File) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, met := d.written[placeInFolder(f)]
	if !met {
		d.written[placeInFolder(f)] = false
	}
	return !met
}

func (d *fileFolder) write(ctx context.Context, f value.File) error {
	place := placeInFolder(f)
	state := d.check(place, f)
	if state != nil {
		r, err := d.open(ctx, f)
		if err != nil {
			d.note(func() {
				d.missing++
				d.why = cmp.Or(d.why, err)
			})
			return context.Cause(ctx)
		}
		defer r.Close()
		if err := d.put(place, r, errors.Is(state, filestore.ErrDamaged)); err != nil {
			return err
		}
	}
	d.note(func() { d.written[place] = true })
	return nil
}

func (d *fileFolder) note(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

// check returns nil if an earlier export has left the file in its place.
func (d *fileFolder) check(place string, f value.File) error {
	file, err := d.root.Open(place)
	if err != nil {
		return err
	}
	defer file.Close()
	return filestore.Match(f, file)
}

// put writes a file whole or not at all. One that was edited in its place is kept under another name.
func (d *fileFolder) put(place string, r io.Reader, edited bool) error {
	if err := d.root.MkdirAll(path.Dir(place), 0o777); err != nil {
		return err
	}
	draft := ".tabletrail-" + origin.NewID() + ".tmp"
	file, err := d.root.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	defer func() { _ = d.root.Remove(draft) }()
	_, err = io.Copy(file, r)
	if err = errors.Join(err, file.Close()); err == nil && edited {
		aside := asideName(place)
		d.note(func() { d.aside = append(d.aside, aside) })
		err = d.root.Rename(place, aside)
	}
	if err != nil {
		return err
	}
	return d.root.Rename(draft, place)
}

func (d *fileFolder) count() (files int) {
	if d == nil {
		return 0
	}
	return len(d.written) - d.missing
}

// withPaths returns a table in which each file that has been written has its path for its cell.
func (d *fileFolder) withPaths(t grid.Table) grid.Table {
	columns := fileColumns(t)
	replace := func(row []value.Value) []value.Value {
		row = slices.Clone(row)
		for _, i := range columns {
			if f, ok := value.FileOf(row[i]); ok && d.written[placeInFolder(f)] {
				row[i] = value.Text(d.name + "/" + placeInFolder(f))
			}
		}
		return row
	}
	placed := t
	placed.Rows = func(visit func([]value.Value) error) error {
		return t.Rows(func(row []value.Value) error { return visit(replace(row)) })
	}
	placed.Print = func(w io.Writer, appendRow func([]byte, []value.Value) []byte) error {
		return t.Print(w, func(dst []byte, row []value.Value) []byte { return appendRow(dst, replace(row)) })
	}
	return placed
}
