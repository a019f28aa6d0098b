package respell

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// shortensTime reports whether a timestamp is another without its last digits.
func (m Medium) shortensTime(was, is string) bool {
	before, err := time.Parse(time.DateTime, was)
	if err != nil {
		return false
	}
	after, err := time.Parse(time.DateTime, is)
	if err != nil {
		return false
	}
	for _, unit := range [...]time.Duration{time.Microsecond, time.Millisecond, time.Second} {
		if after.Equal(before.Truncate(unit)) || after.Equal(before.Round(unit)) {
			return true
		}
	}
	return m == Delimited && after.Equal(before.Truncate(time.Minute))
}

// A moment is a text that a program may take for a date, a time of day or both.
type moment struct {
	date  []int // its two or three numbers, as they were written
	clock [3]int
	// shape is the text without its digits, and with M for a month's name.
	shape string
	// isForeign says that the month's name is not English.
	isForeign bool
}

// bareHour matches a time such as 10 pm.
var bareHour = regexp.MustCompile(`^(\d|1[0-2])( ?[ap]m)$`)

// readMoment returns false for a text that no program would take for one.
func readMoment(text string) (m moment, ok bool) {
	const longest = 40
	if len(text) > longest {
		return m, false
	}
	clockParts := 0
	for previous, rest := "", bareHour.ReplaceAllString(strings.ToLower(text), "$1:00$2"); rest != ""; {
		token := firstToken(rest)
		rest = rest[len(token):]
		number, err := strconv.Atoi(token)
		switch month := max(monthOf(token), foreignMonths[token]); {
		case err == nil && (previous == ":" || strings.HasPrefix(rest, ":")) && clockParts < len(m.clock):
			m.clock[clockParts] = number
			clockParts++
		case err == nil:
			m.date = append(m.date, number)
		case month > 0:
			m.date = append(m.date, month)
			m.shape += "M"
			m.isForeign = monthOf(token) == 0
		case clockParts > 0 && (token == "am" || token == "pm"):
			m.clock[0] %= 12
			if token == "pm" {
				m.clock[0] += 12
			}
			m.shape += token
		case len(token) == 1 && strings.ContainsAny(token, "-/.,: tz"):
			m.shape += token
		default:
			return m, false
		}
		previous = token
	}
	return m, m.isPlausible(clockParts)
}

func (m moment) isPlausible(clockParts int) bool {
	if len(m.date) == 0 {
		return clockParts > 1
	}
	isNumber := m.shape == "." || m.shape == ","
	return len(m.date) > 1 && len(m.date) <= 3 && !isNumber && !slices.Contains(m.date, 0) && slices.Min(m.date) <= 12
}

// firstToken returns the digits or the letters that a text starts with, or else its first byte.
func firstToken(text string) string {
	for _, belongs := range [...]func(rune) bool{unicode.IsDigit, unicode.IsLetter} {
		if rest := strings.TrimLeftFunc(text, belongs); rest != text {
			return text[:len(text)-len(rest)]
		}
	}
	return text[:1]
}

func monthOf(word string) int {
	for month := time.January; month <= time.December && len(word) >= 3; month++ {
		if strings.HasPrefix(strings.ToLower(month.String()), word) {
			return int(month)
		}
	}
	return 0
}

// isSameMoment reports whether two texts are one date or time, and the second is as a program writes it.
func (m Medium) isSameMoment(was, is string) bool {
	before, ok := readMoment(was)
	if !ok {
		return false
	}
	after, ok := readMoment(fromJapanese(is))
	switch {
	case !ok, isTranslated(before, after):
		return false
	case after.clock != before.clock && after.clock != [3]int{before.clock[0], before.clock[1]}:
		return false
	case after.shape == before.shape && len(after.date) == len(before.date): // only zeros may differ: 4-3 for 3-4 is an edit
		return len(after.date) != 2 && after.clock == before.clock && slices.EqualFunc(before.date, after.date, isSameYear)
	case len(after.date) == 0:
		return len(before.date) == 0
	case len(after.date) == 2 && !slices.Contains([]string{"-M", "M-", "-M.", ". M"}, after.shape): // as in 4-Mar or 03. Apr
		return false
	case m != Typed && isPutInISOOrder(before, after): // which a workbook's dates always are
		return false
	}
	return hasDateOf(after, before)
}

func isPutInISOOrder(before, after moment) bool {
	return after.date[0] > 31 && len(before.date) == 3 && before.date[0] <= 31
}

// isTranslated reports whether a month's name has changed its language in a way that no program does.
func isTranslated(before, after moment) bool {
	return before.isForeign && strings.Contains(after.shape, "M") || after.isForeign && len(after.date) != 2
}

var japaneseDay = regexp.MustCompile(`^(\d\d?)月(\d\d?)日$`)

// fromJapanese returns a day such as 1月3日 as an English spreadsheet writes it, and any other text as it is.
func fromJapanese(text string) string {
	parts := japaneseDay.FindStringSubmatch(text)
	if parts == nil {
		return text
	}
	month, _ := strconv.Atoi(parts[1]) // which is digits
	return parts[2] + "-" + time.Month(month).String()
}

