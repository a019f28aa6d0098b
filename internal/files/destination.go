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

	"tabletrail/internal/base/disk"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/linked"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/repo"
)

// isDevice reports whether a path is to be written in place, as a pipe is. So is /dev/stdout, even if it leads to a file.
func isDevice(path string) bool {
	info, err := os.Stat(path)
	return err == nil && (!info.Mode().IsRegular() || slices.Contains([]string{"/dev", "/dev/fd", "/proc/self/fd"}, filepath.Dir(path)))
}

// toFile writes the export at a path. If it fails, a file that was there stays as it was.
func (e *exporter) toFile(ctx context.Context, path string) error {
	old, err := os.Stat(path)
	there := err == nil
	mode := os.FileMode(0o666)
	if there {
		mode = old.Mode().Perm()
	}
	var aside string
	switch {
	case isDevice(path):
		e.Passing = true
		err = writeTo(path, os.O_APPEND, 0, func(w io.Writer) error { return e.toStream(ctx, w) })
	case e.whole != nil:
		aside, err = replaceFile(ctx, e.repo, e.record, mode, func(draft string) error { return e.writeWhole(ctx, draft) })
	case e.format == SQLite && there:
		aside, err = replaceSQLiteTable(ctx, e.repo, e.record, e.tables[0])
	case e.format == SQLite:
		aside, err = replaceFile(ctx, e.repo, e.record, mode, func(draft string) error { return sqlitefile.Write(draft, e.tables[0]) })
	default:
		aside, err = replaceFile(ctx, e.repo, e.record, mode, func(draft string) error {
			return writeTo(draft, 0, 0, func(w io.Writer) error { return e.toStream(ctx, w) })
		})
	}
	if aside != "" {
		e.note("%s may hold work that is not in the database, so it is kept as %s", path, filepath.Base(aside))
	}
	return err
}

// writeWhole asks twice whether the file that it will replace is in use, since it may take a minute.
func (e *exporter) writeWhole(ctx context.Context, draft string) error {
	if err := sqlitefile.RefuseInUse(e.record.Path); err != nil {
		return err
	}
	e.whole.Replaces = e.record.Path
	return cmp.Or(e.fillWhole(ctx, draft), sqlitefile.RefuseInUse(e.record.Path))
}

// fillWhole makes an export of all the same kind of file as a linked one.
func (e *exporter) fillWhole(ctx context.Context, path string) (err error) {
	if !e.isLogged() {
		return e.whole.Write(ctx, path)
	}
	header := linked.Header{Branch: e.branch}
	if header.Options, err = (LinkLayout{Format: e.format, Points: e.Points, IsExport: true}).For(""); err != nil {
		return err
	}
	describe := func(context.Context, linked.Header, table.Snapshot) (sqlitefile.Whole, error) { return *e.whole, nil }
	if err := linked.Create(ctx, path, &header, e.commit, e.data, describe); err != nil {
		return err
	}
	return linked.SumPages(ctx, path, e.data)
}

func (e *exporter) toStream(ctx context.Context, w io.Writer) error {
	if e.whole != nil {
		return sqlitefile.Stream(w, e.repo.Env.TempDir(), func(path string) error { return e.fillWhole(ctx, path) })
	}
	notes, err := e.format.write(w, e.tables[0], e.Verbatim, e.repo.Env.TempDir)
	e.notes = append(e.notes, notes...)
	return err
}

func writeTo(path string, flags int, mode os.FileMode, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, mode)
	if err != nil {
		return fmt.Errorf("can't write the file in %s: %w", filepath.Dir(path), errors.Unwrap(err))
	}
	return errors.Join(write(file), file.Close())
}

// replaceFile writes an export under another name, and then gives it its own. It returns the name under which the file
// that was there has been kept, if it has.
func replaceFile(ctx context.Context, r *repo.Repo, record *origin.Record, mode os.FileMode, fill func(path string) error) (aside string, err error) {
	path := record.Path
	draft := filepath.Join(filepath.Dir(path), ".tabletrail-"+origin.NewID()+".tmp")
	defer os.Remove(draft)
	if err := writeTo(draft, os.O_CREATE|os.O_EXCL, mode|0o200, func(io.Writer) error { return nil }); err != nil {
		return "", err
	}
	if err := fill(draft); err != nil {
		return "", err
	}
	record.Stamp = stampOf(draft)
	if aside, err = setAside(ctx, r, path, record.Stamp); err != nil {
		return "", err
	}
	if err := disk.PutInPlace(disk.OS, draft, path); err != nil {
		return aside, fmt.Errorf("can't replace %s (is it open in another program?): %w", path, errors.Unwrap(err))
	}
	return aside, nil
}

// replaceSQLiteTable is replaceFile for one table of an SQLite file.
func replaceSQLiteTable(ctx context.Context, r *repo.Repo, record *origin.Record, t grid.Table) (aside string, err error) {
	path := record.Path
	if file, err := linked.Open(ctx, path); err == nil {
		file.Close()
		return "", fmt.Errorf("%s holds all the tables as of one commit, so it can't take one by itself: choose another name", path)
	}
	safe, err := isSafeToLose(ctx, r, path, stampOf(path))
	if err != nil {
		return "", err
	}
	if !safe {
		aside = asideName(path)
		if safe, err = sqlitefile.CopyIfHolds(path, t.Name, aside); err != nil {
			return "", err
		}
		if !safe {
			aside = ""
		}
	}
	if err := sqlitefile.Write(path, t); err != nil {
		return aside, err
	}
	if safe { // otherwise its other tables still hold what is nowhere else
		record.Stamp = stampOf(path)
	}
	return aside, nil
}
