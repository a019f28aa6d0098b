#!/usr/bin/env bash
# M44. The office archives the season's counts and empties the table, and everyone has that. Ben starts his site's rows from the archive,
# while the office adds a row of its own. Expected: both rows land. Control: Ben types his row.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (site TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('weir', 2), ('ford', 3)" ben
send office "CREATE TABLE counts_2026 AS SELECT * FROM counts; DELETE FROM counts"; must on ben sync
edit ben "INSERT INTO counts $(pick "SELECT site, 0 FROM counts_2026 WHERE site = 'ford'" "VALUES ('ford', 0)")"
send office "INSERT INTO counts VALUES ('bay', 1)"
lands_with ben "SELECT * FROM counts" "bay,1 ford,0"
