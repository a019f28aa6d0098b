package files

import (
	"context"
	"fmt"
	"math"
	"sync"

	"tabletrail/internal/value"
)

// refuseTotals refuses a spreadsheet in which the row that is called "Total" really is the sum of the others in some
// column, since it would count everything twice.
func (b *batch) refuseTotals(ctx context.Context) error {
	line := b.totals.Load()
	if line == 0 || b.Separator == 0 && b.format != XLSX {
		return nil
	}
	var mu sync.Mutex
	columns := b.layout.Columns
	claimed, sums, terms := make([]float64, len(columns)), make([]float64, len(columns)), make([]int, len(columns))
	err := b.each(ctx, func() { clear(sums); clear(terms) }, func() rowVisitor {
		return func(at int64, row []value.Value) error {
			mu.Lock()
			defer mu.Unlock()
			for i, v := range row {
				if n := number(v); at == line {
					claimed[i] = n
				} else if n != 0 {
					sums[i], terms[i] = sums[i]+n, terms[i]+1
				}
			}
			return nil
		}
	})
	for i, c := range columns {
		if err == nil && terms[i] > 1 && math.Abs(sums[i]-claimed[i]) < 1e-9*math.Abs(sums[i]) {
			err = fmt.Errorf("%s %d is a row of totals, as column %s shows: leave it out with --skip %[2]d, or keep it with --verbatim", b.Unit, line, c.Name)
		}
	}
	return err
}

// number is 0 for a value that is none.
func number(v value.Value) float64 {
	switch v.Class() {
	case value.ClassInt:
		return float64(v.Int())
	case value.ClassReal:
		return v.Real()
	}
	return 0
}
