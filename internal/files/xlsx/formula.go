package xlsx

import (
	"bytes"
	"regexp"
	"sync"
)

// formulaParts are compiled only for a sheet that has formulas.
var formulaParts = sync.OnceValue(func() (parts struct{ summing, plainSum, tableTotal, reference *regexp.Regexp }) {
	parts.summing = regexp.MustCompile(`\b(SUM|AVERAGE|SUBTOTAL|AGGREGATE|MIN|MAX|MEDIAN|MODE|COUNT|STDEV|VAR|QUARTILE|PERCENTILE|` +
		`LARGE|SMALL|AVEDEV|\w+MEAN)[A-Z.]*\(`)
	parts.plainSum = regexp.MustCompile(`^[$A-Z0-9+ ]+$`)
	parts.tableTotal = regexp.MustCompile(`^SUBTOTAL\(\d+,\w*\[[^][@#]+\]\)$`)
	parts.reference = regexp.MustCompile(`(!?)\$?\b([A-Z]{1,3})\$?\d+\b(?::\$?([A-Z]{1,3})\$?\d+)?`)
	return parts
})

// sumsColumn reports whether a formula sums up, or is a statistic of, several other rows of the column that it is in.
func sumsColumn(formula []byte, column int) bool {
	parts := formulaParts()
	isNextNumber := bytes.HasSuffix(formula, []byte(")+1"))
	if isNextNumber || !parts.summing.Match(formula) && !parts.plainSum.Match(formula) {
		return false
	}
	own := []byte(columnName(column))
	cells := 0
	for _, found := range parts.reference.FindAllSubmatch(formula, -1) {
		isOwn := len(found[1]) == 0 && bytes.Equal(found[2], own)
		if isOwn && bytes.Equal(found[3], own) {
			return true
		}
		if isOwn {
			cells++
		}
	}
	return cells > 1 || parts.tableTotal.Match(formula)
}
