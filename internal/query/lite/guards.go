package lite

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/value"
	"tabletrail/internal/query/syntax"
)

// The guards are SQL functions that return their argument, or fail.
const (
	zoneGuard  = "trail_modifier"
	clockGuard = "trail_time"
	truthGuard = "trail_truth"
)

var errQuotedTruth = errors.New("a BOOLEAN is 1 or 0, and never equals text such as 'true': pass a boolean")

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
	return errors.Join(
		create(zoneGuard, meansZone, errTimeZone),
		create(clockGuard, meansNow, errClock),
		create(truthGuard, meansTruth, errQuotedTruth),
		create(SealedGuard, isSealed, errSealed),
		conn.CreateFunction(classGuard, 2, sqlite3.DETERMINISTIC|sqlite3.INNOCUOUS, giveClass),
	)
}

// GuardTruth refuses 'true' or its like as an operand that is compared with a BOOLEAN column. The column takes that
// text, but SQLite sees a 1, so `alive <> 'true'` would hold for every row.
func GuardTruth(rewrite *syntax.Rewrite, operand *syntax.Expr, column string) error {
	if operand.Kind == syntax.Param {
		rewrite.Wrap(operand.Span, truthGuard+"(", ")")
	}
	if meansTruth(literal(operand)) {
		return fmt.Errorf("%s is a BOOLEAN, which never equals the text %s: write TRUE or FALSE, without quotes", column, operand.Token.Text)
	}
	return nil
}

// meansTruth reports whether a BOOLEAN column takes a text that SQLite doesn't read as a number.
func meansTruth(text []byte) bool {
	_, notNumber := strconv.ParseFloat(strings.TrimSpace(string(text)), 64)
	_, notTruth := value.Type{Kind: value.KindBoolean}.Coerce(value.TextBytes(text))
	return len(text) > 0 && notNumber != nil && notTruth == nil
}
