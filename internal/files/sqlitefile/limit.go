package sqlitefile

import (
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
)

// A generated column lets a tiny file work out values of any size. These bound one value, and all that SQLite holds.
const (
	mostLength = 2 * table.MaxRowSize
	mostMemory = 256 << 20
)

// limit bounds what reading a file can take.
func limit(conn *sqlite3.Conn) error {
	conn.Limit(sqlite3.LIMIT_LENGTH, mostLength)
	return conn.Exec(fmt.Sprint("PRAGMA hard_heap_limit = ", mostMemory))
}

var errTooLarge = fmt.Errorf("a row is larger than the limit of %d MB, which no table holds", table.MaxRowSize>>20)

// catchLackOfMemory is deferred, since the library panics when SQLite runs out of memory.
func catchLackOfMemory(err *error) {
	cause := recover()
	if cause != nil && fmt.Sprint(cause) != "sqlite3: out of memory" {
		panic(cause)
	}
	if cause != nil {
		*err = errTooLarge
	}
}
