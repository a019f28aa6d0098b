package grid

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"tabletrail/internal/data/value"
)

// LabelName is the name under which a label is kept among a file's properties.
const LabelName = "tabletrail"

const labelFormat = 1

// A label is what an export says of itself, in the formats that have room for it.
type label struct {
	Format int `json:"format"`
	Origin
	Key   []string              `json:"key,omitempty"`
	Types map[string]value.Type `json:"types"`
}

// Label returns the table's origin, key and types as text.
func (t Table) Label() string {
	l := label{Format: labelFormat, Origin: t.Origin, Key: t.Key, Types: map[string]value.Type{}}
	for i, name := range t.Names {
		l.Types[name] = t.Types[i]
	}
	text, _ := json.Marshal(l) // it holds only strings and numbers
	return string(text)
}

// ReadLabel takes in what Table.Label wrote, if text is not empty.
func (f *File) ReadLabel(text string) {
	var l label
	if text == "" {
		return
	}
	if json.Unmarshal([]byte(text), &l) != nil || l.Format != labelFormat {
		f.Origin.Export = "unreadable" // so that it is not taken for a file that never was an export
		return
	}
	f.Origin = l.Origin
	f.Key = l.Key
	f.Types = append(f.Types, make([]value.Type, len(f.Names)-len(f.Types))...)
	for i, name := range f.Names {
		if t, ok := l.Types[name]; ok {
			f.Types[i] = t
		}
	}
}

// ErrTooLong marks a single row or value that is larger than any table holds.
var ErrTooLong = errors.New("one value or row is larger than 100 MB")

// A Leash is a reader for a decoder that buffers whole values. It fails once one has taken too much.
type Leash struct {
	io.Reader
	// Most is how many bytes a value may take. If it is zero, that is 100 MB.
	Most  int
	taken int
}

// Slacken says that the decoder has finished a value.
func (l *Leash) Slacken() { l.taken = 0 }

func (l *Leash) Read(p []byte) (int, error) {
	if l.Most > 0 && l.taken > l.Most {
		return 0, fmt.Errorf("one tag or text is larger than the limit of %d MB", l.Most>>20)
	}
	if l.taken > 100<<20 {
		return 0, ErrTooLong
	}
	n, err := l.Reader.Read(p[:min(len(p), 1<<20)])
	l.taken += n
	return n, err
}
