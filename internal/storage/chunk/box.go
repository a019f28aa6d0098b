package chunk

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// A box is the one kind of chunk that can be destroyed while all that refers to it stays whole. It has two forms, which
// have the same hash:
//
//	full   KindBox | 00 | "ttbox" 01 | contents
//	blank  KindBox | 00 | "ttbox" 00 | its hash
//	hash   the first 18 bytes of the full form's SHA-256, which are its name | "tabletrail box"
//
// No other chunk has such a hash, so a blank can stand for nothing but a box. A store keeps the form that it gets first.

// BoxNameSize is how many bytes of a box's hash tell it from others.
const BoxNameSize = HashSize - len(boxMark)

const (
	boxMark    = "tabletrail box"
	boxStart   = string(rune(KindBox)) + "\x00ttbox"
	fullStart  = boxStart + "\x01"
	blankStart = boxStart + "\x00"
)

// NewBox returns the chunk that holds some contents.
func NewBox(contents []byte) []byte { return slices.Concat([]byte(fullStart), contents) }

// Blank returns what takes the place of a box that is destroyed.
func Blank(box Hash) []byte { return slices.Concat([]byte(blankStart), box[:]) }

// BoxContents returns what a box holds. It reports false for a blank, and for any other chunk.
func BoxContents(data []byte) ([]byte, bool) { return bytes.CutPrefix(data, []byte(fullStart)) }

// IsBlank reports whether a chunk is what is left of a box.
func IsBlank(data []byte) bool {
	return len(data) == len(blankStart)+HashSize && bytes.HasPrefix(data, []byte(blankStart))
}

// BoxNamed returns the hash of the box with a name of BoxNameSize bytes.
func BoxNamed(name []byte) (h Hash) {
	copy(h[:BoxNameSize], name)
	copy(h[BoxNameSize:], boxMark)
	return h
}

// IsBox reports whether h is the hash of a box.
func (h Hash) IsBox() bool { return string(h[BoxNameSize:]) == boxMark }

// sumOfBox is Sum for data that starts as a box does.
func sumOfBox(data []byte) Hash {
	if IsBlank(data) {
		return BoxNamed(data[len(blankStart):])
	}
	sum := sha256.Sum256(data)
	return BoxNamed(sum[:])
}
