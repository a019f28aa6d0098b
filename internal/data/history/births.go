package history

import (
	"encoding/binary"
	"slices"

	"tabletrail/internal/data/table"
)

// A commit lists the stems of the births of the rows that it inserts. So a merge can tell a new row from one that has come back.

// KeepsIDs reports whether the marks of rows tell all that the commit did. If not, it may have moved or replaced rows
// and left no sign of that in them.
func (c *Commit) KeepsIDs() bool { return !c.IsBeforeIDs() && !c.has(TagUnmarked) }

// HidesRetyping reports whether a row that the commit deleted, and another that it put under that key, may look like one edit.
func (c *Commit) HidesRetyping() bool { return !c.IsStamped() || c.has(TagUnmarked) }

// Unmarked passes the commits of which KeepsIDs is false.
func Unmarked() Filter { return markTrait.only(traitUnmarked) }

// WithStem returns the fields with the stem of some births.
func (fields Fields) WithStem(stem uint32) Fields {
	return fields.WithOnce(Field{Tag: TagBirths, Bytes: binary.BigEndian.AppendUint32(nil, stem)})
}

// Stems returns the stems that the fields list.
func (fields Fields) Stems() (stems []uint32) {
	for _, f := range fields {
		if f.Tag == TagBirths && len(f.Bytes) == 4 {
			stems = append(stems, binary.BigEndian.Uint32(f.Bytes))
		}
	}
	return stems
}

// Bearing passes the commits that Bore needs to see, for some births.
func Bearing(births ...table.Birth) Filter {
	f := Tagged(TagHolding)
	for _, b := range births {
		f = append(f, markStem.only(b.Stem())...)
	}
	return f
}

// Bore reports whether the rows of a birth were inserted by one of some commits, or by work that those hold.
func (g *Graph) Bore(commits []*Commit, b table.Birth) (bool, error) {
	work, err := g.WorkIn(commits)
	return b != 0 && slices.ContainsFunc(work, func(c *Commit) bool { return slices.Contains(c.Fields.Stems(), b.Stem()) }), err
}
