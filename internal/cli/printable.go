package cli

import (
	"strconv"
	"strings"
	"unicode"
)

// printable spells out the control characters in text, line ends and tabs aside, so that stored text can't drive a terminal.
func printable(text string) string {
	var out strings.Builder
	for _, r := range text {
		if (unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r)) && r != '\n' && r != '\t' {
			out.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			out.WriteRune(r)
		}
	}
	return out.String()
}
