package origin

import (
	"bytes"
	"encoding/hex"
	"errors"
	"hash/fnv"
	"math/big"
	"math/bits"
	"strconv"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A label is a row's cell in the column trail_row. It names a Version, and the row's Place in that.
//
//	a whole table   v VERSION z ROW CHECK
//	some of it      w VERSION z COUNT z SHOWN z ROW z BEFORE z AFTER CHECK
//	VERSION         COMMIT (10) TABLE (4) EXPORT (6) [ROWS (6)]
//
// All of it is hexadecimal, written with consonants for digits. So no program takes a label for a number, a date or a
// formula, or counts it up when it fills a column, and to replace a word or a number all through a sheet leaves it alone.
const (
	commitSize = 10
	tableSize  = 4
	exportSize = 6
	rowsSize   = 6
	checkSize  = 3

	wholeLetter = 'v'
	partLetter  = 'w'
	divider     = 'z'

	digits    = "bcdfghjklmnpqrst"
	hexDigits = "0123456789abcdef"
)

// Computed is the label of a row that is no table's, as in a query with GROUP BY.
const Computed = "computed"

// ErrDamaged is the error for a text that is no label.
var ErrDamaged = errors.New("it is not as the export wrote it")

// A Version is what all the labels of one export say. Its texts are hexadecimal.
type Version struct {
	// Commit has the first digits of the commit that the export was written on. Table is a digest of the table's ID.
	Commit, Table string
	// Export is the export's random name.
	Export string
	// Rows has the first digits of the rows' root, if the commit doesn't have them.
	Rows string
	// Shown is set for a query, which may have only some rows. It has a bit for each of the table's columns that the query
	// showed unchanged, and Count is the number of its rows.
	Shown *big.Int
	Count int64
}

// A Place is a row's rank among all the table's, in the order of their keys.
type Place struct {
	Row int64
	// Before and After say how many rows a query left out on either side of it. So a file that has lost a few rows still
	// says which those were.
	Before, After int64
}

// Version returns what the labels of a whole table say. r is the record of that table alone.
func (r *Record) Version(l *table.Layout) Version {
	v := Version{Commit: r.Commit.String()[:commitSize], Table: TableDigest(l.ID), Export: r.Export}
	if !r.Committed {
		v.Rows = r.Rows.String()[:rowsSize]
	}
	return v
}

// TableDigest returns what a label has for a table.
func TableDigest(id table.ID) string { return chunk.Sum([]byte(id)).String()[:tableSize] }

func newExportID() string {
	random := chunk.Sum([]byte(NewID()))
	return hex.EncodeToString(random[:exportSize/2])
}

// IsPart reports whether the export is a query's.
func (v Version) IsPart() bool { return v.Shown != nil }

// transcribe writes the characters of one alphabet in another, and keeps the rest.
func transcribe(text, from, to string) string {
	return strings.Map(func(r rune) rune {
		if at := strings.IndexRune(from, r); at >= 0 {
			return rune(to[at])
		}
		return r
	}, text)
}

// A Labeller writes and reads the labels of one export. It is safe for concurrent use.
type Labeller struct {
	Version
	start []byte
	seed  uint64
}

// NewLabeller returns the labeller of a version.
func NewLabeller(v Version) *Labeller {
	fields := []string{string(wholeLetter) + v.Commit + v.Table + v.Export + v.Rows}
	if v.IsPart() {
		fields = []string{string(partLetter) + fields[0][1:], strconv.FormatInt(v.Count, 16), v.Shown.Text(16)}
	}
	start := []byte(transcribe(strings.Join(fields, string(divider)), hexDigits, digits) + string(divider))
	hash := fnv.New64a()
	hash.Write(start)
	return &Labeller{Version: v, start: start, seed: hash.Sum64()}
}

// Append appends a row's label.
func (l *Labeller) Append(dst []byte, p Place) []byte {
	dst = appendNumber(append(dst, l.start...), p.Row)
	if l.IsPart() {
		dst = appendNumber(append(dst, divider), p.Before)
		dst = appendNumber(append(dst, divider), p.After)
	}
	check := l.check(p)
	return append(dst, check[:]...)
}

func appendNumber(dst []byte, n int64) []byte {
	for shift := max(bits.Len64(uint64(n))-1, 0) &^ 3; shift >= 0; shift -= 4 {
		dst = append(dst, digits[n>>shift&15])
	}
	return dst
}

func (l *Labeller) check(p Place) [checkSize]byte {
	const mixer = 0x9e3779b97f4a7c15
	sum := l.seed
	for _, n := range [...]int64{p.Row, p.Before, p.After} {
		sum = (sum ^ uint64(n)) * mixer
		sum ^= sum >> 32
	}
	return [checkSize]byte{digits[sum&15], digits[sum>>4&15], digits[sum>>8&15]}
}

// Read returns the place that a label names, unless it is damaged or of another export.
func (l *Labeller) Read(label []byte) (p Place, ok bool) {
	const largest = 1 << 48
	rest, ok := bytes.CutPrefix(label, l.start)
	if !ok || len(rest) <= checkSize {
		return p, false
	}
	var numbers [3]int64
	at := 0
	for _, letter := range rest[:len(rest)-checkSize] {
		switch digit := strings.IndexByte(digits, letter); {
		case digit >= 0 && numbers[at] < largest:
			numbers[at] = numbers[at]<<4 | int64(digit)
		case letter == divider && l.IsPart() && at+1 < len(numbers):
			at++
		default:
			return p, false
		}
	}
	p = Place{Row: numbers[0], Before: numbers[1], After: numbers[2]}
	return p, l.check(p) == [checkSize]byte(rest[len(rest)-checkSize:])
}

// ReadLabel returns the labeller that wrote a label. The error is ErrDamaged.
func ReadLabel(label []byte) (*Labeller, error) {
	const partFields, nameSize = 6, commitSize + tableSize + exportSize
	if len(label) < nameSize || label[0] != wholeLetter && label[0] != partLetter {
		return nil, ErrDamaged
	}
	fields := strings.Split(transcribe(string(label[1:]), digits, hexDigits), string(divider))
	name := fields[0]
	if len(name) != nameSize && len(name) != nameSize+rowsSize {
		return nil, ErrDamaged
	}
	v := Version{Commit: name[:commitSize], Table: name[commitSize:][:tableSize], Export: name[nameSize-exportSize : nameSize], Rows: name[nameSize:]}
	if len(fields) == partFields {
		v.Count, _ = strconv.ParseInt(fields[1], 16, 64) // what is misread here fails the check
		v.Shown, _ = new(big.Int).SetString(fields[2], 16)
	}
	l := NewLabeller(v)
	if _, ok := l.Read(label); !ok {
		return nil, ErrDamaged
	}
	return l, nil
}
