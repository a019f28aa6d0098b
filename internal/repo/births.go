package repo

import (
	"encoding/binary"
	"io"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// No key may get one birth twice, or two rows would have one ID. Births are drawn at random and nothing about them is
// stored, so copying a folder does no harm. But each costs bytes, so a process goes on with one for as long as all the rows
// that have it are known to be under their first keys.

// A spareBirth may be given to more rows while the working set is just this one.
type spareBirth struct {
	birth    table.Birth
	position chunk.Hash
}

// newBirth returns a birth that no row has, and has the next commit list it.
func (w *Work) newBirth() (table.Birth, error) {
	var random [4]byte
	if _, err := io.ReadFull(w.Repo.Graph.Random, random[:]); err != nil {
		return 0, err
	}
	chance := binary.BigEndian.Uint32(random[:])
	birth := table.NewBirth(chance, 0) // the first of a stem needs no more chance, and so packs in half the bytes
	if stems := w.Facts.Stems(); len(stems) > 0 {
		birth = table.NewBirth(stems[0], chance)
	}
	w.Facts = w.Facts.WithStem(birth.Stem())
	return birth, nil
}

// Inserts is what one writer knows of the rows that it inserts. The zero value knows nothing, which is always safe.
type Inserts struct {
	birth table.Birth
	// noneMoved says that no row has got another key since the last commit.
	noneMoved bool
	// strays has, by table, the IDs of the rows that have left the keys which they were committed with.
	strays map[table.ID]strays
}

// ResumeInserts returns what the last writer left with SuspendInserts, unless the tables have changed since.
func (w *Work) ResumeInserts() Inserts {
	now := w.position()
	in := Inserts{noneMoved: now == w.unmoved || w.Data.Hash() == w.Head.Snapshot}
	if spare := w.Repo.spare.Load(); spare != nil && spare.position == now && slices.Contains(w.Facts.Stems(), spare.birth.Stem()) {
		in.birth = spare.birth
	}
	return in
}

// SuspendInserts is for a writer that has made all the changes to the tables since it began, and has told of each.
func (w *Work) SuspendInserts(in Inserts) {
	now := w.position()
	w.Repo.spare.Store(&spareBirth{in.birth, now})
	if in.noneMoved {
		w.unmoved = now
	}
}

// position names the head and the tables.
func (w *Work) position() chunk.Hash {
	data := w.Data.Hash()
	return chunk.Sum(slices.Concat(w.Head.Hash[:], data[:]))
}

// NoteEnded must be told of each row that is deleted or replaced.
func (in *Inserts) NoteEnded(cells []byte) {
	if table.BirthOf(cells)|1 == in.birth|1 {
		in.birth = 0
	}
}

// NoteMoved must be told of each row whose key changes.
func (in *Inserts) NoteMoved(cells []byte) {
	in.NoteEnded(cells)
	in.strays = nil
	in.noneMoved = false
}

func (in *Inserts) birthFor(w *Work, byQuery bool) (_ table.Birth, err error) {
	if in.birth == 0 {
		if in.birth, err = w.newBirth(); err != nil {
			return 0, err
		}
	}
	if byQuery {
		return in.birth.OfQuery(), nil
	}
	return in.birth, nil
}
