package lite

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"runtime"
	"strconv"
)

// ErrTooDeep says that SQLite ran out of stack, which it does before its own limits on depth are reached.
var ErrTooDeep = errors.New("the SQL is too deep: it may have about 300 terms in one sum, 200 SELECTs in one UNION, " +
	"or 150 calls within each other. Group the terms in brackets, or the SELECTs in subqueries")

var outOfRange = regexp.MustCompile(`out of range \[:?(\d+)`)

// IsOutOfStack reports whether a panic is SQLite's running out of stack. That lies at the start of its memory and grows
// downwards, so it ends with an address just below zero. The connection is then of no use.
func IsOutOfStack(cause any) bool {
	const largestFrame = 1 << 16
	if _, ok := cause.(runtime.Error); !ok {
		return false
	}
	match := outOfRange.FindStringSubmatch(fmt.Sprint(cause))
	if match == nil {
		return false
	}
	address, err := strconv.ParseInt(match[1], 10, 64)
	return err == nil && math.MaxUint32-largestFrame < address && address < math.MaxUint32+largestFrame
}

// CatchDepth turns SQLite's running out of stack into ErrTooDeep. It must be deferred.
func CatchDepth(err *error) {
	if cause := recover(); IsOutOfStack(cause) {
		*err = ErrTooDeep
	} else if cause != nil {
		panic(cause)
	}
}
