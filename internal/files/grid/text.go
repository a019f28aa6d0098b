package grid

import (
	"bufio"
	"cmp"
	"io"
	"unicode/utf8"

	"tabletrail/internal/files/setting"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Text returns a text file in UTF-8 without a byte-order mark. A mark says which encoding the file is in, and
// otherwise Hints.Encoding does. None is ever guessed.
func (in Input) Text() (data *io.SectionReader, done func(), err error) {
	from, err := htmlindex.Get(cmp.Or(in.Encoding, "utf-8"))
	if err != nil {
		return nil, nil, setting.Errorf("%v: %q is not known: try windows-1252, macintosh, utf-16le or shift_jis", setting.Encoding, in.Encoding)
	}
	if from == unicode.UTF8 {
		from = encoding.Nop // which leaves bad bytes for the parsers to refuse by line
		if plain := withoutCopy(in.Data); plain != nil {
			return plain, func() {}, nil
		}
	}
	text := transform.NewReader(io.NewSectionReader(in.Data, 0, in.Data.Size()), unicode.BOMOverride(from.NewDecoder()))
	data, done, err = Spool(in.TempDir, text)
	if err != nil || from == encoding.Nop {
		return data, done, err
	}
	if line := undecodedLine(io.NewSectionReader(data, 0, data.Size())); line > 0 {
		done()
		return nil, nil, setting.Errorf("line %d is not in the encoding that %v names", line, setting.Encoding)
	}
	return data, done, nil
}

// withoutCopy returns UTF-8 text where it lies, since a copy would take half as long as the import. It returns nil
// for a file that may begin with the mark of another encoding.
func withoutCopy(data *io.SectionReader) *io.SectionReader {
	head := make([]byte, 4)
	n, _ := data.ReadAt(head, 0) // an error will come up again when the file is read
	switch first, size := utf8.DecodeRune(head[:n]); first {
	case utf8.RuneError:
		return nil
	case '\ufeff':
		return io.NewSectionReader(data, int64(size), data.Size()-int64(size))
	default:
		return data
	}
}

// undecodedLine returns the first line with U+FFFD, which a decoder writes for bytes that mean nothing, or zero.
func undecodedLine(text io.Reader) int {
	r := bufio.NewReader(text)
	for line := 1; ; {
		c, _, err := r.ReadRune()
		switch {
		case err != nil:
			return 0
		case c == utf8.RuneError:
			return line
		case c == '\n':
			line++
		}
	}
}

// EncodingError describes the first bytes in data that are not UTF-8. lineAfter returns the line that follows
// some of data.
func EncodingError(data []byte, lineAfter func(before []byte) int64) error {
	at := 0
	for at < len(data) {
		r, size := utf8.DecodeRune(data[at:])
		if r == utf8.RuneError && size == 1 {
			break
		}
		at += size
	}
	if at == len(data) {
		at = 0
	}
	return setting.Errorf("line %d is not UTF-8 text, near %q: save the file as \"CSV UTF-8\", or name its encoding with %v, "+
		"such as windows-1252 (Excel on Windows), macintosh or utf-16le",
		lineAfter(data[:at]), data[max(at-12, 0):min(at+12, len(data))], setting.Encoding)
}
