package history

import (
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// Reverting returns the fields which record that a commit reverts another in some tables, or in all if none is given.
func Reverting(c *Commit, only ...table.ID) Fields {
	fields := Fields{{Tag: TagWentBack, Bytes: c.Hash[:]}}
	for _, id := range only {
		fields = fields.WithMark(TagRevertedIn, id)
	}
	return fields
}

// RevertingDrop returns the fields which record that a commit brings a column of a table back, and undoes nothing else.
func RevertingDrop(in table.ID) Fields { return Fields{{Tag: TagWentBack}}.WithMark(TagRevertedIn, in) }

// Restores reports whether c puts tables back as another commit has them, and is no revert.
func (c *Commit) Restores() bool {
	return c.Fields.WentBack() && c.Reverted().IsZero() && c.RevertedTables() == nil
}

// WentBack reports whether they record a revert or a restore.
func (fields Fields) WentBack() bool { return len(fields.Tagged(TagWentBack)) > 0 }

// Reverted returns the commit that c reverts, in whole or in part, or zero.
func (c *Commit) Reverted() chunk.Hash {
	for _, f := range c.Fields {
		if f.Tag == TagWentBack && len(f.Bytes) == chunk.HashSize {
			return chunk.Hash(f.Bytes)
		}
	}
	return chunk.Hash{}
}

// RevertedTables returns the only tables in which c reverts a commit, or nil if it is not limited to any.
func (c *Commit) RevertedTables() (ids []table.ID) {
	for _, f := range c.Fields.Tagged(TagRevertedIn) {
		ids = append(ids, f.Table)
	}
	return ids
}

// RevertedAmong returns the commits that some others, which are given oldest first, leave reverted in all their tables.
func RevertedAmong(commits []*Commit) map[chunk.Hash]bool {
	reverted, inPart := map[chunk.Hash]bool{}, map[chunk.Hash]bool{}
	for _, c := range slices.Backward(commits) {
		if reverted[c.Hash] || c.Reverted().IsZero() {
			continue
		}
		if c.RevertedTables() == nil && !inPart[c.Hash] {
			reverted[c.Reverted()] = true
		} else {
			inPart[c.Reverted()] = true
		}
	}
	return reverted
}

// MayRevive reports whether a commit may have brought back a row that was deleted. That takes a revert, a restore or a decision.
func (c *Commit) MayRevive() bool {
	wentBack := func(f Field) bool { return f.Tag == TagWentBack || f.Tag == TagCommitActs }
	return !c.Resolutions.IsZero() || slices.ContainsFunc(c.Fields, wentBack)
}

// Reviving passes the commits of which MayRevive is true, and those of splits.
func Reviving() Filter { return Deciding().Or(Tagged(TagWentBack, TagCommitActs, TagHolding)) }
