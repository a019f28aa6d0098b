package files

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/storage/tree"
)

// mostShown is how many rows a message describes.
const mostShown = 5

// eachRemoved visits the base's rows that were taken out of the file, until visit returns false.
func (d *draft) eachRemoved(visit func(key []byte, row []value.Value) bool) error {
	for p, err := range d.pairs(d.base, true) {
		if err != nil {
			return err
		}
		if p.line > 0 || d.departed[string(p.key)] || !d.had(p.key) {
			continue
		}
		row, err := origin.Decode(d.layout, p.key, p.old)
		if err != nil || !visit(p.key, row) {
			return err
		}
	}
	return nil
}

// lacks reports whether the file lacks any row of its base.
func (d *draft) lacks() bool {
	count, err := d.base.Count()
	return err != nil || count > d.matched
}

// askRemoved tells of the rows that were taken out of an export, which an Update leaves. If its rows have no labels, a new
// key may be the correction of one, and to keep that would count it twice. That is a Question.
func (im *importer) askRemoved(_ context.Context, d *draft) error {
	if d.deletes || d.isRejects || im.base.record == nil || im.base.export+im.base.record.Export == "" || !d.lacks() {
		return nil
	}
	var count int64
	var rows []string
	err := d.eachRemoved(func(key []byte, row []value.Value) bool {
		if !d.drops(key) {
			if count++; count <= mostShown {
				rows = append(rows, origin.Describe(d.layout, row))
			}
		}
		return true
	})
	if err != nil || count == 0 {
		return err
	}
	if newKeys := d.Added - d.madeUp; im.Removed == "" && d.labels == nil && newKeys > 0 {
		return &Question{
			Kind: AskRemoved,
			Why:  fmt.Sprintf("the file lacks rows of %s (%d), and has new keys (%d), which may be corrections of theirs", im.table.Name, count, newKeys),
			Rows: rows,
			Choices: []Choice{
				{Text: "The rows that it lacks were corrected or deleted, so they go", Answer: Answer{Removed: DeleteRemoved}, Overwrites: count, Losses: rows},
				{Text: "It has only some of the rows, so the others stay", Answer: Answer{Removed: KeepRemoved}},
			},
		}
	}
	im.result.Kept = count
	im.result.KeptRows = rows
	im.stamp = "" // the file alone says which rows were taken out
	return nil
}

// refuseLostCells is for a file without labels that lacks a column. A row that it deletes may be one that it adds, which
// would then lose its cell there.
func (im *importer) refuseLostCells(_ context.Context, d *draft) error {
	if d.labels != nil || d.feed != nil || !d.deletes || d.Added == 0 || d.Deleted == 0 || len(d.overlay.columns) == len(d.layout.Columns) {
		return nil
	}
	var refusal error
	err := d.eachRemoved(func(_ []byte, row []value.Value) bool {
		for i, v := range row {
			if !v.IsNull() && !slices.Contains(d.overlay.columns, i) && !d.layout.InKey(i) {
				refusal = fmt.Errorf("a new row may be a correction of %s, whose %s the file doesn't give: put that column back, "+
					"or remove the old row and add the new one in separate imports", origin.Describe(d.layout, row), d.layout.Columns[i].Name)
			}
		}
		return refusal == nil
	})
	if err != nil {
		return err
	}
	return refusal
}

// askEmptiedColumns returns a Question if a Replace would take cells from rows that stay, since the file lacks their column.
func (im *importer) askEmptiedColumns(_ context.Context, d *draft) error {
	if d.overlay.keeps || im.Base != "" || len(d.given()) == len(d.layout.Columns) {
		return nil
	}
	var count int64
	var columns, losses []string
	for change, err := range tree.Diff(d.base, d.rows) {
		before, after, _, decodeErr := decodeChange(d.layout, change, d.rows)
		if err := cmp.Or(err, decodeErr); err != nil {
			return err
		}
		for i := range min(len(before), len(after)) {
			if before[i].IsNull() || before[i].Equal(after[i]) || slices.Contains(d.places, i) {
				continue
			}
			name := d.layout.Columns[i].Name
			columns = joinLists(columns, []string{name})
			if count++; count <= mostShown {
				losses = append(losses, fmt.Sprintf("writes %s for %s in %s", origin.Show(after[i]), name, origin.Describe(d.layout, before)))
			}
		}
	}
	if count == 0 {
		return nil
	}
	why := setting.Messagef("the file has no %s, so %v would empty that or set its default: to keep it, use %v and %v",
		some(columns), setting.Replace, setting.Update, setting.Removed.To(DeleteRemoved))
	return &Question{Kind: AskBase, Why: im.Spell.Text(why), Choices: []Choice{overwrite(count, losses)}}
}
