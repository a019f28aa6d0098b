#!/usr/bin/env bash
# M87, P38, P49. Ann exports the tallies, deletes one line, marks the others as checked, and imports the file. In that commit she carries the season over.
# The office has added 10 to a tally. Expected: her sync lands, with the addition. Control: she leaves one of the lines unmarked.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE tallies (site INTEGER, year INTEGER, n COUNTER, note TEXT, PRIMARY KEY (site, year));
  INSERT INTO tallies VALUES (1, 2026, 3, NULL), (2, 2026, 5, NULL), (3, 2026, 1, NULL)" ann
send office "UPDATE tallies SET n = n + 10 WHERE site = 1"
must on ann export tallies "$PWD/tallies.csv"
sed -i -E "/^3,/d; s/^($(pick '[12]' 1),2026,[0-9]+,)/\1checked/" tallies.csv
must on ann import tallies "$PWD/tallies.csv" --replace
edit ann "INSERT INTO tallies SELECT site, 2027, n, note FROM tallies"
lands_with ann "SELECT n, note FROM tallies WHERE site = 1 AND year = 2026" 13,checked
