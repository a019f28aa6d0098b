package files

import (
	"bytes"
	"maps"
	"slices"
	"strings"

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
	_, part, _ := bytes.Cut(bytes.TrimSpace(cell.Bytes()), []byte("."))
	if d.isMeasured = len(part) == 0 || part[0] == '0'; d.isMeasured {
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
