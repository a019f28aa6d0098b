package forms

import (
	"io/fs"
	"path"
	"slices"
	"strings"
	"unicode"
)

// Media are the files of Kobo's zip, once that is unpacked. It has them in USER/attachments/FORM/SUBMISSION, and two
// submissions may give theirs one name.
type Media struct {
	// paths are by the name that Kobo has stored.
	paths map[string][]string
	// folders has the names that a submission's folder may have, by its _id. isOwned has them all.
	folders map[string][]string
	isOwned map[string]bool
}

// FindMedia looks for the zip's folders at the top of a folder, and one level down. If isInside, that may also be one of them.
// It returns nil if there are none.
func FindMedia(folder fs.FS, isInside bool) *Media {
	m := &Media{paths: map[string][]string{}, folders: map[string][]string{}, isOwned: map[string]bool{}}
	patterns := []string{"attachments/*/*/*", "*/attachments/*/*/*", "*/*/attachments/*/*/*"}
	if isInside {
		patterns = append(patterns, "*/*", "*/*/*")
	}
	for _, pattern := range patterns {
		found, _ := fs.Glob(folder, pattern) // the pattern is sound
		for _, file := range found {
			if !strings.Contains("/"+file, "/.") {
				name := storedName(path.Base(file))
				m.paths[name] = append(m.paths[name], file)
			}
		}
	}
	if len(m.paths) == 0 {
		return nil
	}
	return m
}

// storedName returns a file's name without what Kobo changes or drops.
func storedName(name string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == ' ':
			return '_'
		case unicode.IsLetter(r), unicode.IsDigit(r), strings.ContainsRune("-_.", r):
			return r
		}
		return -1
	}, strings.TrimSpace(name))
}

// Add says which UUIDs a submission has had.
func (m *Media) Add(submission string, uuids ...string) {
	for _, uuid := range uuids {
		uuid = strings.TrimPrefix(uuid, "uuid:")
		m.folders[submission] = append(m.folders[submission], uuid)
		m.isOwned[uuid] = true
	}
}

// Own returns the path of the file with a name in a submission's own folder, or nothing.
func (m *Media) Own(submission, name string) string {
	for _, file := range m.paths[storedName(name)] {
		if slices.Contains(m.folders[submission], path.Base(path.Dir(file))) {
			return file
		}
	}
	return ""
}

// Stray returns the path of the only file with a name, unless that is in some submission's own folder. An edit gives a
// submission another UUID, and leaves its files where they were.
func (m *Media) Stray(name string) string {
	if paths := m.paths[storedName(name)]; len(paths) == 1 && !m.isOwned[path.Base(path.Dir(paths[0]))] {
		return paths[0]
	}
	return ""
}
