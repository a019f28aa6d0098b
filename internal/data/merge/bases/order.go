package bases

import (
	"cmp"
	"slices"

	"tabletrail/internal/data/history"
)

// Each of a crew's syncs may be held back to what the one before wrote. Such holds merge cleanly only with their neighbours
// in that chain, and their own heights don't show it, since those count the lander's joins too.

// inJoiningOrder returns some ancestors, given newest first, with each hold in the place of the sync that it splits.
func inJoiningOrder(g *history.Graph, ancestors []*history.Commit) ([]*history.Commit, error) {
	if len(ancestors) < 3 {
		return ancestors, nil
	}
	heights := map[*history.Commit]uint64{}
	for _, c := range ancestors {
		sent, err := syncOf(g, c)
		if err != nil {
			return nil, err
		}
		heights[c] = sent.Height
	}
	return slices.SortedStableFunc(slices.Values(ancestors), func(a, b *history.Commit) int { return cmp.Compare(heights[b], heights[a]) }), nil
}

// syncOf returns the tip that was sent, for a commit of a split. Any other commit stands for itself, and so does one of
// an earlier format, which had no such chains.
func syncOf(g *history.Graph, c *history.Commit) (*history.Commit, error) {
	const firstWithChains = 6
	if c.Holding() == nil || c.Stamp() < firstWithChains {
		return c, nil
	}
	sent, err := g.Load(c.Holding().Tip)
	for err == nil && len(sent.Parents) > 1 && len(sent.Fields.Tagged(history.TagJoined)) > 0 {
		sent, err = g.Load(sent.Parents[0])
	}
	return sent, err
}
