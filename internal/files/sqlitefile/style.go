package sqlitefile

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strings"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// QGIS keeps new features in memory until they are saved, so a trigger's key comes too late for a new child to refer to.
// A layer's default style has QGIS make up the key at once, and a new one for a copy.

const styleTable = "layer_styles"

// styleColumns are those that QGIS gives the table.
const styleColumns = `id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, f_table_catalog TEXT(256), f_table_schema TEXT(256), f_table_name TEXT(256),
  f_geometry_column TEXT(256), styleName TEXT(30), styleQML TEXT, styleSLD TEXT, useAsDefault BOOLEAN, description TEXT, owner TEXT(30), ui TEXT(30),
  update_time DATETIME DEFAULT (strftime('%Y-%m-%dT%H:%M:%fZ','now'))`

// These are in QGIS's language. Each call of its rand has only 32 bits of chance.
const (
	qgisInteger = "rand(10000000, 99899999) * 10000000 + rand(0, 9999999)"
	qgisUUID    = "substr(uuid(), 2, 36)"
	qgisUnique  = 2
)

type style struct {
	XMLName    xml.Name      `xml:"qgis"`
	Defaults   []fieldOption `xml:"defaults>default"`
	Duplicates []fieldOption `xml:"duplicatePolicies>policy"`
	Splits     []fieldOption `xml:"splitPolicies>policy"`
	// Uniques stand in for those two before QGIS 3.38.
	Uniques []fieldOption `xml:"constraints>constraint"`
}

type fieldOption struct {
	Field       string `xml:"field,attr"`
	Expression  string `xml:"expression,attr,omitempty"`
	Policy      string `xml:"policy,attr,omitempty"`
	Constraints int    `xml:"constraints,attr,omitempty"`
}

func (l *layer) style() (s style) {
	for _, c := range l.Schema.Columns {
		var expression string
		switch inKey := position(l.Key, c.Name) >= 0; {
		case inKey && l.hasSerialKey():
			expression = qgisInteger
		case inKey && strings.EqualFold(strings.Trim(c.Default, "() "), "uuid"):
			expression = qgisUUID
		case l.HasLabels && c.Name == grid.LabelColumn:
			expression = "NULL"
		default:
			continue
		}
		s.Defaults = append(s.Defaults, fieldOption{Field: c.Name, Expression: expression})
		s.Duplicates = append(s.Duplicates, fieldOption{Field: c.Name, Policy: "DefaultValue"})
		if len(l.Key) == 1 && position(l.Key, c.Name) == 0 {
			s.Uniques = append(s.Uniques, fieldOption{Field: c.Name, Constraints: qgisUnique})
		}
	}
	s.Splits = s.Duplicates
	return s
}

// addStyles leaves alone a layer that has a style already.
func (w *writer) addStyles() error {
	if !w.IsGeo || position(w.names(), styleTable) >= 0 {
		return nil
	}
	for _, l := range slices.DeleteFunc(slices.Clone(w.layers), func(l *layer) bool { return l.style().Defaults == nil }) {
		text, err := xml.Marshal(l.style())
		err = cmp.Or(err,
			run(w.conn, "CREATE TABLE IF NOT EXISTS "+styleTable+" ("+styleColumns+")"),
			registerAttributes(w.conn, styleTable),
			run(w.conn, "INSERT INTO "+styleTable+" (f_table_catalog, f_table_schema, f_table_name, f_geometry_column, styleName, styleQML, useAsDefault) "+
				"SELECT '', '', ?1, ?2, 'tabletrail', ?3, true WHERE NOT EXISTS (SELECT 1 FROM "+styleTable+" WHERE f_table_name = ?1)",
				value.Text(l.Name), value.Text(l.geometryColumn()), value.TextBytes(text)))
		if err != nil {
			return err
		}
	}
	return nil
}
