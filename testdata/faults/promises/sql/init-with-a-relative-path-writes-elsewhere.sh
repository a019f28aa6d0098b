#!/usr/bin/env bash
# Q20. A Go program calls Init(ctx, "db") in north/, changes to south/, which has a database "db" too, and goes on writing and cleaning.
# Right: north has its rows, and south is as it was. CONTROL=1: it stays in north/.
. "$(dirname "$0")/../../lib.sh"
own_settings
go_program wander <<'G'
package main

import (
	"context"
	"fmt"
	"os"

	"tabletrail"
)

func main() {
	ctx := context.Background()
	db, err := tabletrail.Init(ctx, "db")
	if err != nil || os.Chdir(os.Args[1]) != nil {
		os.Exit(2)
	}
	_, err = db.Exec(ctx, "CREATE TABLE north (id INTEGER PRIMARY KEY); INSERT INTO north VALUES (1)")
	fmt.Println("write:", err)
	_, err = db.Clean(ctx)
	fmt.Println("clean:", err, "close:", db.Close())
}
G
mkdir north south; must "$T" init south/db; must "$T" -C south/db sql "CREATE TABLE south (id INTEGER PRIMARY KEY)"
(cd north && ../wander "$(pick ../south .)") || broke "the program failed"
tables() { "$T" -C "$1/db" tables | grep -oE '^(north|south)' | paste -sd' '; }
want "south's tables" "$(tables south)" south
want "north's tables" "$(tables north)" north
