package history

import (
	"encoding/binary"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A commit lists digests of the keys that it shifts, in a field for each table. Those are the keys whose rows it deletes,
// replaces or moves away, and the first keys of the rows that it brings to other keys. So a merge sees that a large side
// has left the other's rows where they were, without reading its edits.

// Shifting passes the commits that may shift any key.
func Shifting() Filter { return Tagged(TagShifted) }

// MayShift reports whether a commit that KeepsIDs may have shifted a key of a table whose digest is wanted.
func (c *Commit) MayShift(id table.ID, wanted func(digest uint32) bool) bool {
	at := slices.IndexFunc(c.Fields, func(f Field) bool { return f.Tag == TagShifted && f.Table == id })
	if at < 0 {
		return false
	}
	list := c.Fields[at].Bytes
	for digest := range slices.Chunk(list[:len(list)/digestSize*digestSize], digestSize) {
		if wanted(binary.BigEndian.Uint32(digest)) {
			return true
		}
	}
	return len(list) == 0
}

// shifts are the digests for one table. If there are too many to list, it stops at one more than that.
type shifts []uint32

// note adds the keys that an edit shifts. A merge's own edit may keep a row from a move that it borrows.
func (s *shifts) note(c tree.Change, merges bool) {
	stays := table.SameID(c.Old, c.New)
	if len(*s) > mostListed || stays && !merges {
		return
	}
	if c.Old != nil && !stays {
		*s = append(*s, KeyDigest(c.Key))
	}
	if first := table.FormerKey(c.New); len(first) > 0 {
		*s = append(*s, KeyDigest(first))
	}
}

// noting returns the same changes, which leave their shifts in s each time that they are read.
func (s *shifts) noting(changes tree.Changes, merges bool) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		*s = nil
		for c, err := range changes {
			s.note(c, merges)
			if !yield(c, err) {
				return
			}
		}
	}
}

// noteShifts gives a commit the field for one table. An empty list stands for any key.
func (c *Commit) noteShifts(l *table.Layout, t tableRecord) {
	if c.IsOld() || !t.Whole && len(t.shifts) == 0 {
		return
	}
	f := Field{Tag: TagShifted, Table: l.ID}
	if !t.Whole && len(t.shifts) <= mostListed {
		for _, digest := range slices.Compact(slices.Sorted(slices.Values(t.shifts))) {
			f.Bytes = binary.BigEndian.AppendUint32(f.Bytes, digest)
		}
	}
	c.Fields = c.Fields.With(f)
}
