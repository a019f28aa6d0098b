package files

import (
	"fmt"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
)

// In a file with neither keys nor labels, a rewritten column makes every row a new one.

// askRewrittenRows returns a Question if a file replaces most rows of such a table by ones that differ in a single column.
func (d *draft) askRewrittenRows(o *ImportOptions) error {
	columns := d.given()
	count, err := d.base.Count()
	if err != nil || !d.layout.Keyless() || d.labels != nil || len(columns) < 2 || d.Deleted <= fewEdits || 2*d.Deleted <= count {
		return err
	}
	paired, err := d.pairApart(columns)
	if err != nil {
		return err
	}
	column := slices.Index(paired, slices.Max(paired))
	name := d.layout.Columns[column].Name
	if paired[column] <= fewEdits || 2*paired[column] <= len(d.newRows) || o.saysEdited(name) {
		return err
	}
	why := fmt.Sprintf("the whole column %s of %s may have been rewritten, since the file replaces most rows by ones that differ only in that. "+
		"If a program did so, make the edits in an export that has %s", name, d.layout.Name, grid.LabelColumn)
	return &Question{Kind: AskRespelled, Why: why, Choices: []Choice{o.takeEditsIn(name)}}
}

// pairApart returns, by column, how many of the first new rows differ only in that from one that the file lacks.
func (d *draft) pairApart(columns []int) ([]int, error) {
	added := map[likeness]int{}
	for _, stored := range d.newRows {
		row, err := origin.Decode(d.layout, stored.Key, stored.Data)
		if err != nil {
			return nil, err
		}
		for _, like := range likenessesOf(row, columns) {
			added[like]++
		}
	}
	paired := make([]int, len(d.layout.Columns))
	err := d.eachRemoved(func(_ []byte, row []value.Value) bool {
		for _, like := range likenessesOf(row, columns) {
			if added[like] > 0 {
				added[like]--
				paired[like.without]++
			}
		}
		return true
	})
	return paired, err
}

// A likeness is a hash of a row's values in all of some columns but one.
type likeness struct {
	without int
	hash    uint64
}

func likenessesOf(row []value.Value, columns []int) []likeness {
	all := make([]likeness, len(columns))
	var sum uint64
	for at, i := range columns {
		all[at] = likeness{i, hashOf(row[i]) * uint64(2*i+1)}
		sum += all[at].hash
	}
	for at := range all {
		all[at].hash = sum - all[at].hash
	}
	return all
}
