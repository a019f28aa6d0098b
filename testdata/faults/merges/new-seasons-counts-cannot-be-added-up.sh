#!/usr/bin/env bash
# M68. The office deletes an old year's row. In its next commit it starts the new year by copying last year's rows, and it then counts 2 at the weir.
# Ben has entered the weir for the new year with 4. Expected: `resolve --add` gives 6, and the ford's new row stays. Control: the office types the rows in.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE tallies (site TEXT, year INT, n COUNTER, PRIMARY KEY (site, year)); INSERT INTO tallies VALUES ('weir', 2025, 1), ('weir', 2026, 3), ('ford', 2026, 5)" ben
edit ben "INSERT INTO tallies VALUES ('weir', 2027, 4)"
edit office "DELETE FROM tallies WHERE year = 2025"
edit office "INSERT INTO tallies $(pick "SELECT site, 2027, 0 FROM tallies WHERE year = 2026" "VALUES ('weir', 2027, 0), ('ford', 2027, 0)")"
send office "UPDATE tallies SET n = n + 2 WHERE site = 'weir' AND year = 2027"
clashing ben sync; quiet office sync; clashing office review
on office resolve --add
gives office "SELECT site, n FROM tallies WHERE year = 2027" "ford,0 weir,6"
