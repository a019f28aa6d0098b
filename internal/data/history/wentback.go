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

// RevertedAmong returns the commits that some others, which are given oldest first, leave reverted.
func RevertedAmong(commits []*Commit) map[chunk.Hash]bool {
	reverted := map[chunk.Hash]bool{}
	for _, c := range slices.Backward(commits) {
		if !reverted[c.Hash] && !c.Reverted().IsZero() {
			reverted[c.Reverted()] = true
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
