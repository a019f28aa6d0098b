package files

import (
	"bytes"
	"errors"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// A row without a key that has lost one value is still the old row, if it stands where that stood and its other cells
// tell it from every other row. People add new rows at the end, so there it may have replaced the old one.
// So may a row with another date, which is just what the next visit to the same place looks like.

// A correction is a row that has lost one value.
type correction struct {
	key []byte
	// at is its place in the base. was and is name the rows that have its other cells, before and after.
	at      int
	was, is series
	// near names the rows that differ from its new cells in one other column.
	near []series
}

// findCorrections notes the rows that have lost a value, and are the old ones for certain.
func (o *order) findCorrections() error {
	x := &rowIndex{columns: slices.DeleteFunc(o.contentColumns(), o.isCounter), blur: o.blur, seed: o.seed}
	found, sure, err := o.corrections(x)
	if err != nil {
		return err
	}
	found = o.inPlace(found, sure)
	if len(found) == 0 {
		return nil
	}
	before, beforeErr := o.countAlike(x, o.base, found, nil)
	after, afterErr := o.countAlike(x, o.rows, found, nil)
	lost, lostErr := o.countAlike(x, o.base, found, sure)
	o.corrected = map[string]bool{}
	for _, c := range found {
		hasRival := before[c.was] > 1 || after[c.is] > 1 || c.was != c.is && before[c.is]+after[c.was] > 0
		hasLostRival := slices.ContainsFunc(c.near, func(s series) bool { return lost[s] > 0 })
		o.corrected[string(c.key)] = !hasRival && !hasLostRival
	}
	return errors.Join(beforeErr, afterErr, lostErr)
}

// corrections also returns the file's line for each row of the base that has kept its values, and zero for the rest.
func (o *order) corrections(x *rowIndex) (found []correction, sure []int64, err error) {
	sure = slices.Clone(o.lines)
	was, is := o.layout.NewRow(), o.layout.NewRow()
	cursor := o.base.Cursor()
	at, ok := 0, cursor.Seek(nil)
	for change, err := range tree.Diff(o.base, o.rows) {
		if err != nil {
			return nil, nil, err
		}
		if change.Old == nil || change.New == nil {
			continue
		}
		for ok && !bytes.Equal(cursor.Key(), change.Key) {
			at, ok = at+1, cursor.Next()
		}
		if err := errors.Join(cursor.Err(), was.Reset(change.Key, change.Old), is.Reset(change.Key, change.New)); err != nil {
			return nil, nil, err
		}
		lost := o.lostValues(was, is)
		if len(lost) > 0 {
			sure[at] = 0
		}
		if len(lost) != 1 || tellsWhen(&o.layout.Columns[lost[0]]) || !o.keepsName(x, was, lost[0]) {
			continue
		}
		if c := slices.Index(x.columns, lost[0]); c >= 0 {
			seriesOfRow := func(row *table.Row) series { return series{c, sumWithout(x.hash(row.AppendValues(nil)), c)} }
			own := seriesOf(x.hash(was.AppendValues(nil)))
			near := slices.DeleteFunc(seriesOf(x.hash(is.AppendValues(nil))), func(s series) bool { return s.column == c || s == own[s.column] })
			found = append(found, correction{key: slices.Clone(change.Key), at: at, was: seriesOfRow(was), is: seriesOfRow(is), near: near})
		}
	}
	return found, sure, nil
}

// keepsName reports whether a row has another value to be known by. A number can't vouch for a row that has lost a text.
func (o *order) keepsName(x *rowIndex, row *table.Row, lost int) bool {
	isText := func(i int) bool { return o.layout.Columns[i].Type.Kind == value.KindText }
	return slices.ContainsFunc(x.columns, func(i int) bool {
		return i != lost && !row.Column(i).IsNull() && (isText(i) || !isText(lost))
	})
}

// inPlace returns the corrections that the file has between the same sure rows as the base. One of those must follow.
func (o *order) inPlace(found []correction, sure []int64) (placed []correction) {
	var previous int64
	next := 0
	for _, c := range found {
		for ; next < len(sure) && (next < c.at || sure[next] == 0); next++ {
			if sure[next] > 0 {
				previous = sure[next]
			}
		}
		if line := o.lines[c.at]; next < len(sure) && previous < line && line < sure[next] {
			placed = append(placed, c)
		}
	}
	return placed
}

// countAlike counts some rows by the series of the corrections. It passes over those that have a line in sure.
func (o *order) countAlike(x *rowIndex, rows tree.Tree, found []correction, sure []int64) (map[series]int, error) {
	counts := map[series]int{}
	for _, c := range found {
		counts[c.was] = 0
		counts[c.is] = 0
		for _, s := range c.near {
			counts[s] = 0
		}
	}
	cursor := rows.Cursor()
	for at, ok := 0, cursor.Seek(nil); ok; at, ok = at+1, cursor.Next() {
		if at < len(sure) && sure[at] > 0 {
			continue
		}
		row, err := origin.Decode(o.layout, cursor.Key(), cursor.Value())
		if err != nil {
			return nil, err
		}
		for _, s := range seriesOf(x.hash(row)) {
			if _, isWanted := counts[s]; isWanted {
				counts[s]++
			}
		}
	}
	return counts, cursor.Err()
}
