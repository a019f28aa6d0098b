package lite

import (
	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/value"
)

// UUIDSpeller is the SQL function that turns 16 bytes into a UUID's text, and returns any other value as it is.
const UUIDSpeller = "trail_uuid"

func createUUIDSpeller(conn *sqlite3.Conn) error {
	return conn.CreateFunction(UUIDSpeller, 1, sqlite3.DETERMINISTIC|sqlite3.INNOCUOUS, func(ctx sqlite3.Context, arg ...sqlite3.Value) {
		if arg[0].Type() != sqlite3.BLOB {
			ctx.ResultValue(arg[0])
			return
		}
		if id, err := (value.Type{Kind: value.KindUUID}).Coerce(Read(arg[0])); err == nil {
			ctx.ResultRawText(id.Bytes())
			return
		}
		ctx.ResultValue(arg[0])
	})
}
