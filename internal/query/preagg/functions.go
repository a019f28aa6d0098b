package preagg

import (
	"errors"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/sum"
	"tabletrail/internal/query/syntax"
)

// sumPrefix starts the names of our own sum, total and avg. Each takes a summary's partial sum, or else a value and
// how many times it counts. They fail with sum.ErrOrderMatters rather than differ from SQLite's.
const sumPrefix = "trail_"

// CountFunction returns the number of rows in the table that it is given the name of. Whoever runs a query provides it.
const CountFunction = "trail_count"

// Register adds the aggregates that restated queries call.
func Register(conn *sqlite3.Conn) (err error) {
	for _, function := range [...]string{"sum", "total", "avg"} {
		err = errors.Join(err, conn.CreateWindowFunction(sumPrefix+function, -1, sqlite3.DETERMINISTIC|sqlite3.INNOCUOUS,
			func() sqlite3.AggregateFunction { return &adder{function: function} }))
	}
	return errors.Join(err, conn.CreateWindowFunction(distinctFunction, 1, sqlite3.DETERMINISTIC|sqlite3.INNOCUOUS,
		func() sqlite3.AggregateFunction { return &distinctCounter{} }))
}

type adder struct {
	function string
	sum      sum.Sum
}

func (a *adder) Step(_ sqlite3.Context, args ...sqlite3.Value) {
	switch {
	case len(args) == 2:
		a.add(args[0], args[1].Int64())
	case len(args) != 1:
	case args[0].Type() != sqlite3.BLOB:
		a.add(args[0], 1)
	default:
		if partial, ok := sum.Decode(args[0].RawBlob()); ok {
			a.sum.Add(&partial)
		}
	}
}

func (a *adder) add(v sqlite3.Value, times int64) {
	switch v.NumericType() {
	case sqlite3.NULL:
	case sqlite3.INTEGER:
		a.sum.AddInteger(v.Int64(), times)
	default:
		a.sum.AddReal(v.Float(), times)
	}
}

func (a *adder) Value(ctx sqlite3.Context) {
	switch {
	case a.function != "total" && a.sum.Count() == 0:
		ctx.ResultNull()
	case a.function == "sum" && a.sum.MayOverflow():
		ctx.ResultError(sum.ErrOrderMatters)
	case a.function == "sum" && !a.sum.HasReals():
		ctx.ResultInt64(a.sum.Integer())
	default:
		total, err := a.sum.Real()
		if a.function == "avg" {
			total /= float64(a.sum.Count())
		}
		if err != nil {
			ctx.ResultError(err)
		} else {
			ctx.ResultFloat(total)
		}
	}
}

// A nature says what a function's result depends on.
type nature uint8

const (
	unknown   nature = iota // on anything: chance, the session, or we can't tell
	pure                    // on its arguments
	aggregate               // on many rows
)

// A signature is a function's name and the number of its arguments, which is negative for any number.
type signature struct {
	name string
	args int
}

// natures asks SQLite about its functions. If that fails, all are unknown and nothing is restated.
var natures = sync.OnceValue(func() map[signature]nature {
	found := map[signature]nature{}
	conn, err := lite.Open()
	if err != nil {
		return found
	}
	defer lite.Close(conn)
	list, err := lite.Prepare(conn, "SELECT name, max(narg, -1), type, flags FROM pragma_function_list")
	for err == nil && list.Step() {
		function := signature{list.ColumnText(0), list.ColumnInt(1)}
		switch {
		case list.ColumnText(2) != "s":
			found[function] = aggregate
		case sqlite3.FunctionFlag(list.ColumnInt(3))&sqlite3.DETERMINISTIC != 0:
			found[function] = pure
		default:
			found[function] = unknown
		}
	}
	return found
})

func natureOf(call *syntax.Expr) nature {
	name := table.Fold(call.Name())
	if exact, ok := natures()[signature{name, len(call.Args)}]; ok {
		return exact
	}
	return natures()[signature{name, -1}]
}
