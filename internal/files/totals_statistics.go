package files

import (
	"bytes"
	"math"
	"sync"

	"tabletrail/internal/files/grid"
)

// A statistic reports whether a number is what a row's label says of some others.
type statistic func(n float64, of sum) bool

// statistics are by the labels that spreadsheets, R and pandas give them.
var statistics = sync.OnceValue(func() map[string]statistic {
	all := map[string]statistic{}
	name := func(s statistic, labels ...string) {
		for _, label := range labels {
			all[label] = s
		}
	}
	name(isLeast, "min", "minimum", "lowest", "mínimo", "minimo")
	name(isMost, "max", "maximum", "highest", "máximo", "massimo")
	name(isMean, "mean", "average", "avg", "mittelwert", "moyenne", "gemiddelde", "promedio", "média")
	name(isWithin, "median", "médiane", "mediaan", "mediana", "1st qu", "3rd qu", "25%", "50%", "75%")
	name(isCount, "count", "anzahl")
	name(isDeviation, "sd", "s.d", "std", "stdev", "stddev", "std dev", "st dev", "std. dev", "standard deviation")
	name(func(n float64, of sum) bool { return isDeviation(math.Sqrt(n), of) }, "var", "variance")
	name(func(n float64, of sum) bool { return isDeviation(n*math.Sqrt(of.count()), of) }, "sem", "std error", "standard error")
	return all
})

// statisticOf returns the statistic that a row's first cell names, or nil.
func statisticOf(cells []grid.Cell) statistic {
	const longest = len("standard deviation:")
	label := firstLabel(cells)
	if len(label) < 2 || len(label) > longest || label[len(label)-1]-'0' <= 9 {
		return nil
	}
	return statistics()[string(appendLower(make([]byte, 0, 2*longest), bytes.Trim(label, ":. ")))]
}

func isLeast(n float64, of sum) bool  { return n == of.least }
func isMost(n float64, of sum) bool   { return n == of.most }
func isWithin(n float64, of sum) bool { return of.least <= n && n <= of.most }
func isCount(n float64, of sum) bool  { return n == of.count() }

func isMean(n float64, of sum) bool {
	return isShownAs(n, of.total/of.count())
}

// isDeviation is for that of a sample, and of a population.
func isDeviation(n float64, of sum) bool {
	spread := of.squares - of.total*of.total/of.count()
	return isShownAs(n, math.Sqrt(spread/(of.count()-1))) || isShownAs(n, math.Sqrt(spread/of.count()))
}

// isShownAs reports whether n is a number as a spreadsheet may show it: to a hundredth of itself, or to a few decimals.
func isShownAs(n, exact float64) bool {
	for scale := 1.0; scale <= 1000; scale *= 10 {
		if n == math.Round(exact*scale)/scale {
			return true
		}
	}
	return isNear(n, exact, asShown)
}

// isStatistic returns a column in which a row is what it is called, of the rows above it or of all, or -1. It must be so in
// half of its numbers, since somebody may be called Max.
func (row *summary) isStatistic(all []sum) int {
	for _, of := range [][]sum{row.above, all} {
		var columns []int
		filled := 0
		for i, n := range row.numbers {
			if !row.filled[i] || row.statistic == nil || of[i].count() < 2 {
				continue
			}
			filled++
			if row.statistic(n, of[i]) {
				columns = append(columns, i)
			}
		}
		if len(columns) > 0 && 2*len(columns) >= filled {
			return columns[0]
		}
	}
	return -1
}
