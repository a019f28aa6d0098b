package ui

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail"
)

// A linkedFile is how one stands. Troubles is empty if it is up to date, and has no edits that the survey lacks.
type linkedFile struct {
	Path     string `json:"path"`
	IsPart   bool   `json:"is_part"`
	IsEdited bool   `json:"is_edited"`
	// MayHaveEdits is also set if its edits wait in the file, or can't be read.
	MayHaveEdits bool     `json:"may_have_edits"`
	Troubles     []string `json:"troubles"`
}

func listLinks(ctx context.Context, db *tabletrail.DB, _ nothing) ([]linkedFile, error) {
	state, err := db.State()
	if err != nil {
		return nil, err
	}
	links, err := db.Links(ctx)
	files := []linkedFile{}
	for _, l := range links {
		file := linkedFile{Path: l.Path, IsPart: len(l.Only)+len(l.Without) > 0, IsEdited: l.Edits != tabletrail.RowCounts{}, Troubles: linesOf(l)}
		file.MayHaveEdits = file.IsEdited || l.Waiting > 0 || l.Problem != "" && slices.Contains(state.UnsavedLinks(), l.Path)
		if file.IsEdited {
			file.Troubles = append(file.Troubles, fmt.Sprintf("%s has edits that are not committed: %v", filepath.Base(l.Path), l.Edits))
		} else if !l.UpToDate && l.Problem == "" {
			file.Troubles = append(file.Troubles, filepath.Base(l.Path)+" is not up to date")
		}
		files = append(files, file)
	}
	return files, err
}

func linesOf(l tabletrail.Link) []string {
	lines := []string{}
	for _, line := range l.Lines() {
		lines = append(lines, plainAdvice(line))
	}
	return lines
}

// linkTroubles is for the end of a sync, whose own outcome counts even if the files can't be listed.
func linkTroubles(ctx context.Context, db *tabletrail.DB) (troubles []string) {
	files, _ := listLinks(ctx, db, nothing{})
	for _, file := range files {
		troubles = append(troubles, file.Troubles...)
	}
	return troubles
}

type linkRequest struct {
	Path, Only, Point string
	Without           []string
	Reloaded, Discard bool
}

// link makes a linked file, or refreshes one, and returns what there is to say of it.
func (s *Server) link(ctx context.Context, db *tabletrail.DB, in linkRequest) ([]string, error) {
	path := s.fullPath(in.Path)
	if path == "" {
		return nil, errors.New("give the file a name")
	}
	o := tabletrail.LinkOptions{Without: in.Without, Reloaded: in.Reloaded, Discard: in.Discard, Spell: asFlag}
	if strings.TrimSpace(in.Only) != "" {
		o.Only = []string{in.Only}
	}
	if text := strings.TrimSpace(in.Point); text != "" {
		point, err := tabletrail.ParsePoint(text)
		if err != nil {
			return nil, err
		}
		o.Points = []tabletrail.Point{point}
	}
	l, err := db.Link(ctx, path, o)
	return linesOf(l), err
}

// unlink ends a link. Anyway means that the person knows of edits which then stay out of the survey.
func unlink(ctx context.Context, db *tabletrail.DB, in struct {
	Path   string
	Anyway bool
}) (nothing, error) {
	files, err := listLinks(ctx, db, nothing{})
	if err != nil {
		return nothing{}, err
	}
	if !in.Anyway && slices.ContainsFunc(files, func(f linkedFile) bool { return f.Path == in.Path && f.MayHaveEdits }) {
		return nothing{}, fmt.Errorf("the file has been edited since you looked, so %w", tabletrail.ErrStale)
	}
	_, err = db.Unlink(ctx, in.Path)
	return nothing{}, err
}

func commitLinks(ctx context.Context, db *tabletrail.DB, _ nothing) (nothing, error) {
	_, err := db.CommitLinks(ctx)
	if errors.Is(err, tabletrail.ErrConflicts) { // which the next status shows
		return nothing{}, nil
	}
	return nothing{}, err
}
