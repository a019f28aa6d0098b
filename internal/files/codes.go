package files

import (
	"bytes"
	"context"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/files/spelling"
)

// dotted has the texts of a column that may number the parts of things, as 1.1, 1.2 and 1.10 do.
type dotted struct {
	texts map[string]bool
	// isMeasured says that some cell can't be such a code, as 3 and 1.05 can't.
	isMeasured bool
}

func (d *dotted) add(cell *grid.Cell, shape spelling.Shape) {
	if d.isMeasured || shape&spelling.Numbers == 0 {
		return
	}
	if d.isMeasured = !isDotted(cell.Bytes()); d.isMeasured {
		return
	}
	if d.texts == nil {
		d.texts = map[string]bool{}
	}
	if len(d.texts) < mostCompared {
		d.texts[string(bytes.TrimSpace(cell.Bytes()))] = true
	}
}

func (d *dotted) join(other *dotted) {
	d.isMeasured = d.isMeasured || other.isMeasured
	if d.texts == nil {
		d.texts = map[string]bool{}
	}
	maps.Copy(d.texts, other.texts)
}

// refuseFused refuses to take a column for numbers, if that would make one number of two such codes.
func (d *dotted) refuseFused(column string) error {
	if d.isMeasured {
		return nil
	}
	for _, text := range slices.Sorted(maps.Keys(d.texts)) {
		if short := strings.TrimRight(text, "0"); short != text && d.texts[short] {
			return setting.Errorf("column %s has both %s and %s, which may be two codes or one number: add %v or %v",
				column, short, text, setting.Type.To(shellWord([]byte(column))+"=TEXT"), setting.Type.To(shellWord([]byte(column))+"=REAL"))
		}
	}
	return nil
}

// refuseDotted refuses to guess the type of a new key that may have a code such as 1.10, or to fuse two codes in any column.
func (s *sheet) refuseDotted(profiles []profile, key []string) error {
	for at := range profiles {
		p, name := &profiles[at], s.Names[at]
		if s.mark == spelling.Comma || p.guess(&s.conventions) != value.KindReal {
			continue
		}
		if err := p.dotted.refuseFused(name); err != nil {
			return err
		}
		if padded := p.dotted.padded(); slices.Contains(key, name) && len(padded) > 0 && p.dotted.fixedDecimals() == 0 {
			word := shellWord([]byte(name))
			return setting.Errorf("the key %s has %s, which may be a code or a number: add %v or %v",
				name, padded[0], setting.Type.To(word+"=TEXT"), setting.Type.To(word+"=REAL"))
		}
	}
	return nil
}

// refuseFormatted refuses to guess the type of a column whose numbers are shown with text, as 7 is as A-007.
func (s *sheet) refuseFormatted(profiles []profile, types []value.Type) error {
	for at, t := range types {
		w, kind := profiles[at].evidence[formatted], profiles[at].guess(&s.conventions)
		if t.Kind == 0 && w.found() && isNumeric(kind) {
			return setting.Errorf("%s %d, column %s is shown with text of its format, %s: if it is a code, save the sheet as CSV, which has what it shows; "+
				"if it is a number, add %v", s.Unit, w.line, w.column, grid.Show([]byte(w.text)),
				setting.Type.To(shellWord([]byte(w.column))+"="+value.Type{Kind: kind}.String()))
		}
	}
	return nil
}

// padded returns the codes, such as 1.10, that end in a zero which a number would lose.
func (d *dotted) padded() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.texts)), func(text string) bool { return d.isMeasured || !strings.HasSuffix(text, "0") })
}

// fixedDecimals returns how many digits all the texts have after the point, as measures do, or zero if they differ.
func (d *dotted) fixedDecimals() (decimals int) {
	for text := range d.texts {
		_, part, _ := strings.Cut(text, ".")
		if decimals != 0 && len(part) != decimals {
			return 0
		}
		decimals = len(part)
	}
	return decimals
}

// skipsCodes reports whether there is a text such as 2.50 without 2.49. The codes before 2.10 may be in another file.
func (d *dotted) skipsCodes() bool {
	return slices.ContainsFunc(d.padded(), func(text string) bool {
		whole, part, _ := strings.Cut(text, ".")
		n, err := strconv.Atoi(part)
		return err != nil || n > 10 && !d.texts[whole+"."+strconv.Itoa(n-1)]
	})
}

// isDotted reports whether a number's text may be such a code. Both of its parts count from 1.
func isDotted(number []byte) bool {
	whole, part, _ := bytes.Cut(bytes.TrimSpace(number), []byte("."))
	return len(whole) > 0 && whole[0] > '0' && len(part) > 0 && part[0] != '0'
}

