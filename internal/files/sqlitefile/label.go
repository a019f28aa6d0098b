package sqlitefile

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

const (
	// ownPrefix starts the names of all that a whole file has besides the tables and views.
	ownPrefix = "trail_"
	// labelTable has a row for each table that was exported.
	labelTable = ownPrefix + "label"
)

// A label is what a whole file says of one table.
type label struct {
	ID table.ID `json:"id"`
	// Origin is the label that other formats have too.
	Origin json.RawMessage `json:"origin"`
	// FeatureID and Geometry name the columns that a GeoPackage adds. The latter was made of Longitude and Latitude.
	FeatureID string `json:"feature_id,omitempty"`
	Geometry  string `json:"geometry,omitempty"`
	Longitude string `json:"longitude,omitempty"`
	Latitude  string `json:"latitude,omitempty"`
	// HiddenKey names the column by which the file's log knows rows without a key.
	HiddenKey string `json:"hidden_key,omitempty"`
	// System is the EPSG code of the points. Earlier releases left it out.
	System int `json:"system,omitempty"`
}

func (l *label) system() int { return cmp.Or(l.System, WGS84) }

func (w *writer) writeLabels() error {
	err := w.conn.Exec("CREATE TABLE " + labelTable + " (fid INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, name TEXT NOT NULL UNIQUE COLLATE NOCASE, label TEXT NOT NULL)")
	if err == nil && w.IsGeo { // a GIS copies only the tables that are listed
		err = registerAttributes(w.conn, labelTable)
	}
	for i := 0; i < len(w.layers) && err == nil; i++ {
		err = w.layers[i].write(w.conn, w.layers[i].Name)
	}
	return err
}

func (l *label) write(conn *sqlite3.Conn, name string) error {
	text, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return cmp.Or(run(conn, "DELETE FROM "+labelTable+" WHERE name = ? COLLATE NOCASE", value.Text(name)),
		run(conn, "INSERT INTO "+labelTable+" (name, label) VALUES (?, ?)", value.Text(name), value.TextBytes(text)))
}

func hasTable(conn *sqlite3.Conn, name string) (bool, error) {
	n, err := number(conn, "SELECT count(*) FROM sqlite_schema WHERE type = 'table' AND name = "+value.Text(name).String())
	return n > 0, err
}

// relabel is for a table that has been written by itself. If that was into a whole file, its old label must not stay.
func relabel(conn *sqlite3.Conn, t grid.Table) error {
	if ok, err := hasTable(conn, labelTable); !ok {
		return err
	}
	return newLayer(t, false).write(conn, t.Name)
}

// readLabels returns the labels by the names of their tables.
func readLabels(conn *sqlite3.Conn) (map[string]*label, error) {
	if ok, err := hasTable(conn, labelTable); !ok {
		return nil, err
	}
	const mostBytes = 16 << 20
	labels := map[string]*label{}
	size := 0
	err := each(conn, "SELECT name, label FROM "+labelTable, func(row *sqlite3.Stmt) error {
		if size += len(row.ColumnRawText(0)) + len(row.ColumnRawText(1)); size > mostBytes {
			return fmt.Errorf("it holds more than the limit of %d MB", mostBytes>>20)
		}
		l := new(label)
		labels[row.ColumnText(0)] = l
		return json.Unmarshal(row.ColumnRawText(1), l)
	})
	if err != nil {
		return nil, fmt.Errorf("the file's table %s is damaged: %w", labelTable, err)
	}
	return labels, nil
}
