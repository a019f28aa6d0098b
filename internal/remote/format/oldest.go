package format

import (
	"cmp"
	"slices"

	"tabletrail/internal/storage/wire"
)

// A lifecycle rule deletes a host's oldest files first, and a slip deletes them all. So one file can speak for the rest.

// An oldest is the file that a log has needed longest. It stays named until the log is next rewritten.
type oldest struct {
	file     File
	rewrites uint64
}

// KnowsOldest reports whether NoteOldest has found a file since the log was last rewritten.
func (m *Manifest) KnowsOldest() bool {
	return m.oldest.file != File{} && m.oldest.rewrites == m.Rewrites
}

// NoteOldest chooses the oldest file, given the first records of the log, if they are at hand.
func (m *Manifest) NoteOldest(first []*Record) { m.oldest = oldest{m.oldestAmong(first), m.Rewrites} }

// OldestFile returns the name of a file that the log needs, and that is about its oldest. It is empty if the log needs none.
func (m *Manifest) OldestFile() string {
	f := m.oldest.file
	if !m.KnowsOldest() {
		f = m.oldestAmong(nil)
	}
	if f == (File{}) {
		return ""
	}
	return f.String()
}

func (m *Manifest) oldestAmong(first []*Record) File {
	files := PacksOf(first)
	for _, s := range m.Index {
		files = append(files, s.File)
	}
	if files = append(files, PacksOf(m.Tail)...); len(files) == 0 {
		return File{}
	}
	return slices.MinFunc(files, func(a, b File) int { return cmp.Compare(a.Epoch, b.Epoch) })
}

func (o oldest) encode() (w wire.Writer) {
	if o.file != (File{}) {
		o.file.write(&w)
		w.Uint(o.rewrites)
	}
	return w
}

func readOldest(r *wire.Reader) oldest { return oldest{readFile(r), r.Uint()} }
