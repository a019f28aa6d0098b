package value

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// isControl reports whether a character can drive a terminal, or change how the text around it reads.
func isControl(r rune) bool {
	return unicode.IsControl(r) || r >= 0x600 && unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// SpellOut writes escapes for control characters, but for those to keep, and for bytes that are not UTF-8.
func SpellOut(text, keep string) string {
	var out strings.Builder
	plain := 0 // where the text that needs no escape began
	for at := 0; at < len(text); {
		if ' ' <= text[at] && text[at] <= '~' { // most text, which needs no decoding
			at++
			continue
		}
		r, size := utf8.DecodeRuneInString(text[at:])
		if isControl(r) && !strings.ContainsRune(keep, r) || r == utf8.RuneError && size == 1 {
			out.WriteString(text[plain:at] + strings.Trim(strconv.QuoteToASCII(text[at:at+size]), `"`))
			plain = at + size
		}
		at += size
	}
	if plain == 0 {
		return text
	}
	return out.String() + text[plain:]
}
