package sqlitefile

import (
	"cmp"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// schemaExtension has the tables of the GeoPackage standard's extension of that name.
const schemaExtension = `
CREATE TABLE IF NOT EXISTS gpkg_extensions (table_name TEXT, column_name TEXT, extension_name TEXT NOT NULL, definition TEXT NOT NULL,
  scope TEXT NOT NULL, CONSTRAINT ge_tce UNIQUE (table_name, column_name, extension_name));
CREATE TABLE IF NOT EXISTS gpkg_data_columns (table_name TEXT NOT NULL, column_name TEXT NOT NULL, name TEXT, title TEXT, description TEXT,
  mime_type TEXT, constraint_name TEXT, CONSTRAINT pk_gdc PRIMARY KEY (table_name, column_name), CONSTRAINT gdc_tn UNIQUE (table_name, name));
CREATE TABLE IF NOT EXISTS gpkg_data_column_constraints (constraint_name TEXT NOT NULL, constraint_type TEXT NOT NULL, value TEXT,
  min NUMERIC, min_is_inclusive BOOLEAN, max NUMERIC, max_is_inclusive BOOLEAN, description TEXT,
  CONSTRAINT gdcc_ntv UNIQUE (constraint_name, constraint_type, value));
INSERT INTO gpkg_extensions SELECT column1, NULL, 'gpkg_schema', 'http://www.geopackage.org/spec/#extension_schema', 'read-write'
  FROM (VALUES ('gpkg_data_columns'), ('gpkg_data_column_constraints')) WHERE column1 NOT IN (SELECT ifnull(table_name, '') FROM gpkg_extensions)`

// describe gives a layer that a GeoPackage lists its description, and those of its columns.
func (l *layer) describe(conn *sqlite3.Conn) (err error) {
	name := value.Text(l.Name)
	if l.Description != "" {
		err = run(conn, "UPDATE gpkg_contents SET description = ? WHERE table_name = ?", value.Text(l.Description), name)
	}
	if slices.ContainsFunc(l.Guides, func(g grid.Guide) bool { return g.Text != "" }) {
		err = cmp.Or(err, conn.Exec(schemaExtension))
	}
	for i, guide := range l.Guides {
		if guide.Text != "" && err == nil {
			err = run(conn, "INSERT OR REPLACE INTO gpkg_data_columns (table_name, column_name, description) VALUES (?, ?, ?)", name, value.Text(l.Names[i]), value.Text(guide.Text))
		}
	}
	return err
}
