// Package spelling reads numbers and dates as people write them, and says which readings a text allows, so that
// the caller can settle a whole file's conventions or refuse to guess.
package spelling

import (
	"bytes"
	"strconv"
)

// A Mark is the character before a number's fraction.
type Mark byte

// The marks. The other of the two may then divide thousands.
const (
	Point Mark = '.'
	Comma Mark = ','
	// Either is for a file in which both come before fractions, and neither divides thousands.
	Either Mark = '*'
)

// thousands are what may divide thousands, whatever the mark.
var thousands = [...]string{"\u00a0", "\u202f", "\u2009", " ", "'", "\u2019"}

func digitsAt(text []byte) int {
	n := 0
	for n < len(text) && isDigit(text[n]) {
		n++
	}
	return n
}

// AppendNumber appends text as a program would write the number: 1.234,5 under Comma is 1234.5.
// It reports false if text is no number under that mark.
func AppendNumber(dst, text []byte, mark Mark) ([]byte, bool) {
	dst, text = appendSign(dst, bytes.TrimSpace(text))
	n := digitsAt(text)
	grouped := 1 <= n && n <= 3 && text[0] != '0'
	dst = append(dst, text[:n]...)
	text = text[n:]
	if grouped && len(text) > 3 {
		dst, text = appendGroups(dst, text, mark)
	}
	if len(text) > 0 && text[0] == byte(mark) {
		fraction := digitsAt(text[1:])
		if fraction == 0 {
			return dst, false
		}
		dst = append(append(dst, '.'), text[1:1+fraction]...)
		text = text[1+fraction:]
		n += fraction
	}
	if len(text) > 1 && text[0]|0x20 == 'e' {
		if _, err := strconv.ParseInt(string(text[1:min(len(text), 6)]), 10, 16); err == nil && len(text) <= 5 {
			return append(append(dst, 'e'), text[1:]...), n > 0
		}
	}
	return dst, n > 0 && len(text) == 0
}

// appendGroups moves groups of three digits, all after the same divider, from text to dst.
func appendGroups(dst, text []byte, mark Mark) (digits, rest []byte) {
	divider := ","
	if mark == Comma {
		divider = "."
	}
	for _, d := range thousands {
		if bytes.HasPrefix(text, []byte(d)) {
			divider = d
		}
	}
	for bytes.HasPrefix(text, []byte(divider)) && digitsAt(text[len(divider):]) == 3 {
		dst = append(dst, text[len(divider):][:3]...)
		text = text[len(divider)+3:]
	}
	return dst, text
}

// storable says whether a number from AppendNumber would read the same once stored. Codes such as 007, +44 and
// 1E5, and numbers with more digits than a column keeps, would not.
func storable(number []byte) (ok, whole, long bool) {
	digits := bytes.TrimPrefix(number, []byte("-"))
	mantissa, exponent, scaled := bytes.Cut(digits, []byte("e"))
	switch {
	case digits[0] == '+', digits[0] == '0' && digitsAt(digits) > 1, scaled && digitsAt(exponent) > 0, string(number) == "-0":
		return false, false, false
	case digitsAt(digits) == len(digits):
		if len(digits) <= 15 {
			return true, true, false
		}
		_, err := strconv.ParseInt(string(number), 10, 64)
		return err == nil, true, true
	case !scaled && len(mantissa) <= 16:
		return true, false, false
	}
	f, err := strconv.ParseFloat(string(digits), 64)
	want := bytes.Trim(bytes.ReplaceAll(mantissa, []byte("."), nil), "0")
	got, _, _ := bytes.Cut(strconv.AppendFloat(nil, f, 'e', max(len(want)-1, 0), 64), []byte("e"))
	if err == nil && !bytes.Equal(bytes.Trim(bytes.ReplaceAll(got, []byte("."), nil), "0"), want) {
		got, _, _ = bytes.Cut(strconv.AppendFloat(nil, f, 'e', -1, 64), []byte("e"))
	}
	return err == nil && bytes.Equal(bytes.Trim(bytes.ReplaceAll(got, []byte("."), nil), "0"), want), false, false
}

// Rounded reports whether text is a long whole number as a spreadsheet abbreviates it, such as 1.23457E+14.
func Rounded(text []byte) bool { return hidesDigits(text, 11) }

// HidesDigits is Rounded for a number of any length, such as 1.23E+08.
func HidesDigits(text []byte) bool { return hidesDigits(text, 1) }

func hidesDigits(text []byte, leastExponent int) bool {
	mantissa, rest, found := bytes.Cut(text, []byte("E+"))
	if !found {
		return false
	}
	exponent, err := strconv.Atoi(string(bytes.TrimSpace(rest)))
	return err == nil && exponent >= leastExponent && len(bytes.TrimLeft(mantissa, " -"))-2 < exponent
}

// appendSign appends the sign that text starts with, if any, and returns the rest of the text.
func appendSign(dst, text []byte) (_, rest []byte) {
	if rest, ok := bytes.CutPrefix(text, []byte("\u2212")); ok {
		return append(dst, '-'), rest
	}
	if len(text) > 0 && (text[0] == '-' || text[0] == '+') {
		return append(dst, text[0]), text[1:]
	}
	return dst, text
}
