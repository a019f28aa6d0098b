package tree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/delta"
)

// A node's payload is its level (0 for a leaf) and then one or more entries in rising key order:
//
//	shared (uvarint) | suffix length (uvarint) | size (uvarint) | suffix | value
//
// The key is the first shared bytes of the key before it in the node, and then the suffix.
//
// In a leaf, size is the length of the value. A value longer than maxInline is left out, and is the payload of
// the header's next reference. In an inner node there is no value: the key is the last key under the header's
// next reference, and size is the number of rows there.
const (
	maxInline = 2048
	maxLevel  = 63 // every level has at most half the entries of the one below, rounded up
)

// A node is a decoded and checked chunk. All but used is immutable.
type node struct {
	hash    chunk.Hash
	used    atomic.Bool // found in the cache since the CLOCK hand last passed it
	level   int
	rows    int64
	refs    chunk.Refs
	last    []byte // the greatest key
	entries []byte // a leaf's entries, still encoded

	keys  []byte // an inner node's keys, end to end
	slots []slot // and its children
}

type slot struct {
	start, end uint32 // of the key in node.keys
	rows       int64
}

// A link is what a parent knows of a child.
type link struct {
	hash  chunk.Hash
	level int
	last  []byte
	rows  int64
}

func (n *node) key(i int) []byte {
	s := n.slots[i]
	return n.keys[s.start:s.end:s.end]
}

func (n *node) link(i int) link {
	return link{hash: n.refs.At(i), level: n.level - 1, last: n.key(i), rows: n.slots[i].rows}
}

