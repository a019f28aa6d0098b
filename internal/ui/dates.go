package ui

import (
	"cmp"
	"strings"
	"time"

	"tabletrail"
)

// yearsAhead is how far in the future a year of two digits may lie. Beyond that, 1-May-65 is as likely to be in 1965.
const yearsAhead = 10

func isDate(c tabletrail.Column) bool { return c.Type == "DATE" || c.Type == "TIMESTAMP" }

// plainDate respells a date that has only one reading. Text that is no date stays as it is.
func plainDate(c tabletrail.Column, text string) (string, error) {
	if _, err := c.Parse(text); err == nil {
		return text, nil
	}
	dayFirst, monthFirst := tabletrail.DateReadings(text)
	if dayFirst != "" && monthFirst != "" && dayFirst != monthFirst {
		return "", wrongValue(c, "%s can be read in two ways. Type %s or %s.", quoted(text), dayFirst, monthFirst)
	}
	date := cmp.Or(dayFirst, monthFirst)
	if date == "" {
		return text, nil
	}
	year, _, _ := strings.Cut(date, "-")
	if !strings.Contains(text, year) && date > time.Now().AddDate(yearsAhead, 0, 0).Format(time.DateOnly) {
		return "", wrongValue(c, "%s doesn't say its century. Type all four digits of the year.", quoted(text))
	}
	return date, nil
}

// settleDateOrder respells the dates of a pasted column that could be read in two ways, if its other dates show the
// order. Beside 31/01/2026, 03/04/2026 is in April.
func settleDateOrder(c tabletrail.Column, edits []rowEdit) {
	doubtful := map[*string][2]string{}
	var onlyDayFirst, onlyMonthFirst bool
	for _, edit := range edits {
		for _, typed := range edit.Cells {
			if typed.Column != c.Name || typed.Value == nil {
				continue
			}
			switch dayFirst, monthFirst := tabletrail.DateReadings(*typed.Value); {
			case dayFirst == monthFirst:
			case monthFirst == "":
				onlyDayFirst = true
			case dayFirst == "":
				onlyMonthFirst = true
			default:
				doubtful[typed.Value] = [2]string{dayFirst, monthFirst}
			}
		}
	}
	if onlyDayFirst == onlyMonthFirst {
		return
	}
	for text, readings := range doubtful {
		*text = readings[1]
		if onlyDayFirst {
			*text = readings[0]
		}
	}
}
