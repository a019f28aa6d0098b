package merging

import (
	"tabletrail/internal/data/history"
)

const (
	// A pack of up to tinyPack bytes is smaller than the headers with which each reader would ask for it.
	tinyPack = 1 << 10
	fewRows  = 64
	// mostCopied bounds those that one record copies, since its swap and every poll must carry them.
	mostCopied = 2 << 10
)

// carry has the record bring the commits that it gains by an item. It names the item's packs, or copies a tiny one.
func (b *Batch) carry(it item, gained []*history.Commit) {
	if it.isTiny(gained) && b.copied+it.Packs[0].Size <= mostCopied {
		b.copied += it.Packs[0].Size
		b.fresh = history.Union(gained, b.fresh)
		return
	}
	b.Record.Packs = append(b.Record.Packs, it.Packs...)
}

// isTiny reports whether the item is one tiny pack, and gains few rows. The host may have had others on a side branch.
func (it item) isTiny(gained []*history.Commit) bool {
	return len(it.Packs) == 1 && it.Packs[0].Size <= tinyPack && uint64(len(gained))+history.Weigh(gained) <= fewRows
}
