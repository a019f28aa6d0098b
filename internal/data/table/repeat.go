package table

import (
	"bytes"
	"regexp"
	"strconv"

	"tabletrail/internal/data/value"
)

// A RepeatKey is the key that form servers give a row of a repeat, such as uuid:7f/member[2]. It says only where the row
// stands, so it passes to the next row when that one is taken out.
type RepeatKey struct {
	// Submission is the key of the form's own row, and Siblings all that comes before the number.
	Submission, Siblings string
	Number               int
}

var repeatKey = regexp.MustCompile(`^(([^/]+)/.*)\[(\d+)\]$`)

// HasTextKey reports whether the table's key is one column of text, as a repeat's is.
func (l *Layout) HasTextKey() bool {
	return len(l.KeyColumns) == 1 && l.Columns[l.KeyColumns[0]].Type.Kind == value.KindText
}

// RepeatKey takes a key apart, if it is of that kind.
func (l *Layout) RepeatKey(key []byte) (RepeatKey, bool) {
	if !l.HasTextKey() || !bytes.Contains(key, []byte("[")) {
		return RepeatKey{}, false
	}
	row := l.NewRow()
	if row.Reset(key, nil) != nil {
		return RepeatKey{}, false
	}
	parts := repeatKey.FindStringSubmatch(string(row.Column(l.KeyColumns[0]).Bytes()))
	if parts == nil {
		return RepeatKey{}, false
	}
	number, err := strconv.Atoi(parts[3])
	return RepeatKey{Submission: parts[2], Siblings: parts[1], Number: number}, err == nil
}
