package store

// A lifetime says how long the chunks of a pack are likely to live. A large write keeps each in a pack of its own, and
// joins and collections keep them apart. So most garbage lies in packs that are nearly all dead, which are cheap to
// empty, and history is seldom copied. It is only a guess, and nothing but the cost of cleanup depends on it.
type lifetime uint8

const (
	// unstated is that of a pack of version 1, which counts as lasting.
	unstated lifetime = iota
	// lasting is for history, and for all that is not known to be otherwise.
	lasting
	// middling is for a leaf that replaces another and is stored whole. It stays while it is the base of patches.
	middling
	// brief is for what the next large write is likely to replace, patches among it.
	brief
)

// lifetimes is how many a new pack may have.
const lifetimes = int(brief)

// known returns the nearest lifetime that a new pack may have.
func (l lifetime) known() lifetime { return min(max(l, lasting), brief) }

// number counts those from 0.
func (l lifetime) number() int { return int(l.known() - lasting) }

// byLifetime deals out some packs, and keeps their order.
func byLifetime(packs []*pack) (groups [lifetimes][]*pack) {
	for _, p := range packs {
		groups[p.Lifetime.number()] = append(groups[p.Lifetime.number()], p)
	}
	return groups
}

// newDrafts returns an empty draft for each lifetime.
func (s *Store) newDrafts() []*draft {
	return []*draft{s.newDraft(lasting), s.newDraft(middling), s.newDraft(brief)}
}
