package linking

import (
	"context"
	"os"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A file is settled if it has no edit that the database lacks. The laptop notes how each one looked when it was last found
// so. It can then tell which may have edits without taking their locks, which could make another program's write fail.

// settledPrefix and the name of a link's record name that note.
const settledPrefix = "settled "

// Unsettled returns the paths of the files that may have edits which the database lacks.
func (ls Links) Unsettled(notes *repo.Metadata) []string {
	return slices.DeleteFunc(ls.paths(notes), func(path string) bool { return ls.isSettled(notes, path) })
}

func (ls Links) isSettled(notes *repo.Metadata, path string) bool {
	var noted string
	found, err := notes.Recall(settledPrefix+ls.recordName(path), &noted)
	return found && err == nil && noted == appearanceOf(path)
}

// appearanceOf is stampOf with SQLite's header, whose count of changes shows a write that a coarse clock would hide.
func appearanceOf(path string) string {
	header := make([]byte, 100)
	if f, err := os.Open(path); err == nil {
		_, _ = f.ReadAt(header, 0) // one that can't be read has another appearance
		_ = f.Close()
	}
	return stampOf(path) + chunk.Sum(header).String()
}

// noteIfSettled ends a refresh. If anything fails, the file goes on counting as one that may have edits.
func (ls Links) noteIfSettled(ctx context.Context, path string) {
	w, err := ls.Repo.View()
	if err != nil || ls.isSettled(w.Metadata, path) {
		return
	}
	before := appearanceOf(path)
	report := ls.look(ctx, w, path)
	if report.Unread != nil || report.Edits != (table.Counts{}) || report.Waiting > 0 || len(report.Problems) > 0 {
		return
	}
	_ = ls.Repo.ChangeMetadata(func(notes *repo.Metadata) error { return notes.Remember(settledPrefix+ls.recordName(path), before) })
}
