package files

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/storage/tree"
)

// mostNamedTotals bounds how many rows that are called a total are looked into.
const mostNamedTotals = 1000

// A sum adds up one column over some rows.
type sum struct {
	total float64
	terms int // the numbers other than zero
	zeros int
	// squares is the sum of the numbers' squares.
	squares, least, most float64
}

func (s sum) count() float64 { return float64(s.terms + s.zeros) }

func (s *sum) add(other sum) {
	if s.count() == 0 || other.count() > 0 && other.least < s.least {
		s.least = other.least
	}
	if s.count() == 0 || other.count() > 0 && other.most > s.most {
		s.most = other.most
	}
	s.squares += other.squares
	s.total += other.total
	s.terms += other.terms
	s.zeros += other.zeros
}

func term(n float64) sum {
	if n == 0 {
		return sum{zeros: 1}
	}
	return sum{total: n, terms: 1, squares: n * n, least: n, most: n}
}

// A placedNumber is a number and its line.
type placedNumber struct {
	number float64
	line   int64
}

// A columnTally has a column's sum, and the numbers that could be the sum of all the others.
type columnTally struct {
	sum
	column        int
	largest, last placedNumber
}

// isCounting reports whether three numbers, of which one is the sum of the others, run like 1, 1, 2 or 10, 20, 30.
func (c *columnTally) isCounting() bool {
	share := c.squares / (c.total * c.total)
	return isNear(share, (1.0+1+4)/(4*4), exactly) || isNear(share, (1.0+4+9)/(6*6), exactly)
}

func (c *columnTally) consider(largest, last placedNumber) {
	if math.Abs(largest.number) > math.Abs(c.largest.number) {
		c.largest = largest
	}
	if last.line > c.last.line {
		c.last = last
	}
}

// A tally follows the rows that one goroutine reads, so that a file is read again only if it may have a row of totals.
type tally struct {
	columns []columnTally
	named   []int64 // the lines that are called a total, or a statistic
	// headings are the file's, and headerAgain is the first line that has them again, as where two files were joined.
	headings    []string
	headerAgain int64
	// otherHeader is the first line that has them in any order or spelling.
	anyOrder    grid.Headings
	otherHeader int64
	firstLine   int64
	// ordinary sums up the rows that are not named, once the file has been read again.
	ordinary []sum
}

// newTally starts a tally of the columns that could be added up: numbers that are no part of the key. In a new table, a
// single NA makes such a column text.
func (s *sheet) newTally() *tally {
	// With room to spare, two cores' sums share no cache line.
	t := &tally{headings: s.Names, anyOrder: grid.NewHeadings(s.Names), columns: make([]columnTally, 0, len(s.places)+2)}
	for _, i := range s.given() {
		kind := s.layout.Columns[i].Type.Kind
		if (isNumeric(kind) || s.fresh && kind == value.KindText) && !slices.Contains(s.layout.KeyColumns, i) {
			t.columns = append(t.columns, columnTally{column: i})
		}
	}
	s.tallies = append(s.tallies, t)
	return t
}

func (t *tally) add(line int64, cells []grid.Cell, row []value.Value) {
	if t.firstLine == 0 {
		t.firstLine = line
	}
	for i := range t.columns {
		c := &t.columns[i]
		if n := number(row[c.column]); n != 0 {
			c.total += n
			c.terms++
			c.squares += n * n
			c.consider(placedNumber{n, line}, placedNumber{n, line})
		}
	}
	if len(t.columns) > 0 && len(t.named) < mostNamedTotals && isCalledTotal(cells) {
		t.named = append(t.named, line)
	}
	if t.headerAgain == 0 && grid.HasNames(cells, t.headings) {
		t.headerAgain = line
	}
	if t.otherHeader == 0 && t.anyOrder.AreIn(cells) {
		t.otherHeader = line
	}
}

func (t *tally) join(other *tally) {
	t.named = append(t.named, other.named...)
	t.headerAgain = firstOf(t.headerAgain, other.headerAgain)
	t.otherHeader = firstOf(t.otherHeader, other.otherHeader)
	t.firstLine = firstOf(t.firstLine, other.firstLine)
	for i, c := range other.columns {
		t.columns[i].add(c.sum)
		t.columns[i].consider(c.largest, c.last)
	}
}

