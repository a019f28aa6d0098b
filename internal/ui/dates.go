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
		return text, refuseSpan(c, text)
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
	return date, refuseSpan(c, date)
}

// plainMoment respells a day that has one reading, and any time after a comma, as in "8 Jan 2027, 14:30". Other text stays as it is.
func plainMoment(text string) string {
	day, clock, _ := strings.Cut(text, ", ")
	dayFirst, monthFirst := tabletrail.DateReadings(day)
	date := cmp.Or(dayFirst, monthFirst)
	if len(date) != len(time.DateOnly) || monthFirst != "" && monthFirst != date {
		return text
	}
	return strings.TrimSpace(date + " " + clock)
}

// refuseSpan refuses a timestamp such as 2026-05-01 14:30-15:30, whose offset is more likely the time at which something ended.
func refuseSpan(c tabletrail.Column, text string) error {
	end := tabletrail.EndOfSpan(text)
	if end == "" {
		return nil
	}
	return wrongValue(c, "%s looks like a span of time. Type one moment, and give its seconds if -%s is its offset from UTC.", quoted(text), end)
}

// wholeDay returns the filters that a filter stands for. In a column of moments, a day without a time means all of that day.
func wholeDay(c tabletrail.Column, f tabletrail.Filter) ([]tabletrail.Filter, error) {
	if c.Plain().Type != "TIMESTAMP" || strings.Contains(f.Value, ":") || !comparesValues(f) {
		return []tabletrail.Filter{f}, nil
	}
	midnight, err := parseCell(c, &f.Value)
	if err != nil {
		return nil, err
	}
	day := midnight.Text()[:len(time.DateOnly)]
	from := tabletrail.Filter{Column: f.Column, Op: "at-least", Value: day}
	until := tabletrail.Filter{Column: f.Column, Op: "at-most", Value: day + " 23:59:59.999999999"}
	switch f.Op {
	case "is":
		return []tabletrail.Filter{from, until}, nil
	case "at-most":
		return []tabletrail.Filter{until}, nil
	case "is-not":
		return nil, wrongValue(c, "%s has times too, so a whole day can't be left out. Filter for the days before it, or after it.", c.Name)
	default:
		return []tabletrail.Filter{f}, nil
	}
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
