// Package lite opens the embedded SQLite as this database uses it, and moves values and column types across to it.
package lite

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/value"
)

// MaxMemory is the most that one connection holds: 2 GB, or 256 MB on a 32-bit machine. Sorts spill long before.
const MaxMemory = 256 << 20 << (bits.UintSize / 64 * 3)

// Open returns a connection to an empty database in memory, which knows the collations of Collation.
func Open() (*sqlite3.Conn, error) {
	conn, err := sqlite3.OpenContext(sqlite3.WithMaxMemory(context.Background(), MaxMemory), ":memory:")
	if err != nil {
		return nil, err
	}
	for _, c := range [...]Collation{dateOrder, timestampOrder, uuidOrder} {
		if err := conn.CreateCollation(string(c), c.Compare); err != nil {
			return nil, errors.Join(err, conn.Close())
		}
	}
	return conn, nil
}

// Message returns what SQLite said, without the name of the error's code in front.
func Message(err error) string {
	var e *sqlite3.Error
	if errors.As(err, &e) {
		if text, ok := strings.CutPrefix(e.Error(), e.ExtendedCode().Error()+": "); ok {
			return text
		}
	}
	return strings.TrimPrefix(err.Error(), "sqlite3: ")
}

// notNil keeps an empty text or blob from being taken for NULL.
func notNil(b []byte) []byte {
	if b == nil {
		return []byte{}
	}
	return b
}

// Bind sets a statement's parameter, counting from 1.
func Bind(stmt *sqlite3.Stmt, param int, v value.Value) error {
	switch v.Class() {
	case value.ClassInt:
		return stmt.BindInt64(param, v.Int())
	case value.ClassReal:
		return stmt.BindFloat(param, v.Real())
	case value.ClassText:
		return stmt.BindRawText(param, notNil(v.Bytes()))
	case value.ClassBlob:
		return stmt.BindBlob(param, notNil(v.Bytes()))
	default:
		return stmt.BindNull(param)
	}
}

// Return makes v the result of a function, or of a virtual table's column.
func Return(ctx sqlite3.Context, v value.Value) {
	switch v.Class() {
	case value.ClassInt:
		ctx.ResultInt64(v.Int())
	case value.ClassReal:
		ctx.ResultFloat(v.Real())
	case value.ClassText:
		ctx.ResultRawText(notNil(v.Bytes()))
	case value.ClassBlob:
		ctx.ResultBlob(notNil(v.Bytes()))
	default:
		ctx.ResultNull()
	}
}

// Read returns one of SQLite's values. It shares SQLite's memory, so it lasts only as long as v does.
func Read(v sqlite3.Value) value.Value {
	switch v.Type() {
	case sqlite3.INTEGER:
		return value.Int(v.Int64())
	case sqlite3.FLOAT:
		return value.Real(v.Float())
	case sqlite3.TEXT:
		return value.TextBytes(v.RawText())
	case sqlite3.BLOB:
		return value.Blob(v.RawBlob())
	default:
		return value.Value{}
	}
}

// Close closes a connection along with its statements. A database in memory has nothing to lose by it.
func Close(conn *sqlite3.Conn) {
	for _, stmt := range slices.Collect(conn.Stmts()) {
		_ = stmt.Close() // it repeats the error of the statement's last run
	}
	_ = conn.Close()
}

// Try compiles one statement without running it.
func Try(conn *sqlite3.Conn, sql string) error {
	stmt, tail, err := conn.Prepare(sql)
	if err == nil && tail != "" {
		err = errors.New("there is more than one statement")
	}
	return errors.Join(err, stmt.Close())
}