// firstOf returns the earlier of two lines, of which zero is none.
func firstOf(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// halves returns the lines that have half of a column's sum, which is the sum of the other lines.
func (t *tally) halves() (lines []int64) {
	for _, c := range t.columns {
		for _, n := range []placedNumber{c.largest, c.last} {
			if c.terms > 2 && isNear(2*n.number, c.total, exactly) {
				lines = append(lines, n.line)
			}
		}
	}
	return lines
}

// How far a sum may be off, as a share of it. A spreadsheet saves a CSV file's numbers as it shows them.
const (
	exactly = 1e-9
	asShown = 0.01
)

func isNear(a, b, share float64) bool { return math.Abs(a-b) < share*math.Abs(b) }

// A summary is a row that may add up others.
type summary struct {
	line   int64
	named  bool
	isMean bool // it is called that
	// statistic is set if it is called one.
	statistic statistic
	filled    []bool
	numbers   []float64 // for each column of the tally
	above     []sum     // of the rows since the last one that was called a total
	labels    labels
}

// refuseTotals refuses a spreadsheet with a row that adds up others, since it would count everything twice.
// It also refuses one whose header comes again.
func (s *sheet) refuseTotals(ctx context.Context, old tree.Tree) error {
	if len(s.tallies) == 0 || !s.isSpreadsheet() {
		return nil
	}
	whole := s.tallies[0]
	for _, t := range s.tallies[1:] {
		whole.join(t)
	}
	s.tallies = nil
	if whole.headerAgain > 0 {
		return setting.Errorf("%s %d repeats the header: leave it out with %v, or keep it with %v",
			s.Unit, whole.headerAgain, setting.Skip.To(whole.headerAgain), setting.Verbatim)
	}
	if whole.otherHeader > 0 {
		return setting.Errorf("%s %d looks like a second header, with the names in another order or spelling: "+
			"import the rows below it as a file of their own, or keep it as a row with %v", s.Unit, whole.otherHeader, setting.Verbatim)
	}
	if lines := s.withoutSkipped(slices.Compact(s.Sums)); len(lines) > 0 {
		return s.totalsError("its formula", lines...)
	}
	if err := s.refuseSubtotals(ctx, whole); err != nil {
		return err
	}
	return s.refuseSummaries(ctx, whole, old)
}

func (s *sheet) withoutSkipped(lines []int64) []int64 {
	return slices.DeleteFunc(lines, func(line int64) bool { return slices.Contains(s.skip, line) })
}

// refuseSummaries looks into the rows that a tally suspects.
func (s *sheet) refuseSummaries(ctx context.Context, whole *tally, old tree.Tree) error {
	rows, err := s.readSummaries(ctx, whole)
	if err != nil {
		return err
	}
	line, column := whole.findTotals(rows)
	if line > 0 {
		if err := s.findLabels(ctx, rows, old); err != nil {
			return err
		}
		line, column = whole.findTotals(rows)
	}
	if line == 0 {
		if len(whole.named) == 1 && !slices.ContainsFunc(rows, func(row *summary) bool { return row.statistic != nil }) {
			s.Notes = append(s.Notes, setting.Messagef("%s %d looks like a row of totals, but adds up nothing, and was read as any other; "+
				"%v leaves it out", s.Unit, whole.named[0], setting.Skip.To(whole.named[0])))
		}
		return nil
	}
	return s.totalsError("column "+s.layout.Columns[column].Name, withNeighbours(line, whole.named)...)
}

// withNeighbours returns a line, and those of some others that run on from it without a gap, before and after.
func withNeighbours(line int64, others []int64) []int64 {
	lines := []int64{line}
	for slices.Contains(others, lines[0]-1) {
		lines = slices.Insert(lines, 0, lines[0]-1)
	}
	for slices.Contains(others, lines[len(lines)-1]+1) {
		lines = append(lines, lines[len(lines)-1]+1)
	}
	return lines
}

func (s *sheet) totalsError(evidence string, lines ...int64) error {
	var list []string
	for _, line := range lines {
		list = append(list, strconv.FormatInt(line, 10))
	}
	what := "it"
	if len(lines) > 1 {
		what = "all such rows"
	}
	return setting.Errorf("%s %d is a row of totals, as %s shows: leave %s out with %v, or keep %[4]s with %[6]v",
		s.Unit, lines[0], evidence, what, setting.Skip.To(strings.Join(list, ",")), setting.Verbatim)
}

// readSummaries reads the rows that a tally suspects, and returns them in order.
func (s *sheet) readSummaries(ctx context.Context, t *tally) ([]*summary, error) {
	slices.Sort(t.named)
	suspects := map[int64]*summary{}
	for _, line := range slices.Concat(t.named, t.halves()) {
		suspects[line] = &summary{line: line, filled: make([]bool, len(t.columns)),
			numbers: make([]float64, len(t.columns)), above: make([]sum, len(t.columns))}
	}
	if len(suspects) == 0 {
		return nil, nil
	}
	t.ordinary = make([]sum, len(t.columns))
	var mu sync.Mutex
	visit := func(line int64, cells []grid.Cell) error {
		next, named := slices.BinarySearch(t.named, line)
		suspect := suspects[line]
		mu.Lock()
		defer mu.Unlock()
		if suspect != nil {
			suspect.named = named
			suspect.isMean = slices.ContainsFunc(cells, isCalledMean)
			suspect.statistic = statisticOf(cells)
			suspect.labels = s.labelsOf(cells)
		}
		for i, c := range t.columns {
			v, _ := s.read(&cells[slices.Index(s.places, c.column)], s.layout.Columns[c.column].Type) // the load has read it
			if suspect != nil {
				suspect.numbers[i], suspect.filled[i] = numberIn(v)
			}
			if n, ok := numberIn(v); ok && !named {
				t.addOrdinary(i, n, suspects, next)
			}
		}
		return nil
	}
	if err := s.scan(ctx, func() grid.Visitor { return visit }); err != nil {
		return nil, err
	}
	var rows []*summary
	for _, line := range slices.Sorted(maps.Keys(suspects)) {
		row := suspects[line]
		if before := suspects[line-1]; before != nil && before.named && row.statistic != nil { // both are about the same rows
			row.above = before.above
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// addOrdinary adds a number of a row that is not named, and that comes before the named one with the place next.
func (t *tally) addOrdinary(column int, n float64, suspects map[int64]*summary, next int) {
	t.ordinary[column].add(term(n))
	if next < len(t.named) {
		suspects[t.named[next]].above[column].add(term(n))
	}
}

// findTotals returns the line of a row of totals and a column that shows it, or a line of zero.
func (t *tally) findTotals(rows []*summary) (line int64, column int) {
	var subtotals []*summary
	for _, row := range rows {
		if i := t.addsUpAll(row); i >= 0 && row.statistic == nil {
			return row.line, t.columns[i].column
		}
		if max(row.addsUpAbove(), row.isStatistic(t.ordinary)) >= 0 {
			subtotals = append(subtotals, row)
		}
	}
	// Where many rows have such a name, as with "total nitrogen", a few add up by chance.
	if len(subtotals) > 0 && 4*len(subtotals) >= len(t.named) {
		first := subtotals[0]
		return first.line, t.columns[max(first.addsUpAbove(), first.isStatistic(t.ordinary))].column
	}
	return 0, 0
}

// addsUpAbove returns a column in which a row is the sum or the mean of the rows above it, or -1.
func (row *summary) addsUpAbove() int {
	for i, above := range row.above {
		isMean := row.isMean && isNear(row.numbers[i]*above.count(), above.total, asShown)
		if above.terms > 1 && (isMean || row.statistic == nil && isNear(row.numbers[i], above.total, exactly)) {
			return i
		}
	}
	return -1
}

// addsUpAll returns a column in which a row is the sum of all the others, or -1. Small counts often add up by chance,
// so a row that isn't called a total must do so in half of its numbers, from five terms unless it is the last, and have a
// label of its own.
func (t *tally) addsUpAll(row *summary) int {
	var filled, terms int
	var columns []int
	for i, c := range t.columns {
		n := row.numbers[i]
		if n == 0 || c.terms < 3 {
			continue
		}
		others := c.total - n
		// A pivot table has each number twice above its grand total: alone, and in its group's row.
		if row.named && (isNear(n, others, asShown) || c.terms > 4 && isNear(2*n, others, exactly)) {
			return i
		}
		filled++
		if isNear(n, others, exactly) {
			columns = append(columns, i)
			terms += c.terms - 1
		}
	}
	if terms < 2 || 2*len(columns) < filled || row.mayAddUpByChance(&t.columns[columns[0]], terms) {
		return -1
	}
	return columns[0]
}

func (row *summary) mayAddUpByChance(c *columnTally, terms int) bool {
	if row.labels.areOrdinary() || terms == 2 && (c.isCounting() || row.labels.filled() > 1) {
		return true
	}
	return c.last.line != row.line && terms < 5 // any row may be the largest, but only one is the last
}

// number is 0 for a value that is none.
func number(v value.Value) float64 {
	n, _ := numberIn(v)
	return n
}

func numberIn(v value.Value) (n float64, ok bool) {
	switch v.Class() {
	case value.ClassInt:
		return float64(v.Int()), true
	case value.ClassReal:
		return v.Real(), true
	case value.ClassText:
		if text := v.Bytes(); len(text) > 0 && len(text) <= 15 && len(bytes.TrimLeft(text, "-.0123456789")) == 0 {
			n, err := strconv.ParseFloat(string(text), 64)
			return n, err == nil
		}
	}
	return 0, false
}
