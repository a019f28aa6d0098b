package fold

import (
	"errors"
	"math"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/query/scan"
)

// weighted starts the names of the aggregates whose second argument says how many times the first counts.
const weighted = "trail_weighted_"

// Register adds the functions that restated queries call.
func Register(conn *sqlite3.Conn) (err error) {
	for _, function := range [...]string{"count", "sum", "total", "avg"} {
		err = errors.Join(err, conn.CreateWindowFunction(weighted+function, 2, sqlite3.DETERMINISTIC|sqlite3.DIRECTONLY,
			func() sqlite3.AggregateFunction { return &weightedSum{function: function} }))
	}
	return err
}

// A weightedSum follows SQLite's own sum: exact while the values are integers, and compensated beyond that.
type weightedSum struct {
	function          string
	count, whole      int64
	sum, lost         float64
	inexact, overflow bool
}

func (s *weightedSum) Step(_ sqlite3.Context, args ...sqlite3.Value) {
	class, weight := args[0].NumericType(), args[1].Int64()
	if class == sqlite3.NULL || weight == 0 {
		return
	}
	if s.count += weight; class != sqlite3.INTEGER {
		s.inexact = true
		s.add(args[0].Float(), weight)
		return
	}
	n := args[0].Int64()
	if product := n * weight; product/weight == n && (s.whole+product > s.whole) == (product > 0) {
		s.whole += product
	} else {
		s.overflow = true
		s.addInteger(n, weight)
	}
}

// addInteger adds in two halves, each of which a real holds exactly.
func (s *weightedSum) addInteger(n, weight int64) {
	s.add(float64(n-n%(1<<32)), weight)
	s.add(float64(n%(1<<32)), weight)
}

func (s *weightedSum) add(f float64, weight int64) {
	product := float64(f * float64(weight))
	sum, lost := scan.Add(s.sum, product)
	s.sum, s.lost = sum, s.lost+lost+math.FMA(f, float64(weight), -product)
}

func (s *weightedSum) Value(ctx sqlite3.Context) {
	all := *s
	if all.addInteger(s.whole, 1); !math.IsNaN(all.lost) && !math.IsInf(all.lost, 0) {
		all.sum += all.lost
	}
	switch {
	case s.function == "count":
		ctx.ResultInt64(s.count)
	case s.function != "total" && s.count == 0:
		ctx.ResultNull()
	case s.function == "avg":
		ctx.ResultFloat(all.sum / float64(s.count))
	case s.function == "total" || s.inexact:
		ctx.ResultFloat(all.sum)
	case s.overflow:
		ctx.ResultError(errors.New("integer overflow"))
	default:
		ctx.ResultInt64(s.whole)
	}
}
