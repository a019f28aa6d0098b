package moves

import (
	"slices"
	"strings"
)

// journeys has both ends of each of a side's moves. There may be millions, so it takes far less room than two maps would.
type journeys struct {
	// all are in the order of the keys that they left, and byEnd has their positions in the order of those that they reached.
	all   []journey
	byEnd []int32
}

// A journey is two keys, end to end.
type journey struct {
	keys string
	cut  int
}

func (j journey) from() string { return j.keys[:j.cut] }

func (j journey) to() string { return j.keys[j.cut:] }

func (js *journeys) add(from, to []byte) {
	js.all = append(js.all, journey{string(from) + string(to), len(from)})
}

// sort must follow the last add.
func (js *journeys) sort() {
	slices.SortFunc(js.all, func(a, b journey) int { return strings.Compare(a.from(), b.from()) })
	js.byEnd = make([]int32, len(js.all))
	for i := range js.byEnd {
		js.byEnd[i] = int32(i)
	}
	slices.SortFunc(js.byEnd, func(a, b int32) int { return strings.Compare(js.all[a].to(), js.all[b].to()) })
}

// went returns the key to which a row went from this one, or nil.
func (js *journeys) went(key []byte) []byte {
	at, found := slices.BinarySearchFunc(js.all, string(key), func(j journey, key string) int { return strings.Compare(j.from(), key) })
	if !found {
		return nil
	}
	return []byte(js.all[at].to())
}

// came returns the key from which a row came to this one, or nil.
func (js *journeys) came(key []byte) []byte {
	at, found := slices.BinarySearchFunc(js.byEnd, string(key), func(i int32, key string) int { return strings.Compare(js.all[i].to(), key) })
	if !found {
		return nil
	}
	return []byte(js.all[js.byEnd[at]].from())
}
