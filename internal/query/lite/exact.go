package lite

import (
	"bytes"
	"cmp"
	"errors"
	"math/big"
	"regexp"
	"strconv"

	"github.com/ncruces/go-sqlite3"
)

const (
	// ExactOrder sorts texts that are numbers by their values, to the last digit, and other texts after them.
	ExactOrder = "TRAIL_EXACT"
	// NumberReader is the SQL function that makes a number of such a text, and returns any other value as it is.
	NumberReader = "trail_number"
	// ExactNullIf is nullif for values of which either may be a number as text.
	ExactNullIf = "trail_nullif"
)

var numeral = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d{1,4})?$`)

func createExact(conn *sqlite3.Conn) error {
	return errors.Join(
		conn.CreateCollation(ExactOrder, compareExact),
		conn.CreateFunction(NumberReader, 1, sqlite3.DETERMINISTIC|sqlite3.INNOCUOUS, readNumber),
		conn.CreateFunction(ExactNullIf, 2, sqlite3.DETERMINISTIC|sqlite3.INNOCUOUS, exactNullIf),
	)
}

func compareExact(a, b []byte) int {
	switch isFirstNumber, isSecondNumber := numeral.Match(a), numeral.Match(b); {
	case !isFirstNumber && !isSecondNumber:
		return bytes.Compare(a, b)
	case !isFirstNumber:
		return 1
	case !isSecondNumber:
		return -1
	}
	if order := cmp.Compare(nearestReal(a), nearestReal(b)); order != 0 {
		return order
	}
	return exactValue(a).Cmp(exactValue(b))
}

func nearestReal(number []byte) float64 {
	nearest, _ := strconv.ParseFloat(string(number), 64) // one that is too large gives an infinity
	return nearest
}

func exactValue(number []byte) *big.Rat {
	exact := new(big.Rat)
	exact.SetString(string(number))
	return exact
}

func readNumber(ctx sqlite3.Context, arg ...sqlite3.Value) {
	if arg[0].Type() != sqlite3.TEXT || !numeral.Match(arg[0].RawText()) {
		ctx.ResultValue(arg[0])
	} else if whole, err := strconv.ParseInt(arg[0].Text(), 10, 64); err == nil {
		ctx.ResultInt64(whole)
	} else {
		ctx.ResultFloat(nearestReal(arg[0].RawText()))
	}
}

func exactNullIf(ctx sqlite3.Context, arg ...sqlite3.Value) {
	first, isFirstSpelled := spelling(arg[0])
	second, isSecondSpelled := spelling(arg[1])
	if isFirstSpelled && isSecondSpelled && compareExact(first, second) == 0 {
		ctx.ResultNull()
	} else {
		ctx.ResultValue(arg[0])
	}
}

// spelling returns a text or a number as text. It reports false for any other value.
func spelling(v sqlite3.Value) ([]byte, bool) {
	switch v.Type() {
	case sqlite3.INTEGER:
		return strconv.AppendInt(nil, v.Int64(), 10), true
	case sqlite3.FLOAT:
		return strconv.AppendFloat(nil, v.Float(), 'g', -1, 64), true
	case sqlite3.TEXT:
		return []byte(v.Text()), true
	default:
		return nil, false
	}
}
