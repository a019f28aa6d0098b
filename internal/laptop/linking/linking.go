// Package linking keeps a laptop's list of linked files. It takes their edits into commits, and refreshes them once the
// branch has moved. What goes wrong with a file is reported, and fails neither.
package linking

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files"
	"tabletrail/internal/files/linked"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/laptop"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Links are a laptop's linked files.
type Links struct {
	*laptop.Laptop
	// RunAt runs the queries of views.
	RunAt func(revision string, tables *table.Snapshot) files.Runner
	// Tell hears of each intake and refresh that did anything, or couldn't.
	Tell func(Report)
	// Clashes, if it is set, is called for a file whose edits would leave conflict rows. They then stay in the file.
	Clashes func(path string)
}

// A Report says how one file stands, or what was done with it.
type Report struct {
	Path string
	linked.Header
	linked.Findings
	// Edits have yet to be taken in, and Taken just were.
	Edits, Taken table.Counts
	Conflicts    int
	// IsCurrent says that the file shows the head. Written counts the rows that were written to make it so.
	IsCurrent bool
	Written   int64
	// Unread says why its edits could not be taken, and Behind why it could not be refreshed.
	Unread, Behind error
}

// recordPrefix and the file's path, from the database's folder if it is in there, name a link.
const recordPrefix = "link:"

// A link is what the laptop remembers of a file. Its record also keeps the file's base and its first catalog from cleanup.
type link struct {
	Link       string `json:"link"`
	Generation string `json:"generation"`
	// Folder is where the database was, if the file is outside it. A copy of the database must leave that file alone.
	Folder string `json:"folder,omitempty"`
	// Stamp is the file's, as the last refresh left it.
	Stamp string `json:"stamp,omitempty"`
	// IsWhole says that the file is known to be no part.
	IsWhole bool `json:"is_whole,omitempty"`
}

// stampOf returns a text that changes whenever a file, or the log beside it, is written.
func stampOf(path string) (stamp string) {
	for _, name := range []string{path, path + "-wal"} {
		if info, err := os.Stat(name); err == nil && info.Size() > 0 {
			stamp += fmt.Sprintln(info.Size(), info.ModTime().UnixNano())
		}
	}
	return stamp
}

func (ls Links) folderFor(path string) string {
	if ls.recordName(path) != recordPrefix+filepath.ToSlash(path) {
		return ""
	}
	return origin.FullPath(ls.Repo.Dir)
}

func (ls Links) recordName(path string) string {
	if inside, err := filepath.Rel(origin.FullPath(ls.Repo.Dir), path); err == nil && filepath.IsLocal(inside) {
		path = inside
	}
	return recordPrefix + filepath.ToSlash(path)
}

// Any reports whether there is a linked file.
func (ls Links) Any() bool {
	notes, err := ls.Repo.Metadata() // whatever else the command does fails too, and says why
	return err == nil && len(notes.Recorded(recordPrefix)) > 0
}

// paths returns those of the linked files, in full.
func (ls Links) paths(notes *repo.Metadata) (paths []string) {
	for _, name := range notes.Recorded(recordPrefix) {
		path := filepath.FromSlash(strings.TrimPrefix(name, recordPrefix))
		if !filepath.IsAbs(path) {
			path = filepath.Join(origin.FullPath(ls.Repo.Dir), path)
		}
		paths = append(paths, path)
	}
	return paths
}

func (ls Links) recall(path string) (known link, isLinked bool, err error) {
	notes, err := ls.Repo.Metadata()
	if err == nil {
		isLinked, err = notes.Recall(ls.recordName(path), &known)
	}
	return known, isLinked, err
}

func (ls Links) remember(path string, h linked.Header) error {
	keep := []chunk.Hash{h.Commit, h.Data}
	if _, err := ls.Repo.Env.LoadCatalog(h.First); err == nil { // otherwise the file does without it
		keep = append(keep, h.First)
	}
	return ls.Repo.ChangeMetadata(func(notes *repo.Metadata) error {
		return notes.Remember(ls.recordName(path), link{h.Link, h.Generation, ls.folderFor(path), stampOf(path), h.Part.IsWhole()}, keep...)
	})
}

var errOtherFile = errors.New("another file has taken its place: link that one, or remove the link")

// with opens a linked file for the length of a call.
func (ls Links) with(ctx context.Context, path string, use func(*linked.File) error) error {
	return async.Guard(func() error {
		known, _, err := ls.recall(path)
		if err != nil {
			return err
		}
		if known.Folder != ls.folderFor(path) {
			return fmt.Errorf("it was linked to the database in %s: link it again if this one has taken that one's place, or remove the link", known.Folder)
		}
		f, err := linked.Open(ctx, path)
		if err != nil {
			return err
		}
		defer f.Close()
		if f.Link != known.Link {
			return errOtherFile
		}
		if f.Generation != known.Generation {
			f.Distrust()
		}
		f.IsTouched = f.IsTouched || f.Generation != known.Generation || stampOf(path) != known.Stamp
		f.Recognize = files.RecognizeIn(ctx, ls.Repo, filepath.Dir(path))
		return use(f)
	})
}

// List says how each linked file stands. It changes nothing.
func (ls Links) List(ctx context.Context, w *repo.Work) (reports []Report) {
	for _, path := range ls.paths(w.Metadata) {
		reports = append(reports, ls.look(ctx, w, path))
	}
	return reports
}

func (ls Links) look(ctx context.Context, w *repo.Work, path string) Report {
	report := Report{Path: path}
	report.Unread = ls.with(ctx, path, func(f *linked.File) error {
		report.Header = f.Header
		report.IsCurrent = f.Commit == w.Head.Hash
		edits, err := f.Edits(ctx, w)
		if err == nil {
			report.Edits, report.Findings = edits.Counts, edits.Findings
		}
		return err
	})
	return report
}

// find returns the full path of a file, which must be linked.
func (ls Links) find(name string) (string, error) {
	path := origin.FullPath(name)
	_, isLinked, err := ls.recall(path)
	if err == nil && !isLinked {
		err = fmt.Errorf("%s is not linked to this database", name)
	}
	return path, err
}

// Remove ends a link, and says how the file stood. That stays as it is, so its edits can still be imported.
func (ls Links) Remove(ctx context.Context, name string) (Report, error) {
	path, err := ls.find(name)
	if err != nil {
		return Report{}, err
	}
	w, err := ls.Repo.View()
	if err != nil {
		return Report{}, err
	}
	return ls.look(ctx, w, path), ls.Repo.ChangeMetadata(func(notes *repo.Metadata) error {
		notes.Forget(ls.recordName(path))
		notes.Forget(settledPrefix + ls.recordName(path))
		return nil
	})
}
