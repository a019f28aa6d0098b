package history

import (
	"encoding/binary"
	"iter"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A commit lists digests of the keys that it shifts, in a field for each table. Those are the keys whose rows it deletes,
// replaces, parts or moves away, the keys to which it moves rows, and the first keys of the rows that it moves. So a merge sees
// that a large side has left the other's rows where they were, without reading its edits.

// Shifting passes the commits that may shift any key.
func Shifting() Filter { return Tagged(TagShifted) }

// Shifted returns the digests of the keys that a commit shifted in a table. If those were too many, listed is false.
// A commit from before format 5 lists none.
func (c *Commit) Shifted(id table.ID) (digests []uint32, listed bool) {
	at := slices.IndexFunc(c.Fields, func(f Field) bool { return f.Tag == TagShifted && f.Table == id })
	if at < 0 {
		return nil, true
	}
	digests = readDigests(c.Fields[at].Bytes)
	return digests, len(digests) > 0
}

func readDigests(list []byte) (digests []uint32) {
	for ; len(list) >= digestSize; list = list[digestSize:] {
		digests = append(digests, binary.BigEndian.Uint32(list))
	}
	return digests
}

// ShiftedBy yields the keys that an edit shifts.
func ShiftedBy(c tree.Change) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if table.SameID(c.Old, c.New) && !table.WasParted(c.Old, c.New) {
			return
		}
		if (c.Old != nil || len(table.FormerKey(c.New)) > 0) && !yield(c.Key) {
			return
		}
		for _, cells := range [...][]byte{c.Old, c.New} {
			if first := table.FormerKey(cells); len(first) > 0 && !yield(first) {
				return
			}
		}
	}
}

// AppendShifted appends their digests.
func AppendShifted(digests []uint32, c tree.Change) []uint32 {
	for key := range ShiftedBy(c) {
		digests = append(digests, KeyDigest(key))
	}
	return digests
}

// shifts are the digests for one table.
type shifts struct {
	digests []uint32
	// tooMany says that any key may have been shifted.
	tooMany bool
	// moves says that a row which came or went has had another key.
	moves bool
}

func (s *shifts) note(c tree.Change) {
	s.moves = s.moves || len(table.FormerKey(c.Old))+len(table.FormerKey(c.New)) > 0 && !table.SameID(c.Old, c.New)
	if !s.tooMany {
		s.digests = AppendShifted(s.digests, c)
		s.tooMany = len(s.digests) > mostListed
	}
}

// noteOverruled is for the edits of one key that a merge borrows, and the cells that it has there in the end. Whoever has
// only those edits may have another row under the key, or one where the merge has none.
func (s *shifts) noteOverruled(borrowed []step, cells []byte) {
	for _, edit := range borrowed {
		if edit.New != nil {
			s.note(tree.Change{Key: edit.Key, Old: edit.New, New: cells})
		}
	}
}

// noting returns the same changes, which leave their shifts in s each time that they are read.
func (s *shifts) noting(changes tree.Changes) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		*s = shifts{}
		for c, err := range changes {
			s.note(c)
			if !yield(c, err) {
				return
			}
		}
	}
}

// noteShifts gives a commit the field for one table. An empty list stands for any key.
func (c *Commit) noteShifts(l *table.Layout, s shifts) {
	if c.IsBeforeIDs() || len(s.digests) == 0 && !s.tooMany {
		return
	}
	f := Field{Tag: TagShifted, Table: l.ID}
	if !s.tooMany {
		for _, digest := range slices.Compact(slices.Sorted(slices.Values(s.digests))) {
			f.Bytes = binary.BigEndian.AppendUint32(f.Bytes, digest)
		}
	}
	c.Fields = c.Fields.With(f)
	if s.moves {
		c.Fields = c.Fields.WithMark(TagMoved, "")
	}
}

// noteOverruledTables is for a merge that decides about, turns down or holds work which changes a definition, or holds a table whole.
// It can't borrow such work's edits, and so can't tell which of its rows it leaves out.
func (g *Graph) noteOverruledTables(c *Commit, catalog *table.Catalog) error {
	if len(c.Parents) < 2 || c.Resolutions.IsZero() && !c.TurnsDown() && c.Holding() == nil {
		return nil
	}
	parents, err := g.LoadAll(c.Parents)
	if err != nil {
		return err
	}
	brought, err := g.Ancestry(parents[c.against]).Missing(parents...)
	unborrowed := false
	for i := 0; i < len(brought) && !unborrowed && err == nil; i++ {
		unborrowed, err = g.Reshapes(brought[i])
	}
	for i := 0; i < len(catalog.Tables) && unborrowed; i++ {
		l := catalog.Tables[i]
		c.Fields = c.Fields.Without(func(f Field) bool { return f.Tag == TagShifted && f.Table == l.ID })
		c.noteShifts(l, shifts{tooMany: true})
	}
	return err
}

// Shifts reports whether a commit passes Shifting.
func (c *Commit) Shifts() bool { return c.has(TagShifted) }

// MovesRows reports whether a commit may itself have given a row another key. A merge from before format 5 repeats the
// moves that it brings.
func (c *Commit) MovesRows() bool { return c.has(TagMoved) || !c.Fields.Moves().IsZero() }
