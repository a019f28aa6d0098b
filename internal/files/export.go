package files

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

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
	format, err := formatToWrite(o.Format, o.Name)
	if err != nil {
		return nil, err
	}
	work, err := r.View()
	if err != nil {
		return nil, err
	}
	data, err := work.DataAt(ctx, o.At)
	if err != nil {
		return nil, err
	}
	t, err := data.Table(name)
	if err != nil {
		return nil, err
	}
	rows, end, err := gridOf(ctx, t)
	if err != nil {
		return nil, err
	}
	defer end()
	done := &Exported{Table: t.Name, Rows: rows.Count, Format: format}
	if done.Notes, err = format.write(w, rows, o.Verbatim); err != nil {
		return nil, err
	}
	return done, nil
}

// ExportFile is Export to a file. If it fails, a file that was there stays as it was.
func ExportFile(ctx context.Context, r *repo.Repo, name, path string, o ExportOptions) (done *Exported, err error) {
	o.Name = path
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	draft, flags, mode := filepath.Join(filepath.Dir(path), ".tabletrail-"+rand.Text()[:10]+".tmp"), os.O_CREATE|os.O_EXCL, os.FileMode(0o666)
	if old, err := os.Stat(o.Name); err == nil && old.Mode().IsRegular() {
		mode = old.Mode().Perm()
	} else if err == nil { // a pipe or a device
		draft, flags, o.Passing = o.Name, 0, true
	}
	file, err := os.OpenFile(draft, os.O_WRONLY|flags, mode)
	if err != nil {
		return nil, fmt.Errorf("can't write %s: %w", o.Name, errors.Unwrap(err))
	}
	done, err = Export(ctx, r, name, file, o)
	if err = errors.Join(err, file.Close()); flags == 0 {
		return done, err
	}
	if err == nil {
		if err = os.Rename(draft, path); err == nil {
			return done, nil
		}
		err = fmt.Errorf("can't replace %s (is it open in another program?): %w", o.Name, errors.Unwrap(err))
	}
	return nil, errors.Join(err, os.Remove(draft))
}
