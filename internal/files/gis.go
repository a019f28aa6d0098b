package files

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/files/sqlitefile"
)

// A layer that a GIS made has two columns that are unlike others. Its feature id is only a row number, which the GIS gives
// out again in every copy. Its geometry is in some coordinate system.

// isRowNumberName reports whether GDAL, QGIS or ArcGIS gave a feature id this name, and not a person.
func isRowNumberName(name string) bool {
	return slices.Contains([]string{"fid", "ogc_fid", "objectid"}, strings.TrimRight(loose(name), "_"))
}

// fitLayer decides what becomes of those two, before the file's columns are paired with the table's.
func (im *importer) fitLayer(names dictionary) error {
	s := im.sheet
	if s.Layer == nil {
		return nil
	}
	if at := slices.Index(s.Names, s.Layer.FeatureID); at >= 0 && s.places[at] != ignored && findHeading(im.Key, s.Names[at]) < 0 {
		if err := im.fitFeatureID(at, names); err != nil {
			return err
		}
	}
	last := len(s.Names) - 1
	if s.Layer.Geometry == "" || s.places[last] == ignored {
		return nil
	}
	if s.Layer.HasOwnSystem && !im.Verbatim {
		return setting.Errorf("its geometry %s is in a coordinate system without an EPSG code, so it could not be exported as a layer again: "+
			"save the layer in one that has a code, leave that column out with %v, or keep just its bytes with %v",
			s.Names[last], setting.Ignore.To(s.Names[last]), setting.Verbatim)
	}
	if !s.fresh && names.find(s.Names[last]) < 0 {
		s.usePoints()
	}
	return nil
}

func (im *importer) fitFeatureID(at int, names dictionary) error {
	s := im.sheet
	name := s.Names[at]
	column := -1
	if i, ok := names.exact[table.Fold(name)]; ok { // fid_ is not fid
		column = i
	}
	switch {
	case column < 0 && isRowNumberName(name):
		s.places[at] = ignored
		s.Notes = append(s.Notes, setting.Messagef("left out %s, which a GIS numbers again in every copy", name))
	case s.fresh && len(im.Key) == 0:
		s.Notes = append(s.Notes, setting.Messagef("%s is no key, since a GIS may number it again; %v makes it one", name, setting.Key.To(name)))
	case column >= 0 && im.table.InKey(column) && im.Mode != Insert && !im.ExactKeys:
		return &Question{
			Kind: AskKeys,
			Why: fmt.Sprintf("the key %s is the layer's feature id, which a GIS numbers again in a filtered or converted copy, "+
				"so its rows could overwrite others", name),
			Choices: []Choice{{Text: "Every row has kept its " + name, Answer: Answer{ExactKeys: true}}},
		}
	}
	return nil
}

// systems returns those of the table's geometries, unless the user takes the file's as they are.
func (im *importer) systems() (sqlitefile.Systems, error) {
	if im.Verbatim || !slices.ContainsFunc(im.sheet.given(), func(i int) bool { return im.table.Columns[i].Type.Kind == value.KindBlob }) {
		return sqlitefile.Systems{}, nil
	}
	return sqlitefile.SystemsOf(im.table)
}

// usePoints takes the geometry for the place that two of the file's columns give, if it has such columns.
func (s *sheet) usePoints() {
	for _, p := range usualPoints {
		if s.Point = p.in(grid.Table{Names: s.Names, Types: s.Types}); s.Point != nil {
			s.places[len(s.places)-1] = ignored
			return
		}
	}
}
