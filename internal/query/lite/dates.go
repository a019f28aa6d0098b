package lite

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/sqltext"
)

var (
	errTimeZone = errors.New("'localtime' and 'utc' depend on the laptop's time zone: times are in UTC, so give an offset such as '+02:00'")
	errClock    = errors.New("it depends on the clock, so laptops would disagree about it")
)

// The guards are SQL functions that return their argument, or fail. guardEnd closes a call of either.
const (
	zoneGuard  = "trail_modifier"
	clockGuard = "trail_time"
	guardEnd   = "/*trail*/)"
)

// IsDateFunction reports whether a token has the name of one of SQLite's date functions.
func IsDateFunction(t sqltext.Token) bool {
	if t.Kind == sqltext.Quoted {
		t = sqltext.Token{Kind: sqltext.Word, Text: t.Unquoted()}
	}
	return t.Is("date", "time", "datetime", "julianday", "unixepoch", "strftime", "timediff")
}

// WithoutZone returns SQL in which no date function can read the laptop's time zone. What the text plainly asks for
// is an error here, and a modifier that is worked out later fails when it is used.
func WithoutZone(sql string) (string, error) { return guardDates(sql, false) }

// WithoutClock is WithoutZone, and keeps the date functions from the present time as well.
func WithoutClock(sql string) (string, error) { return guardDates(sql, true) }

// AsWritten takes out of an expression what WithoutZone put in. SQLite names a result's column for its expression.
func AsWritten(expr string) string {
	return strings.ReplaceAll(strings.ReplaceAll(expr, zoneGuard+"(", ""), guardEnd, "")
}

func guardDates(sql string, clock bool) (string, error) {
	var edits []sqltext.Edit
	guard := func(name string, arg []sqltext.Token) {
		if len(arg) > 1 || len(arg) == 1 && arg[0].Kind != sqltext.String && arg[0].Kind != sqltext.Number {
			from, to := arg[0].Pos, arg[len(arg)-1].End()
			edits = append(edits, sqltext.Edit{From: from, To: from, Text: name + "("}, sqltext.Edit{From: to, To: to, Text: guardEnd})
		}
	}
	tokens := sqltext.Tokens(sql)
	for i := range tokens {
		times, modifiers, ok := dateCall(tokens[i:])
		if !ok {
			continue
		}
		now := len(times) == 0 || slices.ContainsFunc(times, func(arg []sqltext.Token) bool { return meansNow(literal(arg)) })
		for n, arg := range modifiers {
			if word := literal(arg); meansZone(word) && (!now || n > 0 || !isWord(word, "utc")) { // 'now' is in UTC already
				return "", errTimeZone
			}
			guard(zoneGuard, arg)
		}
		if clock && now {
			return "", errClock
		} else if clock {
			for _, arg := range times {
				guard(clockGuard, arg)
			}
		}
	}
	slices.SortFunc(edits, func(a, b sqltext.Edit) int { return a.From - b.From })
	return sqltext.Splice(sql, edits), nil
}

// dateCall returns the arguments of the date function whose call the tokens start with, if they do.
func dateCall(tokens []sqltext.Token) (times, modifiers [][]sqltext.Token, ok bool) {
	if len(tokens) < 2 || tokens[1].Text != "(" || !IsDateFunction(tokens[0]) {
		return nil, nil, false
	}
	args, end := sqltext.List(tokens[2:]), 2
	for _, arg := range args {
		end += len(arg) + 1
	}
	if end+1 < len(tokens) && tokens[end].Is("AS") && tokens[end+1].Is("(", "NOT", "MATERIALIZED", "SELECT", "WITH", "VALUES") {
		return nil, nil, false // it names the columns of a view, or of a table in WITH
	}
	switch strings.ToLower(tokens[0].Unquoted()) {
	case "timediff":
		return args, nil, true
	case "strftime":
		args = args[min(1, len(args)):]
	}
	return args[:min(1, len(args))], args[min(1, len(args)):], true
}

func literal(arg []sqltext.Token) []byte {
	if len(arg) != 1 || arg[0].Kind != sqltext.String {
		return nil
	}
	return []byte(arg[0].Unquoted())
}

func meansNow(text []byte) bool  { return isWord(text, "now", "subsec", "subsecond") }
func meansZone(text []byte) bool { return isWord(text, "localtime", "utc") }

// isWord compares as the date functions do: in any letter case, and up to a NUL.
func isWord(text []byte, words ...string) bool {
	text, _, _ = bytes.Cut(text, []byte{0})
	return slices.ContainsFunc(words, func(word string) bool { return bytes.EqualFold(text, []byte(word)) })
}

func createGuards(conn *sqlite3.Conn) error {
	create := func(name string, refuses func([]byte) bool, why error) error {
		return conn.CreateFunction(name, 1, sqlite3.DETERMINISTIC|sqlite3.INNOCUOUS, func(ctx sqlite3.Context, arg ...sqlite3.Value) {
			if refuses(Read(arg[0]).Bytes()) {
				ctx.ResultError(why)
				return
			}
			ctx.ResultValue(arg[0])
		})
	}
	return errors.Join(create(zoneGuard, meansZone, errTimeZone), create(clockGuard, meansNow, errClock))
}
