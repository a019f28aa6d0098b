package conflict

import (
	"errors"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/value"
)

// A conflict has the sides of its own turn. If an answer in a later turn has replaced its cell, to keep ours leaves
// that answer, so a listing shows this as ours.
//
// A sum is no such answer, and neither is a value for a count. A number that was worked out from those would have the
// later turn's addition, which that turn then makes again.

// overtakers has, for each cell, the last turn's answer that has replaced it.
type overtakers struct {
	played  *versionReader
	first   firstIDs
	byPlace map[location]overtaker
}

type overtaker struct {
	source  int
	isValue bool
	author  string
}

func (o *Open) overtakers() (all overtakers, err error) {
	all = overtakers{first: o.FirstIDs, byPlace: map[location]overtaker{}}
	for source := 1; source < len(o.Sources) && o.Answered > 0; source++ {
		answers, err := o.answersOf(source)
		if err != nil {
			return all, err
		}
		for _, a := range answers {
			if a.kind != record.Cell || a.takes(Ours) || a.Adds() {
				continue
			}
			later := overtaker{source: source, isValue: a.Take == ""}
			if a.takes(Theirs) {
				later.author = a.authors[Theirs]
			}
			all.byPlace[all.first.at(location{table: a.table, column: a.column, key: string(a.key)})] = later
		}
	}
	if len(all.byPlace) == 0 {
		return all, nil
	}
	played, err := o.played()
	if err == nil {
		all.played = newReader(o.mergedVersion(), played)
	}
	return all, err
}

// update gives a conflict's row the ours that a later turn's answer has left.
func (all overtakers) update(row *Row, c *record.Conflict) error {
	if c.Kind != record.Cell || len(all.byPlace) == 0 {
		return nil
	}
	later := all.byPlace[all.first.at(location{table: c.Table.ID, column: c.ColumnID(), key: string(c.Key)})]
	if later.source <= c.Source || later.isValue && c.Table.Columns[c.Column].Type.Kind == value.KindCounter {
		return nil
	}
	played, errRow := all.played.row(c.Table, c.Key)
	values, err := rowops.Decode(c.Table, played.Key, played.Data)
	const oursColumn = record.TheirsColumn - 1
	if values != nil && !values[c.Column].Equal(row.Values[oursColumn]) {
		row.Values[oursColumn] = values[c.Column]
		row.Values[record.OurAuthorColumn] = optionalText(later.author)
		row.Revised = true
		if row.Adding == record.CanAdd { // the sum would start from the turn's own ours
			row.Sum = value.Value{}
			row.Adding = record.Replaced
		}
	}
	return errors.Join(errRow, err)
}
