#!/usr/bin/env bash
# The table has no key. Ana types a new burrow over number 17, in the middle of her sheet, and empties its trail_row, and only the number differs. Ben flags burrow 17.
# Expected: a question or a conflict row, and no flag on burrow 52. With CONTROL=1 her burrow is of another species too.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE burrows (island TEXT, species TEXT, burrow INTEGER, flag TEXT);
  INSERT INTO burrows VALUES ('Lundy', 'shearwater', 4, NULL), ('Skomer', 'puffin', 17, NULL), ('Ramsey', 'petrel', 30, NULL)" ana ben
must on ana export burrows burrows.csv
sed -i "s/Skomer,puffin,17.*/Skomer,$(pick puffin petrel),52,,/" burrows.csv
send ben "UPDATE burrows SET flag = 'doubtful' WHERE burrow = 17"
try ana import burrows burrows.csv --replace
quiet ana sync -m "A new burrow"
want "flags on the new burrow" "$(ask ana "SELECT count(flag) FROM burrows WHERE burrow = 52")" 0
