package sqlitefile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/query/lite"
)

// Write puts a table into the database at path in one transaction, in place of any of that name. It makes the
// database if need be, and leaves its other tables alone.
func Write(path string, t grid.Table) error {
	conn, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READWRITE|sqlite3.OPEN_CREATE)
	if err != nil {
		return err
	}
	defer lite.Close(conn) // which rolls back all that was not committed
	var parts []string
	for i, name := range t.Names {
		part := sqltext.Quote(name) + " " + t.Types[i].String()
		if kind := t.Types[i].Kind; kind == value.KindJSON || kind == value.KindUUID || kind == value.KindFile {
			part += textAffinity
		} else if kind == value.KindPrivate { // SQLite takes no name between a type's brackets
			part = sqltext.Quote(name) + " TEXT"
		}
		parts = append(parts, part)
	}
	if len(t.Key) > 0 {
		parts = append(parts, "PRIMARY KEY ("+quoted(t.Key)+")")
	}
	name := sqltext.Quote(t.Name)
	err = conn.Exec(fmt.Sprintf("PRAGMA foreign_keys = OFF; BEGIN IMMEDIATE; DROP TABLE IF EXISTS %s; CREATE TABLE %[1]s (%s)", name, strings.Join(parts, ", ")))
	if err != nil {
		return errors.New(lite.Message(err))
	}
	if err := insertRows(conn, t.Name, t.Names, t.Rows); err != nil {
		return err
	}
	if err := relabel(conn, t); err != nil {
		return err
	}
	return conn.Exec("COMMIT")
}

// Stream writes to w the database that fill makes, by way of a file in tempDir.
func Stream(w io.Writer, tempDir string, fill func(path string) error) error {
	path := filepath.Join(tempDir, rand.Text()+".sqlite")
	defer os.Remove(path)
	if err := fill(path); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(w, file)
	return err
}
