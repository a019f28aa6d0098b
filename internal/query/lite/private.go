package lite

import (
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/value"
	"tabletrail/internal/query/syntax"
)

const (
	// SealedGuard is the SQL function that returns its argument, or fails if that is a sealed cell.
	SealedGuard = "trail_unsealed"
	// classGuard gives a revealed value one of SQLite's types, or fails. Before format 6, a cell could be copied from a column
	// of any type.
	classGuard = "trail_class"
)

var errSealed = errors.New("one of the cells is private, so it is sealed: compare, sort and work out reveal() of it, which only its readers get, or first leave out the rows of its column")

func isSealed(text []byte) bool {
	_, is := value.SealedOf(value.TextBytes(text))
	return is
}

func giveClass(ctx sqlite3.Context, args ...sqlite3.Value) {
	v := Read(args[0])
	t, err := value.ParseType(args[1].Text())
	if err == nil {
		v, err = t.Coerce(v)
	}
	if err != nil {
		ctx.ResultError(fmt.Errorf("reveal: a cell was copied from a column of another type, and must be corrected first: %w", err))
		return
	}
	Return(ctx, v)
}

// GuardRevealed gives a call of reveal the affinity that a plain column of its type has.
func GuardRevealed(rewrite *syntax.Rewrite, call *syntax.Expr, plain value.Kind) {
	affinity := Affinity(value.Type{Kind: plain})
	rewrite.Wrap(call.Span, "CAST("+classGuard+"(", fmt.Sprintf(", '%s') AS %[1]s)", affinity))
}
