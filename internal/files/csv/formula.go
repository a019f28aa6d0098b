package csv

import (
	"bytes"
	"iter"
	"regexp"
)

// A spreadsheet may divide a line at another separator than the file's, and then heeds no quotes. So a formula can
// start after any separator or line end in a text, and each gets an apostrophe before it.

// calls are the signs by which a formula can call something.
const calls = "(|!"

const separators = ",;\t\r\n"

// isFormula reports whether a spreadsheet would run text, once any apostrophes before it are gone. Text such as
// "-5 to 10" or "@home" can call nothing, and is left alone.
func isFormula(text []byte) bool {
	if len(text) < 2 || text[0] > '@' || text[0]-'0' <= 9 {
		return false
	}
	start := trimGuards(text)
	isSignedWord := len(start) > 1 && (start[0] == '+' || start[0] == '-') && start[1]|0x20-'a' < 26
	return isSignedWord && !closesQuote.Match(start) || startsFormula(start, bytes.ContainsAny(text, calls))
}

// closesQuote matches a text with an apostrophe that may end a quotation, so that the one before '+ve' is no guard. It
// comes before any separator, and is neither inside a word nor in a formula's string.
var closesQuote = regexp.MustCompile(`^[^"` + separators + `]*'(\PL|$)`)

func trimGuards(text []byte) []byte { return bytes.TrimLeft(text, "'\" \t\r\n") }

func startsFormula(start []byte, mayCall bool) bool {
	return len(start) > 1 && (start[0] == '=' || mayCall && bytes.ContainsAny(start[:1], "+-@"))
}

// parts yields a text in pieces that end with a separator or a line end, and whether a formula starts with each.
func parts(text []byte) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		lastCall := bytes.LastIndexAny(text, calls)
		for start := 0; start < len(text); {
			part := text[start:]
			if end := bytes.IndexAny(part, separators); end >= 0 {
				part = part[:end+1]
			}
			if !yield(part, start == 0 && isFormula(text) || startsFormula(trimGuards(part), start < lastCall)) {
				return
			}
			start += len(part)
		}
	}
}

func hasFormula(text []byte) bool {
	if !bytes.ContainsAny(text, "=+-@") {
		return false
	}
	for _, runs := range parts(text) {
		if runs {
			return true
		}
	}
	return false
}

// Guard returns a text with an apostrophe before each formula, which Open takes off again. Inside a text people write one
// themselves, as in 'x','=y'. That one is left alone, and a formula with none gets two.
func Guard(text []byte) (guarded []byte) {
	for part, runs := range parts(text) {
		switch own := apostrophes(part); {
		case !runs, guarded != nil && own == 1:
		case guarded != nil && own == 0:
			guarded = append(guarded, "''"...)
		default:
			guarded = append(guarded, '\'')
		}
		guarded = append(guarded, part...)
	}
	return guarded
}

func apostrophes(part []byte) int { return len(part) - len(bytes.TrimLeft(part, "'")) }

// Misread returns what Open makes of a text that 0.3.0 exported. That release guarded a formula only at the very start.
func Misread(text []byte) []byte {
	if startsFormula(bytes.TrimLeft(text, "' \t\r\n"), bytes.ContainsAny(text, calls)) {
		text = append([]byte("'"), text...)
	}
	return withoutGuards(text)
}

// withoutGuards undoes Guard.
func withoutGuards(text []byte) []byte {
	plain := make([]byte, 0, len(text))
	for part, runs := range parts(text) {
		switch own := apostrophes(part); {
		case !runs, own == 0, len(plain) > 0 && own == 1:
		case len(plain) > 0 && own == 2:
			part = part[2:]
		default:
			part = part[1:]
		}
		plain = append(plain, part...)
	}
	return plain
}
