package upkeep

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// A small pack of an earlier format may have no checksum. If it is found inside a damaged file, a bad bit may have made
// one of its commits into another that nobody made. The true one is then on the host, and yet in none of its packs.

// garbled returns the commits of such packs that stand in for one which some refs reach.
func (a *audit) garbled(refs history.Refs) (map[chunk.Hash]bool, error) {
	var doubted []*history.Commit
	packed := map[chunk.Hash]bool{}
	for _, w := range a.wrecks {
		commits := w.commits(a.client.Repo.Env.TempDir)
		for _, c := range commits {
			packed[c.Hash] = true
		}
		if w.has(looseMark) && format.IsEarlierPack(w.Inline) {
			doubted = append(doubted, commits...)
		}
	}
	if len(doubted) == 0 {
		return nil, nil
	}
	var heads []*history.Commit
	for _, ref := range refs.Names() {
		head, err := a.client.Repo.Graph.Load(refs[ref])
		if err != nil {
			return nil, err
		}
		heads = append(heads, head)
	}
	saved, err := a.client.Repo.Graph.Ancestry().Missing(heads...)
	saved = slices.DeleteFunc(saved, func(c *history.Commit) bool { return packed[c.Hash] })
	garbled := map[chunk.Hash]bool{}
	for _, c := range doubted {
		garbled[c.Hash] = slices.ContainsFunc(saved, func(original *history.Commit) bool { return isSameAct(c, original) })
	}
	return garbled, err
}

// isSameAct reports whether two commits make one change, and are by one person or of one moment.
func isSameAct(a, b *history.Commit) bool {
	return a.Snapshot == b.Snapshot && slices.Equal(a.Parents, b.Parents) && (a.Author == b.Author || a.Time.Equal(b.Time))
}
