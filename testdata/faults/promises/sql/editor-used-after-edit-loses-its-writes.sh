#!/usr/bin/env bash
# Q19. A Go program keeps the Editor of DB.Edit, and inserts with it after Edit has returned. Right: an error, or the row is saved.
# CONTROL=1: it inserts inside Edit.
. "$(dirname "$0")/../../lib.sh"
own_settings
go_program late <<'G'
package main

import (
	"context"
	"fmt"
	"os"

	"tabletrail"
)

func main() {
	ctx := context.Background()
	db, err := tabletrail.Open("a")
	if err != nil {
		os.Exit(2)
	}
	defer db.Close()
	var kept *tabletrail.Editor
	insert := func() {
		_, err := kept.Insert(ctx, "t", nil)
		fmt.Println("error:", err)
	}
	inside := os.Getenv("CONTROL") == "1"
	if db.Edit(ctx, func(e *tabletrail.Editor) error {
		if kept = e; inside {
			insert()
		}
		return nil
	}) != nil {
		os.Exit(2)
	}
	if !inside {
		insert()
	}
}
G
must "$T" init a; must on a sql "CREATE TABLE t (id INTEGER PRIMARY KEY)"
must ./late; echo "$said"
[ "$said" = "error: <nil>" ] || right "it is refused"
want "the rows" "$(ask a 'SELECT count(*) FROM t')" 1
