#!/usr/bin/env bash
# The table has no key. Ana types a new colony over the one of 1977, in the middle of her sheet, and empties its trail_row, and only the year differs. Ben flags the colony of 1977.
# Expected: a question or a conflict row, and no flag on the colony of 2026. With CONTROL=1 her colony is of another species too.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE colonies (island TEXT, species TEXT, year INTEGER, flag TEXT);
  INSERT INTO colonies VALUES ('Lundy', 'shag', 1980, NULL), ('Skomer', 'puffin', 1977, NULL), ('Ramsey', 'chough', 1990, NULL)" ana ben
must on ana export colonies colonies.csv
sed -i "s/Skomer,puffin,1977.*/Skomer,$(pick puffin razorbill),2026,,/" colonies.csv
send ben "UPDATE colonies SET flag = 'doubtful' WHERE year = 1977"
try ana import colonies colonies.csv --replace
quiet ana sync -m "A new colony"
want "flags on the new colony" "$(ask ana "SELECT count(flag) FROM colonies WHERE year = 2026")" 0
