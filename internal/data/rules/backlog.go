package rules

import (
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
)

// SharedByAuthor returns the commits of a waiting sync that are not its author's waiting work. The sync has them only
// by merging a side branch, into which she herself has synced them. A branch's head doesn't show that, since anybody
// can push her commits. The backlog is given oldest first, and ends with the sync's head.
func SharedByAuthor(backlog []*history.Commit) map[chunk.Hash]bool {
	if len(backlog) == 0 {
		return nil
	}
	head := backlog[len(backlog)-1]
	forMain := map[chunk.Hash]bool{head.Hash: true}
	shared := map[chunk.Hash]bool{}
	for _, c := range slices.Backward(backlog) {
		isHers := members.Address(c.Author) == members.Address(head.Author)
		shared[c.Hash] = !forMain[c.Hash] && (shared[c.Hash] || isHers && syncsSideBranch(c))
		for i, parent := range c.Parents {
			byName := i > 0 && c.IsChosen()
			forMain[parent] = forMain[parent] || forMain[c.Hash] && !byName
			shared[parent] = shared[parent] || shared[c.Hash]
		}
	}
	return shared
}

// syncsSideBranch reports whether a commit is the merge that a sync of a side branch made. Only its message, which the
// program writes, names the branch.
func syncsSideBranch(c *history.Commit) bool {
	branch, found := strings.CutPrefix(c.Message, history.MergeOfOneSync)
	return found && branch != "main" && c.IsLanders()
}
