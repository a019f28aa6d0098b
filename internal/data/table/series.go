package table

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"math"
	"time"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A Series makes up keys that no other laptop will make. They rise with their numbers, so rows that are numbered in
// order stay in order. No stored identity is involved, so copying a folder does no harm.
type Series struct {
	hidden  [12]byte // the time, and 48 random bits
	integer int64
}

// NewSeries returns a series that starts at a random place.
func NewSeries() Series { return seriesAt(time.Now().UnixMilli()) }

func seriesAt(unixMilli int64) (s Series) {
	var seed [14]byte
	rand.Read(seed[:])
	binary.BigEndian.PutUint64(s.hidden[:], uint64(unixMilli)<<16)
	copy(s.hidden[6:], seed[8:])
	s.integer = IntegerKeyFrom(binary.LittleEndian.Uint64(seed[:]))
	return s
}

// After returns a series whose hidden keys follow all those of a table without a key. That is s, unless another program
// has added rows since s began, or a clock was ahead.
func (s Series) After(rows *tree.Cursor) (Series, error) {
	if !rows.SeekBefore(nil) || bytes.Compare(rows.Key(), s.AppendHiddenKey(nil, math.MaxUint32)) <= 0 {
		return s, rows.Err()
	}
	var last [8]byte
	copy(last[:], value.DecodeKey(rows.Key(), value.ClassBlob, new([]byte)).Bytes())
	s.hidden = seriesAt(max(time.Now().UnixMilli(), int64(binary.BigEndian.Uint64(last[:])>>16)+1)).hidden
	return s, nil
}

// IntegerKeyFrom turns a random number into a key of 15 digits.
func IntegerKeyFrom(chance uint64) int64 {
	const least, span = 100_000_000_000_000, 899_000_000_000_000
	return least + int64(chance%span)
}

// Integer returns key n, of 15 digits: all that a spreadsheet keeps.
func (s Series) Integer(n int64) int64 { return s.integer + n }

// AppendHiddenKey appends the encoded key n for a table without a key; n counts modulo 2^32.
func (s Series) AppendHiddenKey(dst []byte, n int64) []byte {
	var key [16]byte
	copy(key[:], s.hidden[:])
	binary.BigEndian.PutUint32(key[12:], uint32(n))
	return value.AppendKey(dst, value.Blob(key[:]))
}
