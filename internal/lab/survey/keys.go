package survey

import (
	"fmt"
	"math/rand/v2"
)

// With Spec.Codes, each of so many crews numbers its own visits and samples. New ones go on from firstNewSerial.
const crews, firstNewSerial = 1200, 500_000_000

func code(crew, serial int) string { return fmt.Sprintf("CREW%04d/%09d", crew, serial) }

// sortedKeys returns a function for the ith smallest of the n keys that a table starts with.
func (s *Survey) sortedKeys(name string, n int) func(i int) string {
	if s.Spec.Codes {
		return func(i int) string { return code(int(int64(i)*crews/int64(n)), i) }
	}
	keys := newStream(s.Spec.Seed, name)
	return func(i int) string { return keys.sortedUUID(i, n) }
}

// newKey returns the key of a new visit or sample. A crew works for three days on end.
func (p *planner) newKey(r *rand.Rand) string {
	if !p.Spec.Codes {
		return uuid(r.Uint64(), r.Uint64())
	}
	p.newKeys++
	return code(permute((p.days-1)/3%crews, crews), firstNewSerial+p.newKeys)
}