// isWrittenFor reports whether a date has a shape that programs write. One that adds a number to another writes no spaces.
func (m moment) isWrittenFor(before moment) bool {
	isCompact := slices.ContainsFunc([]string{"//", "--", "..", "-M-"}, func(shape string) bool { return strings.HasPrefix(m.shape, shape) })
	return len(m.date) < 3 || isCompact || len(before.date) == 3 && strings.Contains(m.shape, "M")
}

// hasDateOf reports whether one date has all the numbers of another. A program may have added this year, or the first of the month.
func hasDateOf(after, before moment) bool {
	rest := slices.Clone(after.date)
	for _, number := range before.date {
		at := slices.IndexFunc(rest, func(n int) bool { return isSameYear(number, n) })
		if at < 0 {
			return false
		}
		rest = slices.Delete(rest, at, at+1)
	}
	return len(before.date) > 0 && after.isWrittenFor(before) && (len(rest) == 0 || mayAdd(rest[0], before))
}

// mayAdd reports whether a program may complete a date with a number. The clock is not asked, so any year of ours will do.
func mayAdd(number int, before moment) bool {
	const firstYear, lastYear = 2020, 2068
	isYear := firstYear <= number && number <= lastYear || firstYear%100 <= number && number <= lastYear%100
	mayHaveYear := slices.Max(before.date) > 12 || strings.Contains(before.shape, "M")
	return number == 1 && mayHaveYear || isYear && slices.Max(before.date) <= 31
}

// isSameYear reports whether two numbers are equal, or a year has lost or gained its century. No program puts a year of
// two digits before 1930.
func isSameYear(was, is int) bool {
	return was == is || was >= 1900 && was%100 == is || is >= 1930 && is%100 == was
}

// instantLayouts are those of ISO 8601, with and without its separators.
var instantLayouts = [...]string{
	time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04Z07:00",
	"20060102T150405", "20060102T150405Z0700", "20060102T150405Z07", "20060102T1504", "20060102T1504Z0700",
	"20060102T15:04:05", "20060102T15:04", "2006-01-02T150405", "2006-01-02T1504", "2006-01-02T15", "20060102T15",
}

func readInstant(text string) (time.Time, bool) {
	text = strings.Replace(text, " ", "T", 1)
	if at := strings.IndexByte(text, 'T'); at != len("20060102") && at != len(time.DateOnly) {
		return time.Time{}, false
	}
	for _, layout := range instantLayouts {
		if instant, err := time.Parse(layout, text); err == nil {
			return instant, true
		}
	}
	return time.Time{}, false
}

// isSameInstant reports whether a time has been put in UTC and spelled in full, as readr or pyarrow writes it.
func isSameInstant(was, is string) bool {
	if text, ok := strings.CutSuffix(is, "+00:00"); ok && strings.Contains(text, " ") {
		is = strings.Replace(text, " ", "T", 1) + "Z"
	}
	after, err := time.Parse(time.RFC3339, is)
	if err != nil || !strings.HasSuffix(is, "Z") {
		return false
	}
	before, ok := readInstant(was)
	return ok && (after.Equal(before) || after.Equal(before.Truncate(time.Second)))
}

// fraction matches the seconds of a time that has a fraction of one.
var fraction = regexp.MustCompile(`(\d:\d\d)\.\d+`)

// isPadded reports whether a time has only got more zeros at the end of its fraction of a second.
func isPadded(was, is string) bool {
	if len(is) <= len(was) {
		return false
	}
	at := fraction.FindStringIndex(was)
	return at != nil && is == was[:at[1]]+strings.Repeat("0", len(is)-len(was))+was[at[1]:]
}

// lap matches minutes and seconds with a fraction, without the zeros that a spreadsheet adds.
var lap = regexp.MustCompile(`^(?:00:)?0?(\d\d?:\d\d)(\.\d+?)0*$`)

// isSameLap reports whether a time such as 1:30.5 has only got more zeros, or has been taken for hours and minutes as readr does.
func isSameLap(was, is string) bool {
	before := lap.FindStringSubmatch(was)
	if before == nil {
		return false
	}
	after := lap.FindStringSubmatch(is)
	return after != nil && slices.Equal(before[1:], after[1:]) || is == fmt.Sprintf("%05s:00", before[1])
}

// blurMoment returns what a program keeps of a date or a time: two numbers of the date in either order, and the minute.
// It may add a year, or shorten one.
func blurMoment(text string) (form string, ok bool) {
	if instant, isInstant := readInstant(text); isInstant {
		text = instant.UTC().Format(time.DateTime)
	}
	if strings.Contains(text, ":") {
		text = fraction.ReplaceAllString(text, "$1")
	}
	m, ok := readMoment(text)
	if !ok {
		return "", false
	}
	var first, second int
	if date := m.date; len(date) > 0 {
		if len(date) == 3 && date[0] > 31 {
			date = date[1:]
		}
		first, second = date[0]%100, date[1]%100
	}
	return fmt.Sprint(min(first, second), max(first, second), m.clock[0], m.clock[1]), true
}
