package tabletrail

import (
	"regexp"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/spelling"
)

// namedMonth matches the dates in which a year of two digits is plainly the year, such as 1-May-26.
var namedMonth = regexp.MustCompile(`^\s*(\d{1,2}[ -]?)?\pL{3}`)

// DateReadings reads a date as Import does, such as 31/01/2026 or 1-May-26, and spells it and any time of day after it
// in ISO 8601. It gives the reading with the day first and that with the month first. One that is no date is empty.
func DateReadings(text string) (dayFirst, monthFirst string) {
	read := func(order spelling.Order) string {
		iso, ok := spelling.AppendDate(nil, []byte(text), order, namedMonth.MatchString(text))
		if !ok {
			return ""
		}
		return string(iso)
	}
	return read(spelling.DayFirst), read(spelling.MonthFirst)
}

// EndOfSpan returns 15:30 for a text such as 2026-05-01 14:30-15:30, which SQL and Import refuse as a TIMESTAMP since its
// offset is more likely the time at which something ended. For any other text it returns "".
func EndOfSpan(text string) string { return value.EndOfSpan([]byte(text)) }
