package files

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
)

// In a file without labels, a rewritten key makes every row a new one. So does any rewritten column, if there is no key.

// askRewrittenRows returns a Question if such a file replaces most of its rows, or adds the table again under other keys.
func (im *importer) askRewrittenRows(ctx context.Context, d *draft) error {
	o, naming := &im.ImportOptions, d.layout.KeyColumns
	if d.layout.Keyless() {
		naming = d.given()
	}
	isEdited := func(i int) bool { return o.saysEdited(d.layout.Columns[i].Name) }
	if d.labels != nil || o.saysRespelled(answerNewRows) || slices.ContainsFunc(naming, isEdited) {
		return nil
	}
	sign := "replaces most of its rows by new ones"
	replaced, err := im.countReplaced(ctx, d)
	if err != nil {
		return err
	}
	if replaced <= max(fewEdits, d.matched) {
		if repeats, err := d.repeatsUnderOtherKeys(); !repeats {
			return err
		}
		sign = "has most of its rows again under other keys"
	}
	why := fmt.Sprintf("a whole column of %s may have been rewritten, since the file %s. If a program did so, make the edits in an export that has %s",
		d.layout.Name, sign, grid.LabelColumn)
	return &Question{Kind: AskRespelled, Why: why, Choices: []Choice{{Text: "The new rows are meant", Answer: o.alsoRespelled(answerNewRows)}}}
}

// countReplaced returns how many of a file's new rows may stand in the place of others. A file that names its export, or
// lies where one was written, may have replaced the exported rows that it lacks, even if it deletes none.
func (im *importer) countReplaced(ctx context.Context, d *draft) (int64, error) {
	export, err := im.exportAtPath()
	if im.base.export != "" {
		export = im.base.record
	}
	if err != nil || export == nil || im.sheet.labelAt >= 0 || d.Added <= d.Deleted {
		return min(d.Added, d.Deleted), err
	}
	rows, err := export.Load(ctx, im.work, im.table)
	if errors.Is(err, table.ErrRekey) {
		return d.Added, nil
	} else if err != nil {
		return 0, err
	}
	count, err := rows.Count()
	return min(d.Added, max(d.Deleted, count-d.matched)), err
}

// repeatsUnderOtherKeys reports whether a file adds over half as many rows as the table has, and most of them differ only in
// their keys from rows that it lacks. Rows with the same cells count as one, since a few values recur in any list.
func (d *draft) repeatsUnderOtherKeys() (bool, error) {
	count, err := d.base.Count()
	if err != nil || d.layout.Keyless() || d.madeUp > 0 || d.Added <= max(fewEdits, count/2) || count-d.matched <= fewEdits {
		return false, err
	}
	added, lacked, err := d.sampleUnmatched()
	shared := 0
	for sum := range added {
		if lacked[sum] {
			shared++
		}
	}
	return shared > fewEdits && 2*shared > len(added), err
}

// sampleUnmatched returns hashes of the plain cells, apart from the key, of the rows that a file adds and of those that it lacks.
// It samples by the hash, so equal rows are in both samples or in neither.
func (d *draft) sampleUnmatched() (added, lacked map[uint64]bool, _ error) {
	const mostSampled = 4096
	columns := slices.DeleteFunc(d.given(), func(i int) bool { return d.layout.InKey(i) || d.layout.Columns[i].Type.Kind == value.KindPrivate })
	stride := uint64(1 + d.Added/mostSampled)
	added, lacked = map[uint64]bool{}, map[uint64]bool{}
	for p, err := range d.pairs(d.base, true) {
		if err != nil {
			return nil, nil, err
		}
		seen, cells := added, p.cells
		if p.line == 0 {
			seen, cells = lacked, p.old
		} else if p.old != nil {
			continue
		}
		row, err := origin.Decode(d.layout, p.key, cells)
		if err != nil {
			return nil, nil, err
		}
		if sum := hashOfCells(row, columns); sum%stride == 0 {
			seen[sum] = true
		}
	}
	return added, lacked, nil
}

func hashOfCells(row []value.Value, columns []int) (sum uint64) {
	for _, i := range columns {
		sum += hashOf(row[i]) * uint64(2*i+1)
	}
	return sum
}
