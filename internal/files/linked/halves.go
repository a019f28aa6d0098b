package linked

import (
	"slices"

	"tabletrail/internal/data/table"
)

// A place is in a GeoPackage twice: as a point, and as two columns. A program edits one half, and the refresh writes the
// other to match. If that program then saves its rows again, the other half comes back as it was.

// A half is one of these, which name spots.
const (
	pointHalf   table.ID = "point"
	columnsHalf table.ID = "columns"
)

// laggingHalf returns the half of a row's place that the file doesn't have as it is read, or "".
func (s *sheet) laggingHalf(r *row) (table.ID, error) {
	at := s.layer.Point
	if at == nil || r == nil || r.from == nil || r.values == nil || r.cells == nil || r.problem != nil {
		return "", nil
	}
	read, err := s.spell(r.storedKey, r.cells)
	if err != nil {
		return "", err
	}
	has, last := r.values.values(), len(read)-1
	x, y, _ := s.layer.ReadPoint(has[last]) // one that can't be read is the row's problem
	readX, readY, _ := s.layer.ReadPoint(read[last])
	switch {
	case !same(has[at.Longitude], read[at.Longitude]) || !same(has[at.Latitude], read[at.Latitude]):
		return columnsHalf, nil
	case !x.Equal(readX) || !y.Equal(readY):
		return pointHalf, nil
	}
	return "", nil
}

// appendHalfSpots notes the halves that a refresh writes to match the file's own edits.
func (s *sheet) appendHalfSpots(spots []spot) ([]spot, error) {
	for _, r := range s.rows {
		half, err := s.laggingHalf(r)
		if err != nil {
			return nil, err
		}
		if half != "" {
			spots = append(spots, spotOf(s.file.salt, table.IDOf(r.storedKey, r.cells).First, half))
		}
	}
	return spots, nil
}

// doubtedPlace returns the columns of a row's place, if a change has moved that by a half which a refresh had written.
func (d doubter) doubtedPlace(s *sheet, c table.RowChange, changed []int) []int {
	lagging, _ := s.laggingHalf(s.rows[storedKey+string(c.NewKey)]) // which this program has just encoded
	edited := map[table.ID]table.ID{pointHalf: columnsHalf, columnsHalf: pointHalf}[lagging]
	if edited == "" || !d.spots[s.ID].has(spotOf(s.file.salt, c.ID().First, edited)) {
		return nil
	}
	place := []int{s.layer.Point.Longitude, s.layer.Point.Latitude}
	return slices.DeleteFunc(place, func(i int) bool { return !slices.Contains(changed, i) })
}
