package table

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/storage/chunk"
)

// A Birth tells a row from any other that has had the same first key. The rows that are inserted together share one.
// Zero is the birth of a table's first load, and of the rows from before format 5.
//
//	stem, which the row's commit lists (32 bits) | chance (31 bits) | 1 if a query made the row
type Birth uint64

const birthSize = 8

// NewBirth returns a birth that is not zero.
func NewBirth(stem, chance uint32) Birth { return Birth(stem)<<32 | Birth(max(chance&^1, 2)) }

// DerivedBirth returns a birth that is the same on every laptop for the same bytes.
func DerivedBirth(seed ...[]byte) Birth {
	sum := chunk.Sum(slices.Concat(seed...))
	return NewBirth(binary.BigEndian.Uint32(sum[:]), binary.BigEndian.Uint32(sum[4:]))
}

// Stem returns the part that all births of one commit share.
func (b Birth) Stem() uint32 { return uint32(b >> 32) }

// OfQuery returns the birth for rows that INSERT ... SELECT makes.
func (b Birth) OfQuery() Birth { return b | 1 }

// ByQuery reports whether INSERT ... SELECT made the row, which may then be a copy of one that its table has lost.
func (b Birth) ByQuery() bool { return b&1 == 1 }

// A RowID follows a row through edits and changes of key. Compare two with Is.
type RowID struct {
	// Birth is the least of the row's births. It has several if rows that were inserted under one key have become one.
	Birth Birth
	// First is the key that the row was born with, as that was then encoded.
	First string

	others string // the other births, in order
}

// mostBirths is how many births a row remembers. Work on a row whose birth was forgotten clashes.
const mostBirths = 16

// Births returns the row's births, in order.
func (id RowID) Births() []Birth {
	births := []Birth{id.Birth}
	for other := range slices.Chunk([]byte(id.others), birthSize) {
		births = append(births, Birth(binary.BigEndian.Uint64(other)))
	}
	return births
}

// Is reports whether two IDs are of one row.
func (id RowID) Is(other RowID) bool {
	if id.First != other.First {
		return false
	}
	if id.Birth == other.Birth || id.others == "" && other.others == "" {
		return id.Birth == other.Birth
	}
	theirs := other.Births()
	return seq.Overlap(id.Births(), theirs)
}

// IsPartOf reports whether a row is another, less one of that one's births for which it has room.
func (id RowID) IsPartOf(whole RowID) bool {
	if whole.others == "" || !id.Is(whole) {
		return false
	}
	kept := id.Births()
	return len(kept) < mostBirths && slices.ContainsFunc(whole.Births(), func(b Birth) bool { return !slices.Contains(kept, b) })
}

// Join returns the ID of the one row that two have become. It keeps the receiver's first key.
func (id RowID) Join(other RowID) RowID {
	births := other.Births()
	for _, b := range id.Births() {
		if len(births) < mostBirths && !slices.Contains(births, b) {
			births = append(births, b)
		}
	}
	slices.Sort(births)
	var others []byte
	for _, b := range births[1:] {
		others = binary.BigEndian.AppendUint64(others, uint64(b))
	}
	return RowID{Birth: births[0], First: id.First, others: string(others)}
}

// ByQuery reports whether a query made the row.
func (id RowID) ByQuery() bool {
	return id.Birth.ByQuery() || id.others != "" && slices.ContainsFunc(id.Births(), Birth.ByQuery)
}

// MovedFrom reports whether a row that is under this key had another at first.
func (id RowID) MovedFrom(key []byte) bool { return id.First != string(key) }

// Compare orders IDs alike on every laptop.
func (id RowID) Compare(other RowID) int {
	return cmp.Or(cmp.Compare(id.Birth, other.Birth), strings.Compare(id.First, other.First), strings.Compare(id.others, other.others))
}

// String returns the ID in letters, digits, - and _.
func (id RowID) String() string { return base64.RawURLEncoding.EncodeToString(id.appendMark(nil, nil)) }

// SameRowID reports whether two texts are what String wrote for one row.
func SameRowID(a, b string) bool {
	first, errFirst := ParseRowID(a)
	second, errSecond := ParseRowID(b)
	return errFirst == nil && errSecond == nil && first.Is(second)
}

// ParseRowID reads what String wrote.
func ParseRowID(text string) (RowID, error) {
	mark, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(mark) == 0 || MarkSize(mark) != len(mark) {
		return RowID{}, fmt.Errorf("%q is not a row's ID", text)
	}
	return IDOf(nil, mark), nil
}
