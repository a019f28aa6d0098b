package history

import (
	"slices"

	"tabletrail/internal/storage/chunk"
)

// Reverting returns the field which records that a commit reverts another.
func Reverting(c *Commit) Field { return Field{Tag: TagWentBack, Bytes: c.Hash[:]} }

// WentBack reports whether they record a revert or a restore.
func (fields Fields) WentBack() bool { return len(fields.Tagged(TagWentBack)) > 0 }

// Reverted returns the commit that c reverts, or zero.
func (c *Commit) Reverted() chunk.Hash {
	for _, f := range c.Fields {
		if f.Tag == TagWentBack && len(f.Bytes) == chunk.HashSize {
			return chunk.Hash(f.Bytes)
		}
	}
	return chunk.Hash{}
}

// MayRevive reports whether a commit may have brought back a row that was deleted. That takes a revert, a restore or a decision.
func (c *Commit) MayRevive() bool {
	wentBack := func(f Field) bool { return f.Tag == TagWentBack || f.Tag == TagCommitActs }
	return !c.Resolutions.IsZero() || slices.ContainsFunc(c.Fields, wentBack)
}

// Reviving passes the commits of which MayRevive is true, and those of splits.
func Reviving() Filter { return Deciding().Or(Tagged(TagWentBack, TagCommitActs, TagHolding)) }

// A row that comes back looks new, though the other side of a merge may have it too, under any key that it ever had. So a
// revert or a restore names the earlier commits whose moves tie those keys together.

// Tying returns the field that names such commits. There may be none.
func Tying(movers []*Commit) Field {
	f := Field{Tag: TagTies}
	for _, c := range movers {
		f.Bytes = append(f.Bytes, c.Hash[:]...)
	}
	return f
}

// HasTies reports whether a commit has such a field.
func (c *Commit) HasTies() bool { return len(c.Fields.Tagged(TagTies)) > 0 }

// TiedBy returns the ancestors that a commit names in such fields.
func (g *Graph) TiedBy(c *Commit) (movers []*Commit, err error) {
	ancestors := g.Ancestry(c)
	for _, f := range c.Fields.Tagged(TagTies) {
		for rest := f.Bytes; len(rest) >= chunk.HashSize; rest = rest[chunk.HashSize:] {
			mover, err := ancestors.Find(chunk.Hash(rest))
			if err != nil {
				return nil, err
			}
			if mover != nil {
				movers = append(movers, mover)
			}
		}
	}
	return movers, nil
}
