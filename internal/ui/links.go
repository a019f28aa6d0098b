package ui

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"tabletrail"
)

// A linkedFile is how one stands. Troubles is empty if it is up to date, and has no edits that the survey lacks.
type linkedFile struct {
	Path     string   `json:"path"`
	IsPart   bool     `json:"is_part"`
	IsEdited bool     `json:"is_edited"`
	Troubles []string `json:"troubles"`
}

func listLinks(ctx context.Context, db *tabletrail.DB, _ nothing) ([]linkedFile, error) {
	links, err := db.Links(ctx)
	files := []linkedFile{}
	for _, l := range links {
		file := linkedFile{Path: l.Path, IsPart: len(l.Only)+len(l.Without) > 0, IsEdited: l.Edits != tabletrail.RowCounts{}, Troubles: append([]string{}, l.Lines()...)}
		if file.IsEdited {
			file.Troubles = append(file.Troubles, fmt.Sprintf("%s has edits that are not committed: %v", filepath.Base(l.Path), l.Edits))
		} else if !l.UpToDate && l.Problem == "" {
			file.Troubles = append(file.Troubles, filepath.Base(l.Path)+" is not up to date")
		}
		files = append(files, file)
	}
	return files, err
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
	Reloaded          bool
}

// link makes a linked file, or refreshes one, and returns what there is to say of it.
func (s *Server) link(ctx context.Context, db *tabletrail.DB, in linkRequest) ([]string, error) {
	path := s.fullPath(in.Path)
	if path == "" {
		return nil, errors.New("give the file a name")
	}
	o := tabletrail.LinkOptions{Without: in.Without, Reloaded: in.Reloaded, Spell: asFlag}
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
	return append([]string{}, l.Lines()...), err
}

func unlink(ctx context.Context, db *tabletrail.DB, in struct{ Path string }) (nothing, error) {
	_, err := db.Unlink(ctx, in.Path)
	return nothing{}, err
}

func commitLinks(ctx context.Context, db *tabletrail.DB, _ nothing) (nothing, error) {
	_, err := db.CommitLinks(ctx)
	if errors.Is(err, tabletrail.ErrConflicts) { // which the next status shows
		return nothing{}, nil
	}
	return nothing{}, err
}
