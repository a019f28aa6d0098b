package lite

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/value"
)

// SQLite's decimal functions give text, which sorts 9 above 100 and is more than any number. These work exactly too, but
// give a REAL. They fail if that can't hold the result.

// ReplaceDecimals is for a connection that runs queries. Constraints keep SQLite's own, since their answers must never change.
func ReplaceDecimals(conn *sqlite3.Conn) error {
	const flags = sqlite3.DETERMINISTIC | sqlite3.INNOCUOUS
	refuse := func(ctx sqlite3.Context, _ ...sqlite3.Value) {
		ctx.ResultError(errors.New("decimal() with a number of digits would give text: use round()"))
	}
	return errors.Join(
		conn.CreateWindowFunction("decimal_sum", 1, flags, func() sqlite3.AggregateFunction { return &decimalSum{} }),
		conn.CreateFunction("decimal_add", 2, flags, exactly((*big.Rat).Add)),
		conn.CreateFunction("decimal_sub", 2, flags, exactly((*big.Rat).Sub)),
		conn.CreateFunction("decimal_mul", 2, flags, exactly((*big.Rat).Mul)),
		conn.CreateFunction("decimal", 1, flags, exactly(nil)),
		conn.CreateFunction("decimal", 2, flags, refuse),
	)
}

// An operation sets z to the result of x and y.
type operation func(z, x, y *big.Rat) *big.Rat

// exactly returns a function that combines its arguments by an operation. One argument alone needs none.
func exactly(operate operation) sqlite3.ScalarFunction {
	return func(ctx sqlite3.Context, args ...sqlite3.Value) {
		terms := make([]big.Rat, len(args))
		for i, arg := range args {
			if arg.Type() == sqlite3.NULL {
				return
			}
			if err := readDecimal(&terms[i], arg); err != nil {
				ctx.ResultError(err)
				return
			}
			if i > 0 {
				operate(&terms[0], &terms[0], &terms[i])
			}
		}
		returnDecimal(ctx, &terms[0])
	}
}

// A decimalSum is NULL for no rows, and 0 for only NULLs.
type decimalSum struct {
	rows        int64
	total, term big.Rat
}

func (s *decimalSum) Step(ctx sqlite3.Context, arg ...sqlite3.Value) {
	s.rows++
	s.take(ctx, arg[0], (*big.Rat).Add)
}

func (s *decimalSum) Inverse(ctx sqlite3.Context, arg ...sqlite3.Value) {
	s.rows--
	s.take(ctx, arg[0], (*big.Rat).Sub)
}

func (s *decimalSum) take(ctx sqlite3.Context, v sqlite3.Value, operate operation) {
	if v.Type() == sqlite3.NULL {
		return
	}
	if err := readDecimal(&s.term, v); err != nil {
		ctx.ResultError(err)
		return
	}
	operate(&s.total, &s.total, &s.term)
}

func (s *decimalSum) Value(ctx sqlite3.Context) {
	if s.rows > 0 {
		returnDecimal(ctx, &s.total)
	}
}

var numeral = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d{1,3})?$`)

// readDecimal sets z to a number, or to a text that spells one.
func readDecimal(z *big.Rat, v sqlite3.Value) error {
	switch v.Type() {
	case sqlite3.INTEGER:
		z.SetInt64(v.Int64())
		return nil
	case sqlite3.FLOAT:
		if setRounded(z, v.Float()) {
			return nil
		}
	case sqlite3.TEXT:
		if text := strings.TrimSpace(v.Text()); numeral.MatchString(text) {
			z.SetString(text)
			return nil
		}
	}
	return fmt.Errorf("%.40q is no decimal number, so it has no exact sum or product", v.Text())
}

// setRounded sets z to the digits of a REAL that can be trusted, which leaves out the noise of floating point. It reports
// false for an infinity.
func setRounded(z *big.Rat, f float64) bool {
	_, ok := z.SetString(strconv.FormatFloat(f, 'g', value.MaxPrecision, 64))
	return ok
}

func returnDecimal(ctx sqlite3.Context, exact *big.Rat) {
	nearest, _ := exact.Float64()
	var kept big.Rat
	if !setRounded(&kept, nearest) || kept.Cmp(exact) != 0 {
		ctx.ResultError(fmt.Errorf("the exact result, about %g, has more than %d digits: round its terms first", nearest, value.MaxPrecision))
		return
	}
	ctx.ResultFloat(nearest)
}
