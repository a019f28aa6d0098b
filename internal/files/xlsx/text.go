package xlsx

import (
	"bytes"
	"fmt"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// A character that XML can't hold is written as _x001B_, and so is the underscore of text that looks like that.
const escapeSize = len("_x0000_")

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
		dst, text = append(dst, text[:at]...), text[at:]
		r, ok := escapeAt(text)
		if !ok {
			dst, text = append(dst, '_'), text[1:]
			continue
		}
		text = text[escapeSize:]
		if low, ok := escapeAt(text); ok && utf16.DecodeRune(r, low) != utf8.RuneError {
			r, text = utf16.DecodeRune(r, low), text[escapeSize:]
		}
		dst = utf8.AppendRune(dst, r)
	}
}

// appendXML appends text that has no control characters as the content of an element or attribute.
func appendXML(dst []byte, text string) []byte {
	for _, r := range text {
		dst = appendRune(dst, r)
	}
	return dst
}

func appendRune(dst []byte, r rune) []byte {
	switch r {
	case '<':
		return append(dst, "&lt;"...)
	case '>':
		return append(dst, "&gt;"...)
	case '&':
		return append(dst, "&amp;"...)
	case '"':
		return append(dst, "&quot;"...)
	default:
		return utf8.AppendRune(dst, r)
	}
}

// appendEscaped appends any text as the content of a cell.
func appendEscaped(dst, text []byte) []byte {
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

// columnName returns the letters of column i, counting from 0.
func columnName(i int) string {
	if i < 26 {
		return string(rune('A' + i))
	}
	return columnName(i/26-1) + columnName(i%26)
}

// splitReference reads a cell's name, such as C7. The column counts from 0, and is -1 if the name is malformed.
func splitReference(name string) (column int, row int64) {
	n := 0
	for ; n < len(name) && n < 3 && name[n]|0x20-'a' < 26; n++ {
		column = column*26 + int(name[n]|0x20-'a') + 1
	}
	row, err := strconv.ParseInt(name[n:], 10, 32)
	if err != nil {
		return -1, 0
	}
	return column - 1, row
}
