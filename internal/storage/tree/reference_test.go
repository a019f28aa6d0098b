package tree

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tabletrail/internal/storage/chunk"
)

// This file builds a tree in the plainest way that docs/inside/format.md allows, and shares no code with the package.

type referenceEntry struct {
	key        string
	size, rows uint64
	value, ref []byte
}

func referenceRoot(m model) chunk.Hash {
	var entries []referenceEntry
	for _, key := range m.keys() {
		e := referenceEntry{key: key, size: uint64(len(m[key])), rows: 1, value: m[key]}
		if e.size > 2048 {
			sum := sha256.Sum256(append([]byte{2, 0}, e.value...))
			e.value = nil
			e.ref = sum[:]
		}
		entries = append(entries, e)
	}
	for level := uint64(0); len(entries) > 0; level++ {
		if entries = referenceLevel(level, entries); len(entries) == 1 {
			return chunk.Hash(entries[0].ref)
		}
	}
	return chunk.Hash{}
}

func referenceLevel(level uint64, entries []referenceEntry) (above []referenceEntry) {
	start := 0
	z := uint64(0)
	for i, e := range entries {
		l := uint64(4096)
		size := e.size
		a := z
		if level > 0 {
			l, size = 2048, 32
		}
		z += min(uint64(len(e.key))+size, l/8)
		h := xxh3.HashStringSeed(e.key, level) >> 32
		if i == len(entries)-1 || z > l/8 && (z >= 4*l || h < (z*z*z*z-a*a*a*a)/(l*l*l*l>>32)) {
			above = append(above, referenceNode(level, entries[start:i+1]))
			start, z = i+1, 0
		}
	}
	return above
}

func referenceNode(level uint64, entries []referenceEntry) referenceEntry {
	var refs []byte
	payload := []byte{byte(level)}
	previous := ""
	rows := uint64(0)
	for _, e := range entries {
		shared := 0
		for shared < min(len(previous), len(e.key)) && previous[shared] == e.key[shared] {
			shared++
		}
		for _, n := range []uint64{uint64(shared), uint64(len(e.key) - shared), e.size} {
			payload = binary.AppendUvarint(payload, n)
		}
		payload = append(append(payload, e.key[shared:]...), e.value...)
		refs = append(refs, e.ref...)
		previous = e.key
		rows += e.rows
	}
	sum := sha256.Sum256(append(append(binary.AppendUvarint([]byte{1}, uint64(len(refs)/32)), refs...), payload...))
	return referenceEntry{key: previous, size: rows, rows: rows, ref: sum[:]}
}
