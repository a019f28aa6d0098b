package files

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail/internal/repo"
)

// stampOf returns what changes when a file is saved, or "" if there is no such file.
func stampOf(path string) string {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return ""
	}
	return fmt.Sprint(info.Size(), "@", info.ModTime().UnixNano())
}

// setAside keeps a new export from destroying the edits in an earlier one. If the file at path has been saved since it
// was last exported or imported, it is given another name, under which it is still recognised. That name is returned.
func setAside(r *repo.Repo, path string) (aside string, err error) {
	w, err := r.View()
	if err != nil {
		return "", err
	}
	m, err := recall(w.Notes)
	if err != nil {
		return "", err
	}
	full, stamp := fullPath(path), stampOf(path)
	known := slices.DeleteFunc(m.Records, func(r *record) bool { return r.Path != full || r.Stamp == "" })
	if len(known) == 0 || slices.ContainsFunc(known, func(r *record) bool { return r.Stamp == stamp }) {
		return "", nil
	}
	extension := filepath.Ext(path)
	aside = strings.TrimSuffix(path, extension) + "-edited-" + newID() + extension
	if err := os.Rename(path, aside); err != nil {
		return "", fmt.Errorf("%s has edits that were never imported, and can't be moved (is it open in another program?): %w", path, err)
	}
	// If this fails, the file is recognised as any renamed copy is.
	_ = r.Note(func(notes *repo.Notes) error {
		m, err := recall(notes)
		if err != nil {
			return err
		}
		for _, r := range m.Records {
			if r.Path == full {
				r.Path = fullPath(aside)
			}
		}
		return m.save(notes)
	})
	return aside, nil
}
