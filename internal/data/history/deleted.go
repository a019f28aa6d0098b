package history

import (
	"encoding/binary"
	"hash/crc32"

	"tabletrail/internal/data/table"
)

// A commit of format 3 or 4 lists digests of the keys that it deleted, in a field for each table. Later ones list what
// they shift instead, unless they are made again as an earlier release wrote them.

// mostListed is the most keys of one table that a commit lists. If it deleted more, the field is empty.
const mostListed = 64

const digestSize = 4

// KeyDigest returns the digest by which a commit lists a key.
func KeyDigest(key []byte) uint32 { return crc32.ChecksumIEEE(key) }

// DeletedKeys returns the digests of the keys that a commit with one parent deleted from a table. If it has no such
// list, because it is older than format 3 or deleted many rows, listed is false.
func (c *Commit) DeletedKeys(id table.ID) (digests []uint32, listed bool) {
	for _, f := range c.Fields {
		listed = listed || f.Tag == TagDeleted
		if f.Tag != TagDeleted || f.Table != id {
			continue
		}
		digests = readDigests(f.Bytes)
		return digests, len(digests) > 0
	}
	return nil, listed
}

// noteDeleted gives a commit the field for one table.
func (g *Graph) noteDeleted(c *Commit, l *table.Layout, t tableRecord) error {
	if !c.IsBeforeIDs() || t.rows.Deleted == 0 || len(c.Parents) != 1 {
		return nil
	}
	f := Field{Tag: TagDeleted, Table: l.ID}
	if !t.Whole && t.rows.Deleted <= mostListed && t.weight <= Bulk {
		edits, _, err := g.StoredEdits(c, l)
		if err != nil {
			return err
		}
		for edit, err := range edits {
			if err != nil {
				return err
			}
			if edit.New == nil {
				f.Bytes = binary.BigEndian.AppendUint32(f.Bytes, KeyDigest(edit.Key))
			}
		}
	}
	c.Fields = c.Fields.With(f)
	return nil
}
