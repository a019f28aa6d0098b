package lite

import (
	"errors"
	"strings"

	"tabletrail/internal/sqltext"
)

// ErrTimeZone refuses a result that would differ between laptops.
var ErrTimeZone = errors.New("'localtime' and 'utc' depend on the laptop's time zone: times are in UTC, so give an offset such as '+02:00'")

// Dates says what some SQL asks of the date functions, as far as its text shows.
type Dates struct {
	Any   bool // it calls one
	Clock bool // it asks for the present time
	Zone  bool // it converts to or from the laptop's time zone
}

// DateCalls looks through tokens for calls of the date functions.
func DateCalls(tokens []sqltext.Token) (d Dates) {
	for i := 1; i < len(tokens); i++ {
		name := tokens[i-1]
		if tokens[i].Text != "(" || !name.Is("date", "time", "datetime", "julianday", "unixepoch", "strftime", "timediff") {
			continue
		}
		args := sqltext.List(tokens[i+1:])
		now := len(args) == 0 || len(args) == 1 && name.Is("strftime")
		for _, arg := range args {
			if len(arg) == 1 && arg[0].Kind == sqltext.String {
				word := strings.ToLower(arg[0].Unquoted())
				now = now || word == "now"
				d.Zone = d.Zone || word == "localtime" || word == "utc" && !now // 'now' is in UTC already
			}
		}
		d.Any, d.Clock = true, d.Clock || now
	}
	return d
}

// Unsteady reports whether a date function that is given this text reads the clock or the time zone.
func Unsteady(text string) bool {
	return strings.EqualFold(text, "now") || strings.EqualFold(text, "localtime") || strings.EqualFold(text, "utc")
}
