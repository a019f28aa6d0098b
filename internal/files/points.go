package files

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/storage/chunk"
)

// A Point names two columns of coordinates. Without a Table, it is for every table that has both.
type Point struct {
	Table, Longitude, Latitude string
	// EPSG is the code of their system. Zero means degrees of WGS 84.
	EPSG int
}

// usualPoints are tried in turn. Letter case and punctuation don't count.
var usualPoints = []Point{
	{Longitude: "longitude", Latitude: "latitude"},
	{Longitude: "decimalLongitude", Latitude: "decimalLatitude"},
	{Longitude: "lon", Latitude: "lat"},
	{Longitude: "long", Latitude: "lat"},
	{Longitude: "lng", Latitude: "lat"},
}

// in returns nil unless the table has both columns, and they hold numbers.
func (p Point) in(t grid.Table) *grid.Point {
	x, y := findHeading(t.Names, p.Longitude), findHeading(t.Names, p.Latitude)
	isOther := p.Table != "" && table.Fold(p.Table) != table.Fold(t.Name)
	if isOther || x < 0 || y < 0 || x == y || !isNumeric(t.Types[x].Kind) || !isNumeric(t.Types[y].Kind) {
		return nil
	}
	return &grid.Point{Longitude: x, Latitude: y, System: cmp.Or(p.EPSG, sqlitefile.WGS84)}
}

// placePoints gives points to the tables that have the columns for them.
func (e *exporter) placePoints() error {
	for _, p := range e.Points {
		if p.EPSG != 0 && !sqlitefile.IsEPSG(p.EPSG) {
			return setting.Errorf("%v: EPSG has no coordinate system with the code %d", setting.Point, p.EPSG)
		}
		if !slices.ContainsFunc(e.tables, func(t grid.Table) bool { return p.in(t) != nil }) {
			return setting.Errorf("%v: there are no two columns of numbers called %q and %q in %s", setting.Point, p.Longitude, p.Latitude, cmp.Or(p.Table, "any table"))
		}
	}
	var placed []string
	for i, t := range e.tables {
		for _, p := range slices.Concat(e.Points, usualPoints) {
			if at := p.in(t); at != nil {
				e.tables[i].Point = at
				e.tables[i].Rows = e.checkPlaces(e.tables[i], slices.Contains(e.Points, p))
				placed = append(placed, fmt.Sprintf("%s (%s, %s)", t.Name, t.Names[at.Longitude], t.Names[at.Latitude]))
				break
			}
		}
	}
	if len(placed) > 0 {
		e.note("made points of %s", some(placed))
	} else if !slices.ContainsFunc(e.tables, hasBlob) { // which may hold geometries
		e.note("the file has no points: name the columns of longitudes and latitudes with %v", setting.Point)
	}
	return nil
}

func hasBlob(t grid.Table) bool {
	return slices.ContainsFunc(t.Types, func(t value.Type) bool { return t.Kind == value.KindBlob })
}

// checkPlaces returns a table's Rows, such that a row whose numbers are no degrees is an error if the user has named the
// columns. Otherwise it gets no point, and there is a note.
func (e *exporter) checkPlaces(t grid.Table, isNamed bool) func(func([]value.Value) error) error {
	isNoted := false
	return func(visit func([]value.Value) error) error {
		return t.Rows(func(row []value.Value) error {
			x, y := row[t.Point.Longitude], row[t.Point.Latitude]
			if _, ok := sqlitefile.PlaceOf(x, y, t.Point.System); ok || isNoted || x.IsNull() || y.IsNull() {
				return visit(row)
			}
			what := fmt.Sprintf("%s has %v for %s and %v for %s, which are no degrees of WGS 84", t.Name, x, t.Names[t.Point.Longitude], y, t.Names[t.Point.Latitude])
			if isNamed {
				return setting.Errorf("%v: %s: give their coordinate system too, such as EPSG:32612", setting.Point, what)
			}
			isNoted = true
			e.note("%s, so such rows have no point", what)
			return visit(row)
		})
	}
}

// A pointReader takes in the points that were moved on a map. A row has its place twice, in its columns and in its
// point. Where they differ, the one that is still as it was exported gives way.
type pointReader struct {
	*sheet
	// x and y are the columns' positions in the table.
	x, y int
	seed maphash.Seed
	// exportedPlaces has a hash of the key and place of each exported row, and one of the place alone.
	exportedPlaces func() (map[uint64]bool, error)
}

