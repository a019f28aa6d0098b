#!/usr/bin/env bash
# R35. Ben's 14 waits against Ana's 13. He gives his full name, with the same address, and makes the cell 12, which it was at first.
# Right: a review asks before his older 14 overrides that. Today it asks nothing, and the cell is 14. Control: his name stays as it was.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, seen INTEGER); INSERT INTO finds VALUES ('mayfly', 12)" ana ben
save ana "UPDATE finds SET seen = 13"; clash ben "UPDATE finds SET seen = 14"
if triggered; then name="Ben Okafor"; else name=ben; fi
must on ben sql "UPDATE finds SET seen = 12"
TABLETRAIL_AUTHOR="$name <ben@example.org>" q "$T" -C ben sync -m "It was 12" || broke "his sync"
step office sync
does office review; asked office && right "a conflict row asks"
want "the table" "$(ask office "SELECT * FROM finds")" "mayfly,12"