// mayHaveDottedCodes reports whether a REAL column may hold such codes, to judge by both the table and the file.
func (im *importer) mayHaveDottedCodes(ctx context.Context, column int) (bool, error) {
	oldDecimals := 0
	isMeasured, err := holds(im.table, []int{column}, func(v value.Value) bool {
		oldDecimals = max(oldDecimals, decimalsOf(v))
		return !isDotted(v.AppendText(nil))
	})
	if isMeasured || err != nil || im.table.Rows.Root().IsZero() {
		return false, err
	}
	var mu sync.Mutex
	var file dotted
	at := slices.Index(im.sheet.places, column)
	err = im.sheet.scan(ctx, func() grid.Visitor {
		return func(_ int64, cells []grid.Cell) error {
			mu.Lock()
			defer mu.Unlock()
			file.add(&cells[at], spelling.Classify(cells[at].Bytes()))
			return nil
		}
	})
	decimals := file.fixedDecimals()
	isWholeList := im.feed != nil && len(file.texts) > 1
	isMeasured = file.isMeasured || decimals > 0 && (isWholeList || oldDecimals == decimals || file.skipsCodes())
	return !isMeasured, err
}

var (
	// plainQuantity is a fraction, a power of ten as programs write one, or a whole number too short for a telephone's.
	plainQuantity = regexp.MustCompile(`^[+-]?(\d*[.,]\d+([eE][+-]?\d+)?|\d[eE]\d+|0|[1-9]\d{0,5})$`)
	wholeQuantity = regexp.MustCompile(`^[+-]?([1-9]\d*)([eE]\d+)?$`)
	groupedNumber = regexp.MustCompile(`^-?[1-9]\d{0,2}([ ,.']\d{3})+$`)
)

// isQuantity reports whether a text that might be a code by itself is a number, given that its column holds numbers.
func (s *sheet) isQuantity(text []byte, kind value.Kind) bool {
	if whole := wholeQuantity.FindSubmatch(text); whole != nil && kind == value.KindReal {
		return fitsReal(string(whole[1]))
	}
	return plainQuantity.Match(text) || (s.groups.space || s.hasSaidMark) && groupedNumber.Match(text)
}

// fitsReal reports whether a real keeps every digit of a whole number.
func fitsReal(digits string) bool {
	n, err := strconv.ParseFloat(digits, 64)
	return err == nil && strconv.FormatFloat(n, 'f', 0, 64) == digits
}

// isCode reports whether a cell says more than its column would keep of it. In a key of whole numbers, any other spelling does.
func (s *sheet) isCode(cell *grid.Cell, column int) bool {
	kind := s.layout.Columns[column].Type.Kind
	if !isNumeric(kind) && !isDated(kind) || s.isNull(cell, false) {
		return false
	}
	var shape spelling.Shape
	if cell.Form > grid.String {
		shape, _ = typedShape(cell)
	} else {
		shape = s.classify(cell.Bytes())
	}
	if s.mayBeList(cell, shape) && (kind == value.KindInteger || s.isDownload) {
		return true
	}
	if shape&spelling.Code == 0 && (kind != value.KindReal || shape&spelling.Long == 0) {
		return false
	}
	return kind == value.KindInteger && s.layout.InKey(column) || !s.isQuantity(bytes.TrimSpace(cell.AppendText(nil)), kind)
}

// mayBeList reports whether a number's comma may stand between two codes.
func (s *sheet) mayBeList(cell *grid.Cell, shape spelling.Shape) bool {
	return shape&spelling.Marked != 0 && !s.hasSaidMark && (cell.Form != grid.Bare || s.Separator == ',') && bytes.ContainsRune(cell.Bytes(), ',')
}

// A guess is a column whose type an import has guessed.
type guess struct {
	// isFixed says that no import may change the type, since a key or another constraint rests on it.
	isFixed bool
	// isDotted says that it is such a REAL, and that all its values may be codes like 1.1.
	isDotted bool
	// takesCodes says that its source has always had such cells read by that type.
	takesCodes bool
}

// spoils reports whether a column's guessed type would change a cell.
func (s *sheet) spoils(column int, cell *grid.Cell) bool {
	g, isGuessed := s.guesses[column]
	if !isGuessed || g.takesCodes {
		return false
	}
	isPadded := g.isDotted && isDotted(cell.Bytes()) && bytes.HasSuffix(cell.Bytes(), []byte("0"))
	return isPadded || s.isCode(cell, column)
}
