package sim

import (
	"context"
	"maps"
	"strings"

	"tabletrail/internal/bucket"
)

const indexMagic = "TTIX"

// Traffic counts requests by their kind. Each attempt counts, even one that fails or is throttled.
type Traffic struct {
	Requests  map[string]int
	BytesDown int
	// Syncs is how many made them.
	Syncs int
}

// Total returns the requests of all kinds.
func (t *Traffic) Total() (total int) {
	for n := range maps.Values(t.Requests) {
		total += n
	}
	return total
}

// Reads returns those that a host's cap on reads counts.
func (t *Traffic) Reads() (reads int) {
	for kind, n := range t.Requests {
		if strings.HasPrefix(kind, "get ") || strings.HasPrefix(kind, "list ") {
			reads += n
		}
	}
	return reads
}

func (t *Traffic) count(kind string) {
	if t.Requests == nil {
		t.Requests = map[string]int{}
	}
	t.Requests[kind]++
}

// kindOf says what a request to the home is for. The lock must be held.
func (w *World) kindOf(q request) string {
	inPacks, isPack := strings.CutPrefix(q.name, packsFolder)
	switch {
	case q.name == manifestName:
		return q.verb + " manifest"
	case strings.HasPrefix(q.name, joinedFolder):
		return q.verb + " joined"
	case !isPack:
		return q.verb + " other"
	case strings.Contains(inPacks, "/") && (q.verb != "list" || strings.HasSuffix(inPacks, "/")):
		return q.verb + " inbox"
	}
	start, _ := w.home.files.Get(context.Background(), q.name, bucket.GetOptions{Length: int64(len(indexMagic))}) // a missing file counts as a pack
	if string(start.Data) == indexMagic || strings.HasPrefix(string(q.data), indexMagic) {
		return q.verb + " index"
	}
	return q.verb + " pack"
}
