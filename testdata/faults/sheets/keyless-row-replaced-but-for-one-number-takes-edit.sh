#!/usr/bin/env bash
# In an export of a table without a key, Ana deletes the last row, a colony of 1977, and adds one of 2026 that differs only in its year.
# Meanwhile Ben corrects the nests of 1977.
# Right: Ben's correction clashes, or Ana's import asks. The row of 2026 never gets his number. In the control its species differs.
. "$(dirname "$0")/../lib.sh"
control_may_ask=1
start "CREATE TABLE colonies (island TEXT, species TEXT, year INTEGER, nests INTEGER);
  INSERT INTO colonies VALUES ('Ramsey', 'shag', 1990, 7), ('Skomer', 'puffin', 1977, 40)" ana ben
must on ana export colonies colonies.csv
sed -i /1977/d colonies.csv
echo "Skomer,$(pick puffin razorbill),2026,40" >> colonies.csv
doubtful 1977 ana colonies colonies.csv --replace
must on ana sync -m "This year's colony"
must on ben sql "UPDATE colonies SET nests = 400 WHERE year = 1977"
run on ben sync -m "A zero was missing in 1977"
want "the nests of 2026" "$(ask ben "SELECT nests FROM colonies WHERE year = 2026")" 40
