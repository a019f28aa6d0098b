package tabletrail

import (
	"context"
	"fmt"
	"path/filepath"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/files"
	"tabletrail/internal/files/linked"
	"tabletrail/internal/files/part"
	"tabletrail/internal/laptop/linking"
)

// LinkOptions say what a new linked file holds, or how one that is there is refreshed. The zero value is ready to use.
type LinkOptions struct {
	// Only makes the file a part, with conditions such as "sites WHERE watershed = 'Gila'". That has the rows which match,
	// their descendants, the parents that those need, and all of the tables in With. Without names tables to leave out.
	Only, With, Without []string
	// Points name the columns of which a GeoPackage's points are made. Without any, the usual names are looked for.
	Points []Point
	// Discard drops the file's edits that have not been committed.
	Discard bool
	// Reloaded says that no program holds rows which it read from the file before. An edit of a value that a refresh has
	// replaced is then no clash.
	Reloaded bool
	// Spell words the settings that errors and notes name.
	Spell func(Setting) string
}

// A Link says how a linked file stands, or what has just been done with it.
type Link struct {
	Path string `json:"path"`
	// Commit is the one that the file shows, and UpToDate says that this is the head of the current branch.
	Commit   Hash `json:"commit"`
	UpToDate bool `json:"up_to_date"`
	// Only, With and Without are those that it was made with.
	Only    []string `json:"only,omitempty"`
	With    []string `json:"with,omitempty"`
	Without []string `json:"without,omitempty"`
	// Edits are those that have yet to be taken in, and Taken those that just were. Conflicts counts the conflict rows that they left.
	Edits     RowCounts `json:"edits"`
	Taken     RowCounts `json:"taken,omitzero"`
	Conflicts int       `json:"conflicts,omitempty"`
	// Written counts the rows that a refresh has just written.
	Written int64 `json:"written,omitempty"`
	// Waiting counts the rows that stay in the file until they are corrected there. Notes name the first few.
	Waiting int      `json:"waiting"`
	Notes   []string `json:"notes,omitempty"`
	// Problem says why the file's edits could not be read, or why it could not be refreshed.
	Problem string `json:"problem,omitempty"`
}

// Lines words for a person what has been done with the file, and all that is wrong with it.
func (l Link) Lines() (lines []string) {
	if l.Taken != (RowCounts{}) {
		lines = append(lines, "took in "+l.Taken.String())
	}
	if l.Written > 0 {
		lines = append(lines, fmt.Sprintf("refreshed (rows written: %d)", l.Written))
	}
	if l.Problem != "" {
		lines = append(lines, l.Problem)
	}
	return seq.MapOrNil(append(lines, l.Notes...), func(line string) string { return filepath.Base(l.Path) + ": " + line })
}

// Link makes a .gpkg or .sqlite file that shows the last commit, for other programs to read and edit. Commit and Sync take
// its edits in, and whatever moves the branch refreshes it in place: see [DB.Linked]. ImportAll takes in a copy, on any laptop.
// If the file is there, it must be a linked one of this survey. Link then lists it, and refreshes it.
func (db *DB) Link(ctx context.Context, path string, o LinkOptions) (Link, error) {
	report, err := db.links().Link(ctx, path, linking.Options{
		LinkLayout:     files.LinkLayout{Points: seq.Map(o.Points, func(p Point) files.Point { return files.Point(p) })},
		Part:           part.Spec{Only: o.Only, With: o.With, Without: o.Without},
		RefreshOptions: linked.RefreshOptions{Discard: o.Discard, Reloaded: o.Reloaded},
		Spell:          spellerOf(o.Spell),
	})
	return linkOf(report), withSettings(err)
}

// ErrLinkClash means that a linked file's edits have left a merge open, with conflict rows. An error that wraps it wraps
// ErrConflicts too. From Sync, it says that all other work is safe.
var ErrLinkClash = linking.ErrClash

// Links says how each of this copy's linked files stands.
func (db *DB) Links(ctx context.Context) ([]Link, error) {
	w, err := db.repo.View()
	if err != nil {
		return nil, err
	}
	return seq.Map(db.links().List(ctx, w), linkOf), ctx.Err()
}

// HasLinks reports whether any file is linked. Unlike Links, it opens none.
func (db *DB) HasLinks() bool { return db.links().Any() }

// CommitLinks commits the edits in the linked files by themselves, as Sync does. The error wraps ErrNothingToCommit if there
// are none, or if other changes are uncommitted. It wraps ErrConflicts if they have left a merge open.
func (db *DB) CommitLinks(ctx context.Context) (CommitResult, error) {
	defer db.links().Refresh(ctx)
	return commitResult(db.links().CommitEdits(ctx))
}

// Unlink ends a link, and says how the file stood. That stays as it is, so ImportAll can still take its edits in.
func (db *DB) Unlink(ctx context.Context, path string) (Link, error) {
	report, err := db.links().Remove(ctx, path)
	return linkOf(report), err
}

// CopyLink writes a linked file to a new one. Unlike an ordinary copy, that has all the saved edits even while a program
// has the file open.
func (db *DB) CopyLink(ctx context.Context, path, to string) error {
	return db.links().Copy(ctx, path, to)
}

func (db *DB) links() linking.Links {
	return linking.Links{Laptop: db.laptop, RunAt: db.runnerOn, Tell: func(r linking.Report) {
		if db.Linked != nil {
			db.Linked(linkOf(r))
		}
	}}
}

func linkOf(r linking.Report) Link {
	l := Link{
		Path: r.Path, UpToDate: r.IsCurrent, Only: r.Part.Only, With: r.Part.With, Without: r.Part.Without,
		Edits: RowCounts(r.Edits), Taken: RowCounts(r.Taken), Conflicts: r.Conflicts, Written: r.Written, Waiting: r.Waiting, Notes: r.Sentences(),
	}
	if !r.Commit.IsZero() {
		l.Commit = hashOf(r.Commit)
	}
	if r.Unread != nil {
		l.Problem = "its edits can't be taken in: " + r.Unread.Error()
	} else if r.Behind != nil {
		l.Problem = "not refreshed: " + r.Behind.Error()
	}
	return l
}
