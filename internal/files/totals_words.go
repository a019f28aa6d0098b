package files

import (
	"bytes"
	"slices"
	"unicode"
	"unicode/utf8"

	"tabletrail/internal/files/grid"
	"tabletrail/internal/storage/tree"
)

// totalWords are what spreadsheets, R and pandas call a sum, in the languages that they are most used in.
var totalWords = map[string]bool{
	"total": true, "totals": true, "subtotal": true, "sum": true, "sums": true, "all": true, "overall": true,
	"sub-total": true, "sous-total": true, "mean": true, "average": true,
	"totaal": true, "eindtotaal": true, "totale": true, "totales": true, "totaux": true, "totalt": true, "totalsumma": true,
	"summe": true, "gesamt": true, "insgesamt": true, "ergebnis": true, "gesamtergebnis": true, "zwischensumme": true,
	"somme": true, "somma": true, "soma": true, "suma": true, "summa": true, "razem": true, "celkem": true, "toplam": true,
	"yhteensä": true, "итого": true, "итог": true, "всего": true, "合計": true, "総計": true, "合计": true, "总计": true, "σ": true,
}

// isCalledTotal reports whether a row's label names a statistic, or begins or ends with a word for a sum.
func isCalledTotal(cells []grid.Cell) bool {
	return namesTotal(firstLabel(cells)) || statisticOf(cells) != nil
}

// addsKeyCalledTotal reports whether a new row has such a word as its key, which no server gives.
func (d *draft) addsKeyCalledTotal() bool {
	if !slices.ContainsFunc(d.tallies, func(t *tally) bool { return len(t.named) > 0 }) {
		return false
	}
	for change, err := range tree.Diff(d.base, d.rows) {
		if err != nil || change.Old == nil && namesTotal([]byte(d.submissionOf(change.Key))) {
			return true // after an error, the rows had better be checked
		}
	}
	return false
}

// firstLabel returns the text of a row's first cell that isn't empty.
func firstLabel(cells []grid.Cell) []byte {
	for i := range cells {
		if !cells[i].IsNull() {
			return cells[i].Bytes()
		}
	}
	return nil
}

func namesTotal(label []byte) bool {
	if len(label) < 2 || label[0] <= '9' && label[len(label)-1] <= '9' { // the quick way out for a number or a date
		return false
	}
	label = bytes.TrimRight(label, ": ")
	first, _, several := bytes.Cut(label, []byte(" "))
	return isTotalWord(first) || several && isTotalWord(label[bytes.LastIndexByte(label, ' ')+1:])
}

func isCalledMean(cell grid.Cell) bool {
	label := bytes.ToLower(cell.Bytes())
	return bytes.Contains(label, []byte("mean")) || bytes.Contains(label, []byte("average"))
}

func isTotalWord(word []byte) bool {
	const longest = 14
	if len(word) > longest || len(word) == 0 || word[len(word)-1] <= '9' {
		return false
	}
	return totalWords[string(appendLower(make([]byte, 0, 2*longest), word))]
}

func appendLower(dst, word []byte) []byte {
	for _, r := range string(word) {
		dst = utf8.AppendRune(dst, unicode.ToLower(r))
	}
	return dst
}
