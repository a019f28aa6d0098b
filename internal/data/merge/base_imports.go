package merge

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// In a team that works in spreadsheets most backlogs hold an import, and hardly any holds one that another has too.
// A Merger tells that from a list, so that it need not sum up our acts again for each source.

// An importList holds the files that ours has imported or undone since the bases of the sources so far.
type importList struct {
	files []*history.FileEdits
	// These say what has been read: the commits, the bases down to which ours was, and how many sources.
	commits map[chunk.Hash]bool
	bases   map[string]bool
	sources int
}

// hasOnlyOwnImports reports whether a source's only acts are imports of files that are akin to none of ours.
func (m *Merger) hasOnlyOwnImports(src *source) (bool, error) {
	if len(src.base.Twice) > 0 || slices.ContainsFunc(src.brought, hasDecisions) || m.markedSince(src, history.Copies) {
		return false, nil
	}
	var files []*history.FileEdits
	for _, c := range src.brought {
		acts, err := c.Acts()
		if err != nil {
			return false, err
		}
		for _, d := range acts {
			if d.File == nil {
				return false, nil
			}
			files = append(files, d.File)
		}
	}
	if err := m.listImports(src.bases); err != nil {
		return false, err
	}
	return !slices.ContainsFunc(files, func(f *history.FileEdits) bool { return slices.ContainsFunc(m.imports.files, f.Akin) }), nil
}

// listImports makes the list complete down to some bases.
func (m *Merger) listImports(bases []*history.Commit) (err error) {
	if m.imports == nil {
		m.imports = &importList{commits: map[chunk.Hash]bool{}, bases: map[string]bool{}}
	}
	list := m.imports
	var unread []*history.Commit
	if !list.bases[history.KeyOf(bases)] {
		if unread, err = m.graph.Ancestry(bases...).Missing(m.ours.Commit); err != nil {
			return err
		}
	}
	for _, src := range m.sources[list.sources:] {
		unread = append(unread, src.brought...)
	}
	for _, c := range unread {
		if err := list.read(c); err != nil {
			return err
		}
	}
	list.bases[history.KeyOf(bases)] = true
	list.sources = len(m.sources)
	return nil
}

func (list *importList) read(c *history.Commit) error {
	acts, err := c.Acts()
	if err != nil || len(acts) == 0 || list.commits[c.Hash] {
		return err
	}
	list.commits[c.Hash] = true
	for _, d := range acts {
		if d.File != nil {
			list.files = append(list.files, d.File)
		}
	}
	return nil
}
