package graphindex

import (
	"math/bits"
	"slices"
)

const (
	digitBits = 12
	// leastForRadix is how many postings make a radix sort's tables worth clearing.
	leastForRadix = 2 << 10
)

// sortPostings sorts postings that are in order already wherever their marks are equal.
func sortPostings(postings []uint64) []uint64 {
	if len(postings) < leastForRadix {
		slices.Sort(postings)
		return postings
	}
	spare := make([]uint64, len(postings))
	for shift, end := offsetBits, bits.Len64(slices.Max(postings)); shift < end; shift += digitBits {
		sortByDigit(spare, postings, shift)
		postings, spare = spare, postings
	}
	return postings
}

func sortByDigit(to, from []uint64, shift int) {
	const mask = 1<<digitBits - 1
	var places [mask + 1]uint32
	for _, posting := range from {
		places[posting>>shift&mask]++
	}
	var start uint32
	for digit, count := range &places {
		places[digit] = start
		start += count
	}
	for _, posting := range from {
		place := &places[posting>>shift&mask]
		to[*place] = posting
		*place++
	}
}
