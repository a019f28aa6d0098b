package files

import (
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
	"sync/atomic"

	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// A FILE column of a table's file may have paths, as ODK and QField write them. The table may come from anyone, so a
// path reaches only the visible files of one folder: the table's own, unless the user names another.

// attachments turns such paths into cells. It is safe for concurrent use.
type attachments struct {
	ctx  context.Context
	repo *repo.Repo
	// folder is empty if there is none, as for a stream.
	folder string
	dryRun bool
	// skipsMissing says that a file which is not there is no error. missing counts those.
	skipsMissing bool
	missing      atomic.Int64
	// cells has the answer for each path, since a file may be read twice.
	cells sync.Map
	// exported returns the table's files by the end of the path that an export gives them.
	exported func() (map[string]value.File, error)
}

func (im *importer) newAttachments(ctx context.Context) *attachments {
	a := &attachments{ctx: ctx, repo: im.work.Repo, folder: im.Files, dryRun: im.DryRun, skipsMissing: im.MissingFiles == skipMissingFiles}
	a.exported = sync.OnceValues(func() (map[string]value.File, error) {
		found := map[string]value.File{}
		if im.sheet.fresh {
			return found, nil
		}
		return found, errors.Join(addExported(found, im.table.Layout, im.table.Rows), addExported(found, im.table.Layout, im.sheet.exported))
	})
	return a
}

func addExported(found map[string]value.File, l *table.Layout, rows tree.Tree) error {
	if rows.Root().IsZero() {
		return nil
	}
	columns := l.ColumnsOf(value.KindFile)
	row := l.NewRow()
	cursor := rows.Cursor()
	for cursor.Next() {
		if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
			return err
		}
		for _, i := range columns {
			if f, ok := value.FileOf(row.Column(i)); ok {
				found[placeInFolder(f)] = f
			}
		}
	}
	return cursor.Err()
}

// read returns the FILE cell that a table's cell stands for: itself, the bytes that it holds, or the file at its path.
func (a *attachments) read(cell value.Value, t value.Type) (value.Value, error) {
	if cell.Class() == value.ClassBlob {
		return a.repo.Env.Fit(a.ctx, t, cell)
	}
	text := strings.TrimSpace(string(cell.AppendText(nil)))
	if strings.HasPrefix(text, `{"`) {
		return t.Coerce(cell)
	}
	read, _ := a.cells.LoadOrStore(text, sync.OnceValues(func() (value.File, error) { return a.atPath(text) }))
	f, err := read.(func() (value.File, error))()
	if err != nil {
		return value.Value{}, err
	}
	return f.Value(), nil
}

const skipMissingFiles = "skip"

// errUnsent is what reading a cell gives in place of a file that may be missing.
var errUnsent = errors.New("the file has not arrived")

func (a *attachments) notes() []setting.Message {
	if a.missing.Load() == 0 {
		return nil
	}
	return []setting.Message{setting.Messagef("%d of the files that it names are not in %s, so their cells stay as they are; a later import with %v attaches them",
		a.missing.Load(), a.folder, setting.Update)}
}

