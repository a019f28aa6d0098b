package sqlitefile

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// A layer is a table as a whole file has it. Its definition uses nothing that a plain SQLite lacks, so it has no CHECK.
type layer struct {
	grid.Table
	label
	isGeo bool
	// shapes is set if the column at shapesAt holds geometries. exact marks the timestamps that keep all their decimals.
	shapes   *shapes
	shapesAt int
	exact    []bool
}

func newLayer(t grid.Table, isGeo bool) *layer {
	if t.Schema == nil {
		t.Schema = &table.Schema{Name: t.Name}
		for i, name := range t.Names {
			t.Schema.Columns = append(t.Schema.Columns, table.Column{Name: name, Type: t.Types[i]})
		}
	}
	l := &layer{Table: t, isGeo: isGeo, exact: make([]bool, len(t.Names)), label: label{ID: t.Schema.ID, Origin: []byte(t.Label())}}
	if t.HasLabels && t.Origin == (grid.Origin{}) {
		l.HiddenKey = grid.LabelColumn
	}
	if isGeo {
		l.FeatureID = unusedName(t.Names, "fid")
	}
	if isGeo && t.Point != nil {
		l.Geometry = unusedName(t.Names, "geom")
		l.Longitude = t.Names[t.Point.Longitude]
		l.Latitude = t.Names[t.Point.Latitude]
		l.System = t.Point.System
	}
	return l
}

func unusedName(names []string, name string) string {
	for position(names, name) >= 0 {
		name += "_"
	}
	return name
}

func position(names []string, name string) int {
	return slices.IndexFunc(names, func(other string) bool { return table.Fold(other) == table.Fold(name) })
}

// hasSerialKey reports whether the key is one integer, which is made up for a row that lacks it.
func (l *layer) hasSerialKey() bool {
	return len(l.Key) == 1 && l.Types[position(l.Names, l.Key[0])].Kind == value.KindInteger
}

// create returns the CREATE TABLE statement. tables names those that a foreign key can refer to.
func (l *layer) create(tables []string) string {
	var parts []string
	if l.FeatureID != "" {
		parts = append(parts, sqltext.Quote(l.FeatureID)+" INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL")
	}
	for _, c := range l.Schema.Columns {
		parts = append(parts, l.column(c))
	}
	if l.Geometry != "" {
		parts = append(parts, sqltext.Quote(l.Geometry)+" POINT")
	}
	if len(l.Key) > 0 && l.isGeo {
		parts = append(parts, "UNIQUE ("+quoted(l.Key)+")")
	} else if len(l.Key) > 0 && !l.hasSerialKey() {
		parts = append(parts, "PRIMARY KEY ("+quoted(l.Key)+")")
	}
	for _, fk := range l.Schema.ForeignKeys {
		if position(tables, fk.Parent) >= 0 {
			parts = append(parts, foreignKey(fk))
		}
	}
	return "CREATE TABLE " + sqltext.Quote(l.Name) + " (\n  " + strings.Join(parts, ",\n  ") + "\n)"
}

// These make up keys as the database does, so that two people's new rows don't get the same.
const (
	randomInteger = "100000000000000 + abs(random() % 899000000000000)"
	randomUUID    = "lower(printf('%s-%s-4%.3s-a%.3s-%s', hex(randomblob(4)), hex(randomblob(2)), hex(randomblob(2)), hex(randomblob(2)), hex(randomblob(6))))"
)

func (l *layer) column(c table.Column) string {
	inKey := position(l.Key, c.Name) >= 0
	text := sqltext.Quote(c.Name) + " "
	switch isSerial := inKey && l.hasSerialKey(); {
	case isSerial && l.isGeo:
		return text + "INTEGER DEFAULT (" + randomInteger + ")"
	case isSerial:
		return text + "INTEGER PRIMARY KEY AUTOINCREMENT"
	}
	switch i := position(l.Names, c.Name); {
	case l.shapes != nil && i == l.shapesAt:
		text += shapeNames[l.shapes.kind]
	case l.exact[i]:
		text += "TEXT"
	default:
		text += l.typeName(c.Type)
	}
	if inKey && c.Default == "" || !inKey && c.NotNull {
		text += " NOT NULL"
	}
	if c.Collate != table.Binary {
		text += " COLLATE " + string(c.Collate)
	}
	if len(c.Fill) > 0 {
		text += " DEFAULT " + value.DecodeCell(c.Fill, new([]byte)).String()
	} else if c.Default != "" {
		text += " DEFAULT (" + withoutUUID(c.Default) + ")"
	}
	return text
}

// withoutUUID spells out each call of uuid() in an expression.
func withoutUUID(expr string) string {
	tokens := sqltext.Tokens(expr)
	for i := len(tokens) - 3; i >= 0; i-- {
		if tokens[i].Is("uuid") && tokens[i+1].Text == "(" && tokens[i+2].Text == ")" {
			expr = expr[:tokens[i].Pos] + randomUUID + expr[tokens[i+2].End():]
		}
	}
	return expr
}

// typeName returns a type that other programs know. In a plain SQLite file, GDAL takes an INTEGER for one of 32 bits.
func (l *layer) typeName(t value.Type) string {
	switch {
	case t.Kind == value.KindBoolean, t.Kind == value.KindDate, t.Kind == value.KindTimestamp && !l.isGeo:
		return t.String()
	case t.Kind == value.KindTimestamp:
		return "DATETIME"
	case t.Class() == value.ClassInt && !l.isGeo:
		return "BIGINT"
	}
	return [...]string{value.ClassInt: "INTEGER", value.ClassReal: "REAL", value.ClassText: "TEXT", value.ClassBlob: "BLOB"}[t.Class()]
}

func foreignKey(fk table.ForeignKey) string {
	text := fmt.Sprintf("FOREIGN KEY (%s) REFERENCES %s (%s)", quoted(fk.Columns), sqltext.Quote(fk.Parent), quoted(fk.ParentColumns))
	if fk.OnDelete != "" {
		text += " ON DELETE " + fk.OnDelete
	}
	if fk.OnUpdate != "" {
		text += " ON UPDATE " + fk.OnUpdate
	}
	if fk.Deferred {
		text += " DEFERRABLE INITIALLY DEFERRED"
	}
	return text
}

// nameParentColumns spells out the columns that foreign keys refer to, since in a GeoPackage no key is the primary one.
func nameParentColumns(layers []*layer) {
	for _, l := range layers {
		l.Schema = new(l.Schema.Clone())
		for i, fk := range l.Schema.ForeignKeys {
			at := slices.IndexFunc(layers, func(parent *layer) bool { return table.Fold(parent.Name) == table.Fold(fk.Parent) })
			if at >= 0 && len(fk.ParentColumns) == 0 {
				l.Schema.ForeignKeys[i].ParentColumns = layers[at].Key
			}
		}
	}
}
