#!/usr/bin/env bash
# A script deletes what its frame lacks, after a refresh has brought Ben's row.
# Right: the statement deletes just what it would in the database itself, Ben's row included, and a revert brings that back.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO s VALUES (1, 1), (2, 2)" ana ben
quiet ana link "$W/f.sqlite" || exit 2
work ben "INSERT INTO s VALUES (3, 3)"; quiet ana sync
lite f.sqlite "DELETE FROM s WHERE id NOT IN (1)"
on ben sql "DELETE FROM s WHERE id NOT IN (1)"
try ana commit -m Tidy
want "the rows" "$(ask ana "SELECT id FROM s")" "$(ask ben "SELECT id FROM s")"
on ana revert HEAD
want "the rows after a revert" "$(ask ana "SELECT id FROM s")" "1 2 3"
