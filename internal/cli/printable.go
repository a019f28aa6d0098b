package cli

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// printable spells out the control characters in text, line ends and tabs aside, so that stored text can't drive a terminal.
func printable(text string) string { return spellOut(text, "\n\t") }

// oneLine is printable for text that must stay in its line and its column.
func oneLine(text string) string { return spellOut(text, "") }

// spellOut writes escapes for control characters, but for those to keep, and for bytes that are not UTF-8.
func spellOut(text, keep string) string {
	var out strings.Builder
	plain := 0 // where the text that needs no escape began
	for at := 0; at < len(text); {
		r, size := utf8.DecodeRuneInString(text[at:])
		control := unicode.IsControl(r) || r >= 0x600 && unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
		if control && !strings.ContainsRune(keep, r) || r == utf8.RuneError && size == 1 {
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
