package value

import (
	"bytes"
	"fmt"
	"regexp"
)

// timeAndOffset matches the end of a timestamp that has no seconds, and whose offset is behind UTC.
var timeAndOffset = regexp.MustCompile(`(?:^|\s)(\d\d?:\d\d)\s*-\s*(\d\d?):?(\d\d)?$`)

// loggedOffset matches an offset as programs write it, and as nobody writes the end of a span: 03:00 -0500.
var loggedOffset = regexp.MustCompile(` -\d{4}$`)

// FurthestBehind is the most that any place is behind UTC.
const FurthestBehind = "12:00"

// EndOfSpan returns 15:30 for a text such as 2026-05-01 14:30-15:30, whose offset is more likely the time at which
// something ended. For any other text it returns "".
func EndOfSpan(text []byte) string {
	if colon := bytes.IndexByte(text, ':'); colon < 0 || bytes.LastIndexByte(text, '-') < colon {
		return ""
	}
	text = bytes.Join(bytes.Fields(text), []byte(" ")) // which knows every kind of space
	times := timeAndOffset.FindSubmatch(text)
	if times == nil {
		return ""
	}
	start := fmt.Sprintf("%05s", times[1])
	end := fmt.Sprintf("%02s:%02s", times[2], times[3])
	if end <= FurthestBehind && (end <= start || loggedOffset.Match(text)) {
		return ""
	}
	return end
}

// RefuseSpan returns an error for a text that has an EndOfSpan.
func RefuseSpan(text []byte) error {
	if EndOfSpan(text) == "" {
		return nil
	}
	return fmt.Errorf("%.60s looks like a span of time: write one moment, with its seconds if it ends in an offset from UTC", TextBytes(text))
}
