package tree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail/internal/storage/chunk"
)

// A model is a plain map. In a batch of edits, a nil value is a deletion.
type model map[string][]byte

func (m model) keys() []string { return slices.Sorted(maps.Keys(m)) }

func (m model) edits(yield func(Edit, error) bool) {
	var key, value []byte // reused, as a real stream's slices are
	for _, k := range m.keys() {
		key = append(key[:0], k...)
		value = append(value[:0], m[k]...)
		if !yield(Edit{Key: key, Value: value, Delete: m[k] == nil}, nil) {
			return
		}
	}
}

func (m model) with(batch model) model {
	next := model{}
	maps.Copy(next, m)
	maps.Copy(next, batch)
	maps.DeleteFunc(next, func(_ string, v []byte) bool { return v == nil })
	return next
}

// A shape is a kind of table.
type shape struct {
	name  string
	rows  int
	key   func(*rand.Rand) string
	value func(*rand.Rand) []byte
}

func randomBytes(r *rand.Rand, n int) []byte {
	b := make([]byte, 0, n+8)
	for len(b) < n {
		b = binary.LittleEndian.AppendUint64(b, r.Uint64())
	}
	return b[:n]
}

func valuesUpTo(n int) func(*rand.Rand) []byte {
	return func(r *rand.Rand) []byte { return randomBytes(r, r.IntN(n+1)) }
}

var shapes = []shape{
	{"narrow", 6000, func(r *rand.Rand) string { return fmt.Sprintf("%04d/%d", r.IntN(900), r.IntN(30)) }, valuesUpTo(60)},
	{"index", 6000, func(r *rand.Rand) string { return string(randomBytes(r, 3)) }, valuesUpTo(0)},
	{"nested keys", 1500, func(r *rand.Rand) string {
		key := randomBytes(r, r.IntN(14))
		for i := range key {
			key[i] = -(key[i] & 1)
		}
		return string(key)
	}, valuesUpTo(200)},
	{"tall", 1500, func(r *rand.Rand) string { return fmt.Sprintf("%0*d", 300+100*r.IntN(3), r.IntN(5000)) }, valuesUpTo(300)},
	{"large values", 200, func(r *rand.Rand) string { return fmt.Sprint(r.IntN(600)) }, func(r *rand.Rand) []byte {
		return bytes.Repeat([]byte{byte(r.IntN(40))}, maxInline-1+r.IntN(4))
	}},
}

func (s shape) fill(r *rand.Rand, rows int) model {
	m := model{}
	for range rows {
		m[s.key(r)] = s.value(r)
	}
	return m
}

// batch returns random edits to m: scattered ones, or the deletion of a range, a head or a tail.
func (s shape) batch(r *rand.Rand, m model) model {
	keys := m.keys()
	batch := model{}
	from := r.IntN(len(keys) + 1)
	switch r.IntN(10) {
	case 0:
		keys = keys[:from]
	case 1:
		keys = keys[from:]
	case 2:
		keys = keys[from:min(len(keys), from+r.IntN(300))]
	case 3:
		return s.fill(r, s.rows/2)
	default:
		for range 1 << r.IntN(9) {
			key := s.key(r)
			if len(keys) > 0 && r.IntN(2) == 0 {
				key = keys[r.IntN(len(keys))]
			}
			batch[key] = s.value(r)
			if r.IntN(3) == 0 {
				batch[key] = nil
			}
		}
		return batch
	}
	for _, key := range keys {
		batch[key] = nil
	}
	return batch
}

func forEachShape(t *testing.T, test func(*testing.T, shape, *rand.Rand)) {
	for i, s := range shapes {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			test(t, s, rand.New(rand.NewPCG(1, uint64(i))))
		})
	}
}

// roomUser reads each leaf into the room that it is given, as a store on disk does.
type roomUser struct{ plainReviser }

func (r roomUser) GetToRevise(h chunk.Hash, room []byte) ([]byte, error) {
	data, err := r.Get(h)
	clear(room)
	return append(room[:0], data...), err
}

func emptyTree() Tree {
	chunks := &chunk.Memory{}
	s := NewStore(chunks)
	s.ReviseWith(roomUser{plainReviser{chunks}})
	return s.Open(chunk.Hash{})
}

func apply(t testing.TB, to Tree, batch model) Tree {
	t.Helper()
	tree, err := to.Apply(t.Context(), batch.edits)
	check(t, err)
	return tree
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sameBytes(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

func streamError[T any](stream func(func(T, error) bool)) error {
	for _, err := range stream {
		if err != nil {
			return err
		}
	}
	return nil
}
