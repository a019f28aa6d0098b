#!/usr/bin/env bash
# Ben exports on his own laptop, and adds a sample 3 to the file. The office syncs Ana's sample 3, which differs only in its site, and exports.
# Ben's file is saved over that export. Expected: a question or a conflict row. With CONTROL=1 it is also of another day and crew.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE samples (id INTEGER PRIMARY KEY, day DATE, site TEXT, crew TEXT);
  INSERT INTO samples VALUES (1, '2026-05-01', 'weir', 'north'), (2, '2026-05-01', 'ford', 'north')" ana ben
must on ben export samples ben.csv
pick 3,2026-05-08,pool,north 3,2026-05-09,pool,south >>ben.csv
send ana "INSERT INTO samples VALUES (3, '2026-05-08', 'mill', 'north')"
must on office sync
must on office export samples samples.csv
cp ben.csv samples.csv
try office import samples samples.csv --update
want "Ana's samples" "$(ask office "SELECT count(*) FROM samples WHERE site = 'mill'")" 1
