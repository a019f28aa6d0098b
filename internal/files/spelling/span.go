package spelling

import (
	"bytes"
	"time"
)

// IsSpan reports whether a text ends with two times of day, the later one last, as in 2026-05-01 10:30-11:30. The second
// could be read as an offset from UTC.
func IsSpan(text []byte) bool {
	const clock = "15:04"
	dash := bytes.LastIndexByte(text, '-')
	if dash < 0 || bytes.Count(text, []byte(":")) != 2 {
		return false
	}
	before := bytes.TrimSpace(text[:dash])
	end, err := time.Parse(clock, string(bytes.TrimSpace(text[dash+1:])))
	if err != nil {
		return false
	}
	start, err := time.Parse(clock, string(before[bytes.LastIndexByte(before, ' ')+1:]))
	return err == nil && end.After(start)
}
