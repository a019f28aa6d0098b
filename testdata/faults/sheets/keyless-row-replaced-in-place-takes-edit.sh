#!/usr/bin/env bash
# In an export of a table without a key, Ana deletes the last row, a colony of 1977, and adds one of 2026 at the end.
# Meanwhile Ben corrects the nests of 1977. The two rows differ in their year and their chicks.
# Right: Ben's correction clashes, or Ana's import asks. The row of 2026 never gets his number. In the control its species differs.
. "$(dirname "$0")/../lib.sh"
control_may_ask=1
start "CREATE TABLE colonies (island TEXT, species TEXT, method TEXT, year INTEGER, nests INTEGER, chicks INTEGER, habitat TEXT);
  INSERT INTO colonies VALUES ('Ramsey', 'shag', 'foot', 1990, 7, 3, 'beach'), ('Lundy', 'fulmar', 'air', 2001, 90, 55, 'stack'),
    ('Skomer', 'puffin', 'boat', 1977, 40, 12, 'cliff')" ana ben
must on ana export colonies colonies.csv
sed -i /1977/d colonies.csv
echo "Skomer,$(pick puffin razorbill),boat,2026,40,31,cliff" >> colonies.csv
doubtful 1977 ana colonies colonies.csv --replace
must on ana sync -m "This year's colony"
must on ben sql "UPDATE colonies SET nests = 400 WHERE year = 1977"
run on ben sync -m "A zero was missing in 1977"
want "the nests of 2026" "$(ask ben "SELECT nests FROM colonies WHERE year = 2026")" 40
