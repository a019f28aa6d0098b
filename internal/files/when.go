package files

import (
	"regexp"

	"tabletrail/internal/data/table"
)

// dateWord finds such a word in year, visit_day or eventDate.
var dateWord = regexp.MustCompile(`(^|[^\pL])(?i:year|yr|month|week|day|date|time|datetime|timestamp)($|[^\pL])|\p{Ll}(Year|Month|Week|Day|Date|Time)($|[^\p{Ll}])`)

// tellsWhen reports whether a column holds a date, a time or a part of one, by its type or by its name.
func tellsWhen(c *table.Column) bool { return isDated(c.Type.Kind) || dateWord.MatchString(c.Name) }
