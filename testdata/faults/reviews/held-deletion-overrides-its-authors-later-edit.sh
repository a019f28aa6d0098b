#!/usr/bin/env bash
# R35. Ben's deletion of a row waits against Ana's 13. He hears of that, and corrects the row to 12, which it was at first. That lands.
# Right: a review asks before his older deletion takes the row. Today it asks nothing, and the row is gone. Control: he makes it 15.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, seen INTEGER); INSERT INTO finds VALUES ('mayfly', 12)" ana ben
save ana "UPDATE finds SET seen = 13"; clash ben "DELETE FROM finds"
if triggered; then seen=12; else seen=15; fi
save ben "UPDATE finds SET seen = $seen"; step office sync
does office review; asked office && right "a conflict row asks"
want "the table" "$(ask office "SELECT * FROM finds")" "mayfly,$seen"
