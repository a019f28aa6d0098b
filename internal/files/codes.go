package files

import (
	"bytes"
	"maps"
	"slices"
	"strings"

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

// keepDotted makes a key of a new table TEXT if it has a code such as 1.10. It refuses to fuse two codes in any other column.
func (s *sheet) keepDotted(types []value.Type, profiles []profile, key []string) error {
	for at := range profiles {
		p := &profiles[at]
		if s.mark == spelling.Comma || p.guess(&s.conventions) != value.KindReal {
			continue
		}
		if slices.Contains(key, s.Names[at]) && p.dotted.hasPadded() {
			types[at].Kind = value.KindText
		} else if err := p.dotted.refuseFused(s.Names[at]); err != nil {
			return err
		}
	}
	return nil
}

// hasPadded reports whether some code, such as 1.10, ends in a zero that a number would lose.
func (d *dotted) hasPadded() bool {
	return !d.isMeasured && slices.ContainsFunc(slices.Collect(maps.Keys(d.texts)), func(text string) bool { return strings.HasSuffix(text, "0") })
}

// isDotted reports whether a number's text may be such a code.
func isDotted(number []byte) bool {
	_, part, _ := bytes.Cut(bytes.TrimSpace(number), []byte("."))
	return len(part) > 0 && part[0] != '0'
}

// isCode reports whether a first file would have kept a cell as text, though a column of this kind could read it.
func (s *sheet) isCode(cell *grid.Cell, kind value.Kind) bool {
	if !isNumeric(kind) && !isDated(kind) || s.isNull(cell, false) {
		return false
	}
	var shape spelling.Shape
	if cell.Form > grid.String {
		shape, _ = typedShape(cell)
	} else {
		shape = s.classify(cell.Bytes())
	}
	mayBeList := shape&spelling.Marked != 0 && !s.hasSaidMark && (cell.Form != grid.Bare || s.Separator == ',') && bytes.ContainsRune(cell.Bytes(), ',')
	return shape&spelling.Code != 0 || kind == value.KindReal && shape&spelling.Long != 0 || mayBeList && (kind == value.KindInteger || s.isDownload)
}

// A guess is a column whose type an import has guessed.
type guess struct {
	// isFixed says that no import may change the type, since a key or another constraint rests on it.
	isFixed bool
	// isDotted says that it is such a REAL, and that all its values may be codes like 1.1.
	isDotted bool
}

// spoils reports whether a column's guessed type would change a cell.
func (s *sheet) spoils(column int, cell *grid.Cell) bool {
	g, isGuessed := s.guesses[column]
	if !isGuessed {
		return false
	}
	isPadded := g.isDotted && isDotted(cell.Bytes()) && bytes.HasSuffix(cell.Bytes(), []byte("0"))
	return isPadded || s.isCode(cell, s.layout.Columns[column].Type.Kind)
}
