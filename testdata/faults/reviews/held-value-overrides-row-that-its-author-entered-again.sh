#!/usr/bin/env bash
# R35. Ben's 14 waits, since Ana deleted the row. He hears of that, and enters the row again with 12, which it had at first. That lands.
# Right: a review asks before his older 14 overrides that. Today it asks nothing, and the cell is 14. Control: he enters it with 15.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, seen INTEGER); INSERT INTO finds VALUES ('mayfly', 12)" ana ben
save ana "DELETE FROM finds"; clash ben "UPDATE finds SET seen = 14"
if triggered; then seen=12; else seen=15; fi
save ben "INSERT INTO finds VALUES ('mayfly', $seen)"; step office sync
does office review; asked office && right "a conflict row asks"
want "the table" "$(ask office "SELECT * FROM finds")" "mayfly,$seen"
