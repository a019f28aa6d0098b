package dispute

import (
	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// A Memory keeps what merges have worked out about commits, which never changes. A split merges one backlog several
// times, and all sources of a merge meet the same decisions. Its zero value is empty. It is not safe for concurrent use.
type Memory struct {
	// answers are by commit and catalog.
	answers map[[2]chunk.Hash]answers
	// accepted says how much the first commit has of the third, which the second accepted.
	accepted map[[3]chunk.Hash]sharedWork
	// unheard says whether the first commit has work that the second writes again, and has not heard of that split.
	unheard map[[2]chunk.Hash]bool
	// descends says whether the first commit has the second.
	descends map[[2]chunk.Hash]bool
	// shown says whether the first commit shows any of the work that the second takes out or holds.
	shown map[[2]chunk.Hash]bool
	// movers has what moversBehind returns.
	movers map[chunk.Hash][]*history.Commit
	// behind is by the commit that writes held rows again.
	behind map[chunk.Hash]*HeldWork
}

// mostRemembered is the most entries that one of a Memory's maps has.
const mostRemembered = 1 << 18

// remember returns a map's value for a key. If it has none, that is worked out and kept.
func remember[K comparable, V any](known *map[K]V, key K, workOut func() (V, error)) (V, error) {
	if v, ok := (*known)[key]; ok {
		return v, nil
	}
	v, err := workOut()
	if *known == nil || len(*known) == mostRemembered {
		*known = map[K]V{}
	}
	if err == nil {
		(*known)[key] = v
	}
	return v, err
}
