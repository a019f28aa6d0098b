#!/usr/bin/env bash
# The office exports a CSV file and mails it to Ben. Ana adds sample 3 on her laptop. Ben adds another sample 3 to the file, on the same
# day at another site. The office imports it. Expected: a question or a conflict row. With CONTROL=1 Ben's sample is of another day.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE samples (id INTEGER PRIMARY KEY, day DATE, site TEXT, crew TEXT, mayflies INTEGER);
  INSERT INTO samples VALUES (1, '2026-05-01', 'weir', 'Carla', 12), (2, '2026-05-01', 'ford', 'Carla', 3)" ana
must on office export samples samples.csv
send ana "INSERT INTO samples VALUES (3, '2026-05-08', 'mill', 'Ana', 20)"
must on office sync
{ cat samples.csv; echo "3,$(pick 2026-05-08 2026-05-09),pool,Ben,9"; } >samples-ben.csv
try office import samples samples-ben.csv --update
want "Ana's samples" "$(ask office "SELECT count(*) FROM samples WHERE crew = 'Ana'")" 1
