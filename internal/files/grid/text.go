package grid

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
)

// Spool copies r to a file in dir, so that it can be read more than once. The file goes when done is called.
func Spool(dir string, r io.Reader) (data *io.SectionReader, done func(), err error) {
	file, err := os.CreateTemp(dir, "import-*.tmp")
	if err != nil {
		return nil, nil, err
	}
	done = func() {
		_ = file.Close()
		_ = os.Remove(file.Name())
	}
	size, err := io.Copy(file, r)
	if err != nil {
		done()
		return nil, nil, err
	}
	return io.NewSectionReader(file, 0, size), done, nil
}

// Text returns a text file in UTF-8 without a byte-order mark. A mark says which encoding the file is in, and
// otherwise Hints.Encoding does. None is ever guessed.
func (in Input) Text() (data *io.SectionReader, done func(), err error) {
	head := make([]byte, 8)
	if _, err := in.Data.ReadAt(head, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	from := unicode.UTF8
	switch has := func(mark string) bool { return bytes.HasPrefix(head, []byte(mark)) }; {
	case has("\xef\xbb\xbf"):
		return io.NewSectionReader(in.Data, 3, in.Data.Size()-3), func() {}, nil
	case has("\xff\xfe\x00\x00"), has("\x00\x00\xfe\xff"):
		from = utf32.UTF32(utf32.LittleEndian, utf32.ExpectBOM)
	case has("\xff\xfe"), has("\xfe\xff"):
		from = unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM)
	case in.Encoding != "":
		if from, err = htmlindex.Get(in.Encoding); err != nil {
			return nil, nil, fmt.Errorf("--encoding: %q is not known: try windows-1252, macintosh, utf-16le or shift_jis", in.Encoding)
		}
	}
	if from == unicode.UTF8 {
		return in.Data, func() {}, nil
	}
	// The decoders write U+FFFD for bytes that mean nothing. An encoding that can't hold that character never means it.
	_, unfit := from.NewEncoder().String("\ufffd")
	return Spool(in.TempDir, &strictText{from: from.NewDecoder().Reader(io.NewSectionReader(in.Data, 0, in.Data.Size())), lenient: unfit == nil, line: 1})
}

// strictText fails at the first replacement character, unless it is lenient.
type strictText struct {
	from    io.Reader
	lenient bool
	line    int
	matched int
}

func (s *strictText) Read(p []byte) (int, error) {
	const replacement = "\ufffd"
	n, err := s.from.Read(p)
	for i := 0; i < n && !s.lenient; i++ {
		if p[i] != replacement[s.matched] {
			s.matched = 0
		} else if s.matched++; s.matched == len(replacement) {
			return 0, fmt.Errorf("line %d is not in the encoding that --encoding names", s.line)
		}
		if p[i] == '\n' {
			s.line++
		}
	}
	return n, err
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
	return fmt.Errorf("line %d is not UTF-8 text, near %q: save the file as \"CSV UTF-8\", or name its encoding with --encoding, "+
		"such as windows-1252 (Excel on Windows), macintosh or utf-16le", lineAfter(data[:at]), data[max(at-12, 0):min(at+12, len(data))])
}
