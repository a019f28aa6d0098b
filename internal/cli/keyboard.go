package cli

import (
	"bytes"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// Package term drops U+FFFD, and takes control characters for keys that edit the line. So in a paste they pass
// through it as the 32 noncharacters that start here. U+FFFD has the place of NUL.
const firstStandIn = '\uFDD0'

// alwaysKeys are the control characters that mean the same in a paste: Ctrl-A to Ctrl-F, backspace, tab, enter, escape,
// and Ctrl-N, P, T, U and W. Texts don't have those, and over a slow link typed keys arrive together too.
const alwaysKeys = "\x00\x01\x02\x03\x04\x05\x06\b\t\n\r\x1b\x0e\x10\x14\x15\x17"

// A keyboard is the terminal, where Ctrl-C drops what has been typed rather than end the shell.
type keyboard struct {
	io.Reader
	io.Writer
	interrupted bool
}

func newKeyboard(in io.Reader, out io.Writer) *keyboard {
	keys := &pasteWatch{Reader: in}
	return &keyboard{Reader: transform.NewReader(keys, runes.Map(keys.toStandIn)), Writer: out}
}

func (k *keyboard) Read(p []byte) (int, error) {
	n, err := k.Reader.Read(p)
	if i := bytes.IndexByte(p[:n], 'C'&0x1f); i >= 0 {
		k.interrupted = true
		return copy(p, "\r"), err
	}
	return n, err
}

// A pasteWatch tells a paste from typing, in which each control key comes alone.
type pasteWatch struct {
	io.Reader
	pasted bool
}

func (w *pasteWatch) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	w.pasted = bytes.ContainsFunc(p[:n], func(r rune) bool { return r >= ' ' })
	return n, err
}

func (w *pasteWatch) toStandIn(r rune) rune {
	switch {
	case r == utf8.RuneError:
		return firstStandIn
	case r < ' ' && w.pasted && !strings.ContainsRune(alwaysKeys, r):
		return firstStandIn + r
	}
	return r
}

func fromStandIn(r rune) rune {
	switch {
	case r == firstStandIn:
		return utf8.RuneError
	case r > firstStandIn && r < firstStandIn+' ':
		return r - firstStandIn
	}
	return r
}

// keepKey puts in the line the keys that package term would drop: a tab, and the one that follows 4,096 others.
// Past that one it takes them again.
func keepKey(line string, at int, key rune) (newLine string, newAt int, kept bool) {
	const fullLine = 4096
	isText := key >= ' ' && utf8.ValidRune(key)
	if key == '\t' || isText && utf8.RuneCountInString(line) == fullLine {
		return line[:at] + string(key) + line[at:], at + utf8.RuneLen(key), true
	}
	return "", 0, false
}
