package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"tabletrail/internal/files/grid"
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
	// Passing says that the output won't come back as a file, so the export need not be remembered.
	Passing bool
}

// Exported is what an export did.
type Exported struct {
	Table  string   `json:"table"`
	Rows   int64    `json:"rows"`
	Format Format   `json:"format"`
	Notes  []string `json:"notes,omitempty"`
}

// Export writes a table to w in key order, and remembers that it did, so that Import can later tell what was edited.
func Export(ctx context.Context, r *repo.Repo, name string, w io.Writer, o ExportOptions) (*Exported, error) {
	return export(ctx, r, name, o, func(f Format, t grid.Table) ([]string, error) { return f.write(w, t, o.Verbatim, r.Env.TempDir) })
}

func export(ctx context.Context, r *repo.Repo, name string, o ExportOptions, write func(Format, grid.Table) ([]string, error)) (*Exported, error) {
	format, err := formatToWrite(o.Format, o.Name)
	if err != nil {
		return nil, err
	}
	w, err := r.View()
	if err != nil {
		return nil, err
	}
	commit, err := w.Resolve(cmp.Or(o.At, "HEAD"))
	if err != nil {
		return nil, err
	}
	data, err := w.DataAt(ctx, o.At)
	if err != nil {
		return nil, err
	}
	t, err := data.Table(name)
	if err != nil {
		return nil, err
	}
	record, err := newRecord(ctx, w, commit, data, t)
	if err != nil {
		return nil, err
	}
	rows, end, err := gridOf(ctx, t)
	if err != nil {
		return nil, err
	}
	defer end()
	rows.Origin, record.Path = record.origin(), fullPath(o.Name)
	done := &Exported{Table: t.Name, Rows: rows.Count, Format: format}
	if done.Notes, err = write(format, rows); err != nil {
		return nil, err
	}
	if o.Passing {
		return done, nil
	}
	record.Stamp = stampOf(record.Path)
	if err := r.Note(record.remember); err != nil { // as in a database on a locked stick
		done.Notes = append(done.Notes, fmt.Sprintf("the export could not be remembered (%v), so import it with --base %s", err, commit.Hash.Short()))
	}
	return done, nil
}

// ExportFile is Export to a file. If it fails, a file that was there stays as it was. An SQLite file that is there
// keeps its other tables.
func ExportFile(ctx context.Context, r *repo.Repo, name, path string, o ExportOptions) (*Exported, error) {
	old, err := os.Stat(path)
	there := err == nil
	// A pipe or a device is written in place. So is /dev/stdout, even if it leads to a file.
	special := there && (!old.Mode().IsRegular() || slices.Contains([]string{"/dev", "/dev/fd", "/proc/self/fd"}, filepath.Dir(path)))
	o.Name, o.Passing = path, o.Passing || special
	return export(ctx, r, name, o, func(f Format, t grid.Table) (notes []string, err error) {
		if f == SQLite && there && !special {
			return nil, sqlitefile.Write(path, t)
		}
		write := func(w io.Writer) (err error) {
			notes, err = f.write(w, t, o.Verbatim, r.Env.TempDir)
			return err
		}
		switch {
		case special:
			err = writeTo(path, os.O_APPEND, 0, write)
		case there:
			err = replaceFile(path, old.Mode().Perm(), func(w io.Writer) error {
				if err := write(w); err != nil {
					return err
				}
				aside, err := setAside(r, path)
				if aside != "" {
					notes = append(notes, fmt.Sprintf("%s had changes that were never imported, so it is now %s", path, aside))
				}
				return err
			})
		default:
			err = replaceFile(path, 0o666, write)
		}
		return notes, err
	})
}

func writeTo(path string, flags int, mode os.FileMode, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, mode)
	if err != nil {
		return fmt.Errorf("can't write the file in %s: %w", filepath.Dir(path), errors.Unwrap(err))
	}
	return errors.Join(write(file), file.Close())
}

// replaceFile writes a file under another name, and then gives it its own.
func replaceFile(path string, mode os.FileMode, write func(io.Writer) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	draft := filepath.Join(filepath.Dir(path), ".tabletrail-"+newID()+".tmp")
	defer os.Remove(draft)
	if err := writeTo(draft, os.O_CREATE|os.O_EXCL, mode, write); err != nil {
		return err
	}
	if err := os.Rename(draft, path); err != nil {
		return fmt.Errorf("can't replace %s (is it open in another program?): %w", path, errors.Unwrap(err))
	}
	return nil
}