// search returns the child whose range holds key: the first that ends at or after it, or else the last.
func (n *node) search(key []byte) int {
	lo, hi := 0, len(n.slots)-1
	for lo < hi {
		if mid := (lo + hi) / 2; bytes.Compare(n.key(mid), key) < 0 {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// follows checks that a leaf starts after the key at which its neighbour ends, which no parent can vouch for.
func (n *node) follows(key []byte) error {
	if _, length, _, from := EntryHead(n.entries, 0); bytes.Compare(n.entries[from:from+length], key) <= 0 {
		return fmt.Errorf("%w: tree node %s overlaps the one before it", chunk.ErrCorrupt, n.hash)
	}
	return nil
}

// footprint estimates the bytes that n keeps alive.
func (n *node) footprint() int {
	return 256 + cap(n.refs) + cap(n.keys) + cap(n.last) + 16*cap(n.slots)
}

// AppendEntry encodes an entry, less its value, after the one whose key is previous.
func AppendEntry(dst, previous, key []byte, size int64) []byte {
	shared := delta.CommonPrefix(previous, key)
	if length := len(key) - shared; int64(shared|length)|size < 0x80 {
		dst = append(dst, byte(shared), byte(length), byte(size))
	} else {
		dst = binary.AppendUvarint(dst, uint64(shared))
		dst = binary.AppendUvarint(dst, uint64(length))
		dst = binary.AppendUvarint(dst, uint64(size))
	}
	return append(dst, key[shared:]...)
}

// readHead reads the three numbers that start the entry at data[at:], and returns where its suffix starts.
// That place is negative unless they are whole, in their shortest form and within an int64.
func readHead(data []byte, at int) (shared, length, size int64, next int) {
	var fields [3]int64
	for i := range fields {
		v, n := binary.Uvarint(data[at:])
		if n <= 0 || v > math.MaxInt64 || n > 1 && data[at+n-1] == 0 {
			return 0, 0, 0, -1
		}
		fields[i] = int64(v)
		at += n
	}
	return fields[0], fields[1], fields[2], at
}

// decodeNode checks everything that the readers of a node rely on, so that they need no checks of their own.
func decodeNode(h chunk.Hash, refs chunk.Refs, payload []byte) (*node, error) {
	n := &node{hash: h, refs: refs}
	if err := n.check(payload); err != nil {
		return nil, err
	}
	return n, nil
}

// check is decode, with an error that names the node.
func (n *node) check(payload []byte) error {
	if err := n.decode(payload); err != nil {
		return fmt.Errorf("%w: tree node %s: %w", chunk.ErrCorrupt, n.hash, err)
	}
	return nil
}

func (n *node) decode(payload []byte) error {
	if len(payload) < 2 || payload[0] > maxLevel {
		return errors.New("no entries, or an impossible level")
	}
	n.level = int(payload[0])
	if n.level == 0 {
		return n.decodeLeaf(payload[1:])
	}
	return n.decodeInner(payload[1:])
}

func (n *node) decodeLeaf(data []byte) error {
	limit := ruleFor(0).limit()
	var short shortKey
	key := short[:0]
	var weight, large int
	for at := 0; at < len(data); n.rows++ {
		if at > 0 && cap(key) == len(short) {
			var passed, length int
			at, length, weight, passed = short.passPlain(data, at, len(key), weight)
			key = short[:length]
			n.rows += int64(passed)
		}
		var size int64
		var err error
		if key, size, at, err = readKey(data, at, key); err != nil {
			return err
		}
		switch {
		case weight >= limit:
			return errTooManyEntries
		case size <= maxInline && size <= int64(len(data)-at):
			at += int(size)
		case size > maxInline && size <= MaxValueSize:
			large++
		default:
			return errors.New("a value is too long")
		}
		weight += min(len(key)+int(size), maxLeafWeight)
	}
	n.entries = data
	return n.finish(key, large)
}

func (n *node) decodeInner(data []byte) error {
	limit := ruleFor(n.level).limit()
	var short shortKey
	key := short[:0]
	weight := 0
	for at := 0; at < len(data); {
		var rows int64
		var err error
		key, rows, at, err = readKey(data, at, key)
		switch {
		case err != nil:
			return err
		case weight >= limit:
			return errTooManyEntries
		case rows == 0 || rows > math.MaxInt64-n.rows:
			return errors.New("an impossible row count")
		}
		weight += n.addChild(key, rows)
	}
	return n.finish(key, len(n.slots))
}

var errTooManyEntries = errors.New("too many entries")

// readKey checks the entry at data[at:], and returns its key in the place of the one before, its size, and where
// the key ends.
func readKey(data []byte, at int, previous []byte) (key []byte, size int64, end int, err error) {
	first := at == 0
	var shared, length int64
	if at+2 < len(data) && data[at]|data[at+1]|data[at+2] < 0x80 {
		shared = int64(data[at])
		length = int64(data[at+1])
		size = int64(data[at+2])
		at += 3
	} else if shared, length, size, at = readHead(data, at); at < 0 {
		return nil, 0, 0, errors.New("an entry has a malformed length")
	}
	switch {
	case shared > int64(len(previous)) || length > int64(len(data)-at) || shared+length > MaxKeySize:
		return nil, 0, 0, errors.New("a key is too long")
	case !first && (length == 0 || shared < int64(len(previous)) && data[at] <= previous[shared]):
		return nil, 0, 0, errors.New("keys are out of order")
	}
	end = at + int(length)
	return append(previous[:shared], data[at:end]...), size, end, nil
}

// finish keeps the last key, and checks that the header has as many references as the entries need.
func (n *node) finish(last []byte, refs int) error {
	if refs != n.refs.Len() {
		return fmt.Errorf("%d references where %d are needed", n.refs.Len(), refs)
	}
	n.last = append(make([]byte, 0, len(last)), last...)
	return nil
}

// A shortKey has room for any key whose entry has one-byte lengths, and for a move of 32 bytes at its end.
type shortKey [0x100 + 32]byte

// passPlain is decodeLeaf's loop for the usual entries of a leaf, which it passes much faster. It stops before any
// that is unusual or wrong, and always before the last. The key before has keySize bytes, and is in k.
func (k *shortKey) passPlain(data []byte, at, keySize, weight int) (newAt, newKeySize, newWeight, passed int) {
	for ; at+3+32 < len(data) && weight < 4<<leafBits; passed++ {
		entry := (*[3 + 32]byte)(data[at:])
		shared := int(entry[0])
		length := int(entry[1])
		size := int(entry[2])
		next := at + 3 + length + size
		if shared|size >= 0x80 || uint(length-1) >= 32 || next >= len(data) ||
			shared > keySize || shared < keySize && entry[3] <= k[shared] {
			break
		}
		*(*[16]byte)(k[shared:]) = [16]byte(entry[3:])
		*(*[16]byte)(k[shared+16:]) = [16]byte(entry[3+16:])
		at = next
		keySize = shared + length
		weight = weight + shared + length + size
	}
	return at, keySize, weight, passed
}

// addChild adds an entry to an inner node that is being decoded, and returns its weight.
func (n *node) addChild(key []byte, rows int64) int {
	rule := ruleFor(n.level)
	if n.slots == nil {
		n.slots = make([]slot, 0, min(n.refs.Len(), rule.limit()/chunk.HashSize))
		n.keys = make([]byte, 0, cap(n.slots)*min(len(key), keyRoom))
	}
	n.slots = append(n.slots, slot{uint32(len(n.keys)), uint32(len(n.keys) + len(key)), rows})
	n.keys = append(n.keys, key...)
	n.rows += rows
	return rule.weigh(len(key) + chunk.HashSize)
}