// atPath gives a file that an export wrote its old cell, unless its bytes have been changed. It need not be there.
func (a *attachments) atPath(text string) (value.File, error) {
	name := path.Clean(strings.ReplaceAll(text, `\`, "/"))
	var was value.File
	wasExported := false
	if parent := path.Base(path.Dir(name)); len(parent) == 2*placeBytes {
		exported, err := a.exported()
		if err != nil {
			return was, err
		}
		was, wasExported = exported[parent+"/"+path.Base(name)]
	}
	file, err := a.open(name)
	if wasExported && (a.folder == "" || errors.Is(err, fs.ErrNotExist)) {
		return was, nil
	}
	if a.skipsMissing && a.folder != "" && errors.Is(err, fs.ErrNotExist) {
		a.missing.Add(1)
		return was, errUnsent
	}
	if err != nil {
		return was, a.explain(text, err)
	}
	defer file.Close()
	if wasExported && filestore.Match(was, io.NewSectionReader(file, 0, was.Size+1)) == nil {
		return was, nil
	}
	if !a.dryRun {
		return a.repo.Files.Add(a.ctx, path.Base(name), file)
	}
	hash := sha256.New()
	size, err := io.Copy(hash, file)
	return value.File{Name: value.CleanFileName(path.Base(name)), Size: size, Sum: [sha256.Size]byte(hash.Sum(nil))}, err
}

var errOutside = errors.New("it is hidden, or outside the folder")

func (a *attachments) open(name string) (*os.File, error) {
	if a.folder == "" {
		return nil, fs.ErrNotExist
	}
	if folder, err := filepath.Abs(a.folder); filepath.IsAbs(name) && err == nil {
		inside, _ := filepath.Rel(folder, name) // if it fails, the name is empty
		name = filepath.ToSlash(inside)
	}
	if !isVisible(name) {
		return nil, errOutside
	}
	root, err := os.OpenRoot(a.folder)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	info, err := root.Stat(name)
	if errors.Is(err, fs.ErrNotExist) && !strings.Contains(name, "/") { // ODK Central leaves this folder out
		name = "media/" + name
		info, err = root.Stat(name)
	}
	switch {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, errors.New("it is not an ordinary file")
	}
	if name, err = a.followLinks(name); err != nil {
		return nil, err
	}
	if err := filestore.CheckNotSetting(filepath.Join(a.folder, name)); err != nil {
		return nil, err
	}
	return root.Open(name)
}

// isVisible reports whether a path goes only downward, and through nothing hidden.
func isVisible(name string) bool {
	return !slices.ContainsFunc(strings.Split(name, "/"), func(part string) bool { return part == "" || part[0] == '.' })
}

// leadsIntoSettings reports whether a path in a folder enters one where programs keep a user's settings. Those have no dot
// in their names on Windows and macOS.
func leadsIntoSettings(folder, inside string) bool {
	config, _ := os.UserConfigDir() // if there is none, no path leads there
	cache, _ := os.UserCacheDir()
	isSettings := func(info fs.FileInfo) bool {
		return slices.ContainsFunc([]string{config, cache}, func(dir string) bool {
			settings, err := os.Stat(dir)
			return err == nil && os.SameFile(info, settings)
		})
	}
	for dir := filepath.Dir(inside); dir != "."; dir = filepath.Dir(dir) {
		if info, err := os.Stat(filepath.Join(folder, dir)); err == nil && isSettings(info) {
			return true
		}
	}
	return false
}

// followLinks returns the path in the folder that a name leads to. Links may have come with the table, as in an archive.
func (a *attachments) followLinks(name string) (string, error) {
	folder, err := filepath.EvalSymlinks(a.folder)
	if err != nil {
		return "", err
	}
	target, err := filepath.EvalSymlinks(filepath.Join(folder, name))
	if err != nil {
		return "", err
	}
	inside, _ := filepath.Rel(folder, target) // if it fails, the name is empty
	if !isVisible(filepath.ToSlash(inside)) || leadsIntoSettings(folder, inside) {
		return "", errOutside
	}
	return inside, nil
}

func (a *attachments) explain(text string, err error) error {
	shown := grid.Show([]byte(text))
	switch {
	case a.folder == "":
		return setting.Errorf("%s is the path of a file, so the import needs the folder that it is in: give %v", shown, setting.Files)
	case errors.Is(err, fs.ErrNotExist):
		return setting.Errorf("there is no file %s in the folder %s: name another folder with %v or, if a phone has yet to send it, add %v",
			shown, a.folder, setting.Files, setting.MissingFiles.To(skipMissingFiles))
	default:
		return fmt.Errorf("can't attach %s from the folder %s: %w", shown, a.folder, err)
	}
}
