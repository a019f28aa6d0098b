package jsonl

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"
)

// A memberVisitor gets one column of a row, as JSON.
type memberVisitor func(name, raw []byte) error

// A layout takes apart an object that is valid JSON, and gives the columns of its row.
type layout func(object []byte, visit memberVisitor) error

// flattened is the layout of OData. The fields of a group are named group-field, as in ODK Central's CSV files.
// Annotations, such as the link to a repeat, are left out.
func flattened(object []byte, visit memberVisitor) error {
	return members(object, func(name, raw []byte) error {
		switch {
		case bytes.Contains(name, []byte("@odata.")):
			return nil
		case raw[0] != '{' || isGeometry(raw):
			return visit(name, raw)
		}
		return flattened(raw, func(field, raw []byte) error { return visit(slices.Concat(name, []byte("-"), field), raw) })
	})
}

func isGeometry(object []byte) (is bool) {
	_ = members(object, func(name, raw []byte) error {
		is = is || string(name) == "coordinates" && raw[0] == '['
		return nil
	})
	return is
}

// The columns that a feature has besides its properties.
const (
	featureID = "feature_id"
	geometry  = "geometry"
)

var placeColumns = []string{"longitude", "latitude", "altitude"}

// features is the layout of GeoJSON, and of ArcGIS's JSON, whose properties are called attributes.
type features struct {
	// asColumns says that each geometry is a point, which is given as placeColumns. Otherwise it is JSON.
	asColumns bool
	// needsJSON is set once a geometry is no such point, or a property has the name of such a column.
	needsJSON bool
}

func (f *features) layout(object []byte, visit memberVisitor) error {
	return members(object, func(name, raw []byte) error {
		switch name := string(name); {
		case name == "type", name == "bbox", raw[0] == 'n' && name != geometry:
			return nil
		case name == "id":
			return visit([]byte(featureID), raw)
		case name == geometry:
			return f.place(raw, visit)
		case raw[0] == '{' && (name == "properties" || name == "attributes"):
			return members(raw, func(name, raw []byte) error {
				f.needsJSON = f.needsJSON || slices.Contains(placeColumns, strings.ToLower(string(name)))
				return visit(name, raw)
			})
		}
		return visit(name, raw)
	})
}

func (f *features) place(raw []byte, visit memberVisitor) error {
	var point struct {
		Type        string
		Coordinates []json.Number
	}
	if raw[0] == 'n' {
		point.Coordinates = []json.Number{"null", "null"}
	} else if json.Unmarshal(raw, &point) != nil || point.Type != "Point" || len(point.Coordinates) < 2 || len(point.Coordinates) > len(placeColumns) {
		f.needsJSON = true
	}
	if !f.asColumns {
		return visit([]byte(geometry), raw)
	}
	for i, coordinate := range point.Coordinates {
		if err := visit([]byte(placeColumns[i]), []byte(cmp.Or(coordinate, "null"))); err != nil {
			return err
		}
	}
	return nil
}
