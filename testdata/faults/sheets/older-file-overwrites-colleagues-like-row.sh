#!/usr/bin/env bash
# The office mails an export to Ben, syncs Ana's sample 3, and exports again. Ben's file has a sample 3 that differs only in its site,
# and is saved over the newer export. Expected: a question or a conflict row. With CONTROL=1 it is also of another day and crew.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE samples (id INTEGER PRIMARY KEY, day DATE, site TEXT, crew TEXT);
  INSERT INTO samples VALUES (1, '2026-05-01', 'weir', 'north'), (2, '2026-05-01', 'ford', 'north')" ana
must on office export samples samples.csv
{ cat samples.csv; pick 3,2026-05-08,pool,north 3,2026-05-09,pool,south; } >ben.csv
send ana "INSERT INTO samples VALUES (3, '2026-05-08', 'mill', 'north')"
must on office sync
must on office export samples samples.csv
cp ben.csv samples.csv
try office import samples samples.csv --update
want "Ana's samples" "$(ask office "SELECT count(*) FROM samples WHERE site = 'mill'")" 1
