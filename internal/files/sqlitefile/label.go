package sqlitefile

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"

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
	// System is the EPSG code of those two. Earlier releases left it out.
	System int   `json:"system,omitempty"`
	Seal   *seal `json:"seal,omitempty"`
}

func (l *label) system() int { return cmp.Or(l.System, WGS84) }

// A seal shows that a table is untouched, without reading its rows. A new file is filled table by table, so each
// has its root and one run of pages. No row can change unless one of those does.
type seal struct {
	// The run is the pages after the first From, up to To.
	From int64  `json:"from"`
	To   int64  `json:"to"`
	Sum  string `json:"sum"`
}

// withPages returns the seal, without its sum, of the pages that fill adds. It is nil if fill may have used others.
func (w *writer) withPages(fill func() error) (*seal, error) {
	free, freeErr := number(w.conn, "PRAGMA freelist_count")
	from, fromErr := number(w.conn, "PRAGMA page_count")
	if err := cmp.Or(freeErr, fromErr); err != nil {
		return nil, err
	}
	if err := fill(); err != nil || free > 0 || w.Logged {
		return nil, err
	}
	to, err := number(w.conn, "PRAGMA page_count")
	return &seal{From: from, To: to}, err
}

// sum hashes a table's definition, its root and the seal's pages. file has the bytes of the database that conn has open.
func (s *seal) sum(conn *sqlite3.Conn, file io.ReaderAt, name string) (string, error) {
	pageSize, err := number(conn, "PRAGMA page_size")
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	var root int64
	err = each(conn, "SELECT rootpage, sql FROM sqlite_schema WHERE type = 'table' AND name = "+value.Text(name).String(), func(row *sqlite3.Stmt) error {
		root = row.ColumnInt64(0)
		_, err := fmt.Fprintln(hash, pageSize, root, row.ColumnText(1))
		return err
	})
	if err != nil || root == 0 {
		return "", err
	}
	pages := io.MultiReader(io.NewSectionReader(file, (root-1)*pageSize, pageSize), io.NewSectionReader(file, s.From*pageSize, (s.To-s.From)*pageSize))
	_, err = io.Copy(hash, pages)
	return fmt.Sprintf("%x", hash.Sum(nil)), err
}

// writeLabels comes once all else is in the file.
func (w *writer) writeLabels(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, l := range w.layers {
		if l.Seal == nil {
			continue
		}
		if l.Seal.Sum, err = l.Seal.sum(w.conn, file, l.Name); err != nil {
			return err
		}
	}
	err = w.conn.Exec("BEGIN; CREATE TABLE " + labelTable + " (fid INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, name TEXT NOT NULL UNIQUE COLLATE NOCASE, label TEXT NOT NULL)")
	if err == nil && w.IsGeo { // a GIS copies only the tables that are listed
		err = registerAttributes(w.conn, labelTable)
	}
	for i := 0; i < len(w.layers) && err == nil; i++ {
		err = w.layers[i].write(w.conn, w.layers[i].Name)
	}
	return cmp.Or(err, w.commit())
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
