package files

import (
	"regexp"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/spelling"
)

// dateWord finds such a word in year, visit_day or eventDate.
var dateWord = regexp.MustCompile(`(^|[^\pL])(?i:year|yr|month|week|day|date|time|datetime|timestamp)($|[^\pL])|\p{Ll}(Year|Month|Week|Day|Date|Time)($|[^\p{Ll}])`)

// rateWord finds the per in catch_per_day or catchPerDay.
var rateWord = regexp.MustCompile(`(^|[^\pL])(?i:per)[^\pL]|\p{Ll}Per\p{Lu}`)

// tellsWhen reports whether a column holds a date, a time or a part of one, by its type or by its name. A column of
// fractions holds a measurement, such as soak_time, unless the word is its whole name.
func tellsWhen(c *table.Column) bool {
	if c.Type.Kind == value.KindReal || c.Type.Kind == value.KindDecimal {
		return dateWord.FindString(c.Name) == c.Name
	}
	return isDated(c.Type.Kind) || dateWord.MatchString(c.Name) && !rateWord.MatchString(c.Name)
}

// isWrittenDate reports whether a value is a text that reads as a date, with or without a time.
func isWrittenDate(v value.Value) bool {
	return v.Class() == value.ClassText && spelling.Classify(v.Bytes())&spelling.Dates != 0
}
