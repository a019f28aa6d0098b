# Q22. A program runs BEGIN, two writes and COMMIT on one sql.Conn, which no pool can hand to another. BEGIN is now refused.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
edit office "CREATE TABLE t (k INTEGER PRIMARY KEY)"
go_program program <<'GO'
package main

import (
	"context"
	"database/sql"
	"log"
	"os"

	_ "tabletrail"
)

func main() {
	ctx := context.Background()
	db, err := sql.Open("tabletrail", "office")
	if err != nil {
		log.Fatal(err)
	}
	conn, err := db.Conn(ctx)
	for _, statement := range os.Args[1:] {
		if err == nil {
			_, err = conn.ExecContext(ctx, statement)
		}
	}
	if err != nil {
		log.Fatal(err)
	}
}
GO
steps=("BEGIN IMMEDIATE;" "INSERT INTO t VALUES (1);" "INSERT INTO t VALUES (2);" COMMIT)
triggered || steps=("${steps[*]}")
run ./program "${steps[@]}"
want "the rows" "$(ask office "SELECT k FROM t")" "1 2"