// newPointReader returns nil if the file has no points for the table.
func (s *sheet) newPointReader() *pointReader {
	if s.Point == nil || s.places[s.Point.Longitude] < 0 || s.places[s.Point.Latitude] < 0 {
		return nil
	}
	r := &pointReader{sheet: s, x: s.places[s.Point.Longitude], y: s.places[s.Point.Latitude], seed: maphash.MakeSeed()}
	r.exportedPlaces = sync.OnceValues(r.readExported)
	return r
}

func (r *pointReader) readExported() (map[uint64]bool, error) {
	places := map[uint64]bool{}
	stored := r.layout.NewRow()
	var row []value.Value
	cursor := r.exported.Cursor()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		if err := stored.Reset(cursor.Key(), cursor.Value()); err != nil {
			return nil, err
		}
		row = stored.AppendValues(row[:0])
		p := r.placeOf(r.sealing.shown(r.x, row[r.x]), r.sealing.shown(r.y, row[r.y]))
		places[r.hash(cursor.Key(), p)] = true
		places[maphash.Comparable(r.seed, p)] = true
	}
	return places, cursor.Err()
}

// nowhere stands for the place of a row that has none.
var nowhere = sqlitefile.Place{X: math.Inf(1)}

func (r *pointReader) placeOf(longitude, latitude value.Value) sqlitefile.Place {
	if p, ok := sqlitefile.PlaceOf(longitude, latitude, r.Point.System); ok {
		return p
	}
	return nowhere
}

func (r *pointReader) hash(key []byte, p sqlitefile.Place) uint64 {
	return maphash.Bytes(r.seed, key) ^ maphash.Comparable(r.seed, p)
}

// settle gives a row's columns the place of its point, if that is the one that was edited. key is the exported row's.
func (r *pointReader) settle(row []value.Value, key []byte, geometry value.Value) error {
	longitude, latitude, err := sqlitefile.PointAs(geometry, r.Point.System, r.layout.Columns[r.x].Type, r.layout.Columns[r.y].Type)
	point, columns := r.placeOf(longitude, latitude), r.placeOf(row[r.x], row[r.y])
	if err != nil || point == columns {
		return err
	}
	exported, err := r.exportedPlaces()
	if err != nil {
		return err
	}
	keptPoint, keptColumns := exported[r.hash(key, point)], exported[r.hash(key, columns)]
	if keptPoint == keptColumns { // then what is empty gives way, as in a new row
		keptPoint, keptColumns = point == nowhere, columns == nowhere
	}
	if keptPoint == keptColumns { // or else what some row had, as when a key was corrected
		keptPoint, keptColumns = exported[maphash.Comparable(r.seed, point)], exported[maphash.Comparable(r.seed, columns)]
	}
	switch {
	case keptColumns && !keptPoint:
		row[r.x], row[r.y] = longitude, latitude
	case keptColumns == keptPoint:
		return fmt.Errorf("the point is at %v, %v, but %s and %s say %v, %v, and both are new: make them agree, or empty those two columns",
			longitude, latitude, r.layout.Columns[r.x].Name, r.layout.Columns[r.y].Name, row[r.x], row[r.y])
	}
	return nil
}

// followPoints gives the points, which were named in an earlier catalog, today's names. It drops those whose columns are gone.
func (e *exporter) followPoints(catalog chunk.Hash) error {
	first, err := e.repo.Env.LoadCatalog(catalog)
	if err != nil {
		return err
	}
	named := e.Points
	e.Points = nil
	for i, now := range table.LaterNames(first, e.version.Catalog) {
		for _, p := range named {
			if at := p.in(grid.Of(first.Tables[i])); at != nil {
				e.Points = append(e.Points, Point{now.Table, now.Columns[at.Longitude], now.Columns[at.Latitude], p.EPSG})
			}
		}
	}
	e.Points = slices.DeleteFunc(append(e.Points, named...), func(p Point) bool {
		return !slices.ContainsFunc(e.tables, func(t grid.Table) bool { return p.in(t) != nil })
	})
	return nil
}
