package rowops

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"tabletrail/internal/data/table"
)

// Resemblances returns digests, the most telling first, one of which two rows share if they are equal outside one key
// column. Under a hidden or made-up key they also share one if they are equal outside any one cell. Cells with a made-up
// default are left out.
func Resemblances(l *table.Layout, row *table.Row) (digests []uint64) {
	parts := make([]uint64, len(l.Columns))
	var whole uint64
	for i := range parts {
		if l.InKey(i) || !l.Columns[i].HasLateDefault() {
			parts[i] = xxh3.HashSeed(row.Raw(i), uint64(i))
		}
		whole += parts[i]
	}
	columns := l.KeyColumns
	if l.Keyless() {
		digests = append(digests, whole)
		if len(l.Columns) > 1 {
			columns = CellColumns(l)
		}
	}
	for _, left := range slices.Backward(columns) {
		digests = append(digests, whole-parts[left])
	}
	if l.Keyless() || !wasMadeUp(l, row) {
		return digests
	}
	for _, left := range slices.Backward(dispensable(l, row)) {
		digests = append(digests, digests[0]-parts[left])
	}
	return digests
}

// wasMadeUp reports whether a row's declared key seems to be one that nobody typed. A made-up integer has 15 digits.
func wasMadeUp(l *table.Layout, row *table.Row) bool {
	const leastMadeUp = 100_000_000_000_000
	if i := l.MadeUpKey(); i >= 0 {
		return row.Column(i).Int() >= leastMadeUp
	}
	return HasMadeUpKey(l)
}

// dispensable returns the cells without any one of which a row still says what it is about. That takes two values, or
// one that is no reference. Defaults say nothing.
func dispensable(l *table.Layout, row *table.Row) []int {
	const enough = 2
	weights := make([]int, len(l.Columns))
	total := 0
	for _, i := range CellColumns(l) {
		column := &l.Columns[i]
		refers := func(fk table.ForeignKey) bool { return slices.Contains(fk.Columns, column.Name) }
		switch {
		case row.Column(i).IsNull() || column.HasLateDefault() || bytes.Equal(row.Raw(i), column.Fill):
		case slices.ContainsFunc(l.ForeignKeys, refers):
			weights[i] = 1
		default:
			weights[i] = enough
		}
		total += weights[i]
	}
	return slices.DeleteFunc(CellColumns(l), func(i int) bool { return l.Columns[i].HasLateDefault() || total-weights[i] < enough })
}

// KeyResemblances returns digests, one of which two rows share if their keys are equal outside one column.
func KeyResemblances(l *table.Layout, row *table.Row) (digests []uint64) {
	var whole uint64
	for _, i := range l.KeyColumns {
		whole += xxh3.HashSeed(row.Raw(i), uint64(i))
	}
	for _, i := range l.KeyColumns {
		digests = append(digests, whole-xxh3.HashSeed(row.Raw(i), uint64(i)))
	}
	return digests
}

// HasMadeUpKey reports whether a table's key may say nothing about its rows: it is hidden, is one integer, or has a default.
func HasMadeUpKey(l *table.Layout) bool {
	return l.Keyless() || l.MadeUpKey() >= 0 || len(l.KeyColumns) == 1 && l.Columns[l.KeyColumns[0]].Default != ""
}

// Substance returns a digest of the cells in which a row and a copy of it can be equal: those that are neither unique
// nor given by a made-up default.
func Substance(l *table.Layout, row *table.Row) (digest uint64) {
	digest = 1
	for i := range l.Columns {
		isUnique := func(p *table.Path) bool { return p.Unique && slices.Equal(p.Columns, []int{i}) }
		if !l.InKey(i) && !l.Columns[i].HasLateDefault() && !slices.ContainsFunc(l.Paths, isUnique) {
			digest += xxh3.HashSeed(row.Raw(i), uint64(i))
		}
	}
	return digest
}
