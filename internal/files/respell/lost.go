package respell

import (
	"bytes"
	"regexp"
	"unicode"
	"unicode/utf8"

	"tabletrail/internal/data/value"
)

// longText is the length, in bytes, from which any text that has lost its end may have met a limit.
const longText = 32

// IsCutShort reports whether a text or a blob is the start of another, as a format with a limit leaves it.
// People shorten a name or a code by whole words or a letter or two, so that doesn't count.
func IsCutShort(was, is value.Value) bool {
	if was.Class() != is.Class() || was.Class() < value.ClassText {
		return false
	}
	start := is.Bytes()
	if was.Class() == value.ClassText {
		start = withoutMarkOfCut(start)
	}
	rest, isStart := bytes.CutPrefix(was.Bytes(), start)
	if !isStart || len(start) == 0 || len(bytes.TrimSpace(rest)) == 0 || was.Equal(is) {
		return false
	}
	last, _ := utf8.DecodeLastRune(start)
	next, _ := utf8.DecodeRune(rest)
	isInWord := isOfWord(last) && isOfWord(next) && utf8.RuneCount(rest) > 2
	return len(start) >= longText || isInWord || next == '\n' || next == '\r'
}

// withoutMarkOfCut takes off an ellipsis, or what stands for half a character.
func withoutMarkOfCut(text []byte) []byte {
	return bytes.TrimRight(bytes.TrimSuffix(text, []byte("...")), "…?\ufffd")
}

func isOfWord(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }

// sheetError matches #REF!, #N/A and their like in any language, LibreOffice's Err:502, and the #### of a narrow column.
var sheetError = regexp.MustCompile(`^(#[¡¿]?[\p{Lu}\p{Lo}][\p{Lu}\p{Lo}\p{Lm}\d/._ ]*[!?]|#\p{Lu}/\p{Lu}|#(NV|YOK|HIÁNYZIK|NENÍ_K_DISPOZICI|GETTING_DATA)|#{3,}|Err:\d{3})$`)

// IsSheetError reports whether a text is what a spreadsheet saves for a cell that has no result.
func IsSheetError(text []byte) bool {
	return len(text) > 2 && (text[0] == '#' || text[0] == 'E' && text[1] == 'r') && sheetError.Match(text)
}
