#!/usr/bin/env bash
# M68. The office carries last year's stock over to the new year, and then deletes an old year's row. Ben has entered the weir for the new year with 4.
# Expected: `resolve --add` gives 7, and the ford's new row stays. Control: the office types the rows in.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE tallies (site TEXT, year INT, n COUNTER, PRIMARY KEY (site, year)); INSERT INTO tallies VALUES ('weir', 2025, 1), ('weir', 2026, 3), ('ford', 2026, 5)" ben
edit ben "INSERT INTO tallies VALUES ('weir', 2027, 4)"
send office "INSERT INTO tallies $(pick "SELECT site, 2027, n FROM tallies WHERE year = 2026" "VALUES ('weir', 2027, 3), ('ford', 2027, 5)")"
send office "DELETE FROM tallies WHERE year = 2025"
clashing ben sync; quiet office sync; clashing office review
on office resolve --add
gives office "SELECT site, n FROM tallies WHERE year = 2027" "ford,5 weir,7"
