package counts_test

import (
	"math"
	"math/big"
	"testing"

	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/value"
)

func TestASumFitsOnlyIfTheTrueOneDoes(t *testing.T) {
	numbers := []int64{math.MinInt64, math.MinInt64 + 1, -2, -1, 0, 1, 2, math.MaxInt64 - 1, math.MaxInt64}
	for _, base := range numbers {
		for _, ours := range numbers {
			for _, theirs := range numbers {
				want := new(big.Int).Add(big.NewInt(ours), big.NewInt(theirs))
				want.Sub(want, big.NewInt(base))
				sum, fits := counts.Sum([3]value.Value{value.Int(base), value.Int(ours), value.Int(theirs)})
				if fits != want.IsInt64() || fits && sum.Int() != want.Int64() {
					t.Errorf("%d + %d - %d gave %v, %v", ours, theirs, base, sum, fits)
				}
			}
		}
	}
}
