#!/usr/bin/env bash
# M72. The office corrects the site of a row, and types a new row in under the old key. It then starts the new year with counts of 0.
# Ben has entered the weir for the new year with 4. Expected: `resolve --add` gives 4, and the other new rows stay. Control: the office types the year in.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE tallies (site TEXT, year INT, n COUNTER, PRIMARY KEY (site, year)); INSERT INTO tallies VALUES ('weir', 2026, 3), ('ford', 2026, 5)" ben
edit ben "INSERT INTO tallies VALUES ('weir', 2027, 4)"
edit office "UPDATE tallies SET site = 'marsh' WHERE site = 'ford'; INSERT INTO tallies VALUES ('ford', 2026, 2)"
send office "INSERT INTO tallies $(pick "SELECT site, 2027, 0 FROM tallies WHERE year = 2026" "VALUES ('weir', 2027, 0), ('ford', 2027, 0), ('marsh', 2027, 0)")"
clashing ben sync; quiet office sync; clashing office review
on office resolve --add
gives office "SELECT site, n FROM tallies WHERE year = 2027" "ford,0 marsh,0 weir,4"
