package xlsx

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"tabletrail/internal/files/grid"
)

// A character that XML can't hold is written as _x001B_, and so is the underscore of text that looks like that.
const escapeSize = len("_x0000_")

// escapedNullRow spells the text \N so that it is not taken for grid.NullRow.
const escapedNullRow = "_x005C_N"

func escapeAt(text []byte) (r rune, ok bool) {
	if len(text) < escapeSize || text[0] != '_' || text[1] != 'x' || text[escapeSize-1] != '_' {
		return 0, false
	}
	n, err := strconv.ParseUint(string(text[2:escapeSize-1]), 16, 16)
	return rune(n), err == nil
}

func appendUnescaped(dst, text []byte) []byte {
	for {
		at := bytes.Index(text, []byte("_x"))
		if at < 0 {
			return append(dst, text...)
		}
		dst = append(dst, text[:at]...)
		text = text[at:]
		r, ok := escapeAt(text)
		if !ok {
			dst = append(dst, '_')
			text = text[1:]
			continue
		}
		text = text[escapeSize:]
		if low, ok := escapeAt(text); ok && utf16.DecodeRune(r, low) != utf8.RuneError {
			r = utf16.DecodeRune(r, low)
			text = text[escapeSize:]
		}
		dst = utf8.AppendRune(dst, r)
	}
}

func appendRune(dst []byte, r rune) []byte {
	switch r {
	case '<':
		return append(dst, "&lt;"...)
	case '>':
		return append(dst, "&gt;"...)
	case '&':
		return append(dst, "&amp;"...)
	default:
		return utf8.AppendRune(dst, r)
	}
}

// appendEscaped appends any text as the content of a cell.
func appendEscaped(dst, text []byte) []byte {
	if !slices.ContainsFunc(text, func(c byte) bool { return c-'a' > 'z'-'a' }) { // as in a label
		return append(dst, text...)
	}
	for at, r := range string(text) {
		if r < ' ' && r != '\t' && r != '\n' || r == 0xfffe || r == 0xffff || r == '_' && startsEscape(text[at:]) {
			dst = fmt.Appendf(dst, "_x%04X_", r)
		} else {
			dst = appendRune(dst, r)
		}
	}
	return dst
}

// startsEscape doesn't look for the closing underscore, since an escape that follows would supply one.
func startsEscape(text []byte) bool {
	if len(text) < escapeSize || text[1] != 'x' {
		return false
	}
	_, ok := escapeAt(append(bytes.Clone(text[:escapeSize-1]), '_'))
	return ok
}

// maxStrings is the most text that a workbook's cells may share, in bytes.
const maxStrings = 512 << 20

// sharedStrings are the texts that cells refer to by number.
type sharedStrings struct {
	data []byte
	ends []int32
}

func (s *sharedStrings) read(a archive, part string) error {
	var text richText
	return a.stream(part, func(token xml.Token) error {
		text.take(token)
		if end, ok := token.(xml.EndElement); ok && end.Name.Local == "si" {
			s.data = appendUnescaped(s.data, text.data)
			s.ends = append(s.ends, int32(len(s.data)))
			text.reset()
		}
		if len(s.data)+len(text.data)+4*len(s.ends) > maxStrings {
			return fmt.Errorf("the workbook has more than %d MB of text: save it as CSV", maxStrings>>20)
		}
		return nil
	})
}

func (s *sharedStrings) at(index []byte) ([]byte, error) {
	i, err := strconv.Atoi(string(bytes.TrimSpace(index)))
	switch {
	case err != nil || i < 0 || i >= len(s.ends):
		return nil, fmt.Errorf("it refers to the text %s, which the workbook lacks", grid.Show(index))
	case i == 0:
		return s.data[:s.ends[0]], nil
	default:
		return s.data[s.ends[i-1]:s.ends[i]], nil
	}
}

// richText gathers the text of <t> and <v> elements, without the readings that Japanese workbooks add in <rPh>.
// Where a cell has both inline text and a value, the text counts.
type richText struct {
	data                     []byte
	inside, phonetic, inline bool
}

func (t *richText) reset() { *t = richText{data: t.data[:0]} }

func (t *richText) take(token xml.Token) {
	switch token := token.(type) {
	case xml.StartElement:
		switch token.Name.Local {
		case "is":
			*t = richText{data: t.data[:0], inline: true}
		case "rPh":
			t.phonetic = true
		case "t":
			t.inside = !t.phonetic
		case "v":
			t.inside = !t.inline
		}
	case xml.EndElement:
		t.inside = false
		t.phonetic = t.phonetic && token.Name.Local != "rPh"
	case xml.CharData:
		if t.inside {
			t.data = append(t.data, token...)
		}
	}
}
