// Package setting lets an error or a note name the options of an import that would settle it, without saying what the
// user calls them. The command line words a Setting as a flag, and the page as a field.
package setting

import (
	"fmt"
	"strings"
)

// A Setting is one option of an import or export, with the value that a message proposes for it, if any.
type Setting struct {
	// Name is in lower case, with hyphens between words.
	Name  string `json:"name"`
	Value string `json:"value,omitempty"`
}

// The settings that messages name.
var (
	Base         = Setting{Name: "base"}
	Column       = Setting{Name: "column"}
	Dates        = Setting{Name: "dates"}
	Decimal      = Setting{Name: "decimal"}
	Encoding     = Setting{Name: "encoding"}
	ExactKeys    = Setting{Name: "exact-keys"}
	Files        = Setting{Name: "files"}
	Format       = Setting{Name: "format"}
	HeaderLine   = Setting{Name: "header-line"}
	Ignore       = Setting{Name: "ignore"}
	Key          = Setting{Name: "key"}
	Lookup       = Setting{Name: "lookup"}
	MissingFiles = Setting{Name: "missing-files"}
	Null         = Setting{Name: "null"}
	Point        = Setting{Name: "point"}
	Private      = Setting{Name: "private"}
	Quotes       = Setting{Name: "quotes"}
	Rejects      = Setting{Name: "rejects"}
	Removed      = Setting{Name: "removed"}
	Replace      = Setting{Name: "replace"}
	Respelled    = Setting{Name: "respelled"}
	Reveal       = Setting{Name: "reveal"}
	SameAs       = Setting{Name: "same-as"}
	Separator    = Setting{Name: "separator"}
	Sheet        = Setting{Name: "sheet"}
	Skip         = Setting{Name: "skip"}
	Thousands    = Setting{Name: "thousands"}
	Source       = Setting{Name: "source"}
	Type         = Setting{Name: "type"}
	Update       = Setting{Name: "update"}
	Verbatim     = Setting{Name: "verbatim"}
)

// To returns the setting with a value.
func (s Setting) To(value any) Setting {
	s.Value = fmt.Sprint(value)
	return s
}

// String words the setting for a Go program, as in HeaderLine=3.
func (s Setting) String() string {
	var text string
	for word := range strings.FieldsFuncSeq(s.Name, func(r rune) bool { return r == '-' }) {
		text += strings.ToUpper(word[:1]) + word[1:]
	}
	if s.Value == "" {
		return text
	}
	return text + "=" + s.Value
}

// A Speller words a setting for one interface. A nil Speller is Setting.String.
type Speller func(Setting) string
