#!/usr/bin/env bash
# The office types 15 over a count of 10, Ana adds 3, and Ben types 20. The curator takes Ben's 20, so that Ana's row lists
# ours as 20, and then answers add there.
# Expected: the count is 23, or Ana's row stays open and the count stays 20. A value for her row then ends the review with 23.
# CONTROL=1: Ben's count is turned down, so ours stays 15.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 10)" ana ben
work office "UPDATE traps SET n = 15"
work ana "UPDATE traps SET n = n + 3"
work ben "UPDATE traps SET n = 20"
quiet office review; [ $? = 3 ] || exit 2
side=theirs; [ -z "$CONTROL" ] || side=ours
on office sql "UPDATE trail_conflicts SET take = '$side' WHERE theirs = 20"
ours=$(ask office "SELECT ours FROM trail_conflicts WHERE theirs = 13")
on office resolve --add
if [ "$(ask office "SELECT count(*) FROM trail_conflicts WHERE theirs = 13")" = 1 ]; then
  want "the count while Ana's row is open" "$(ask office "SELECT n FROM traps")" 20
  on office sql "UPDATE trail_conflicts SET value = ours + theirs - base"
  on office resolve --ours
fi
want "the count" "$(ask office "SELECT n FROM traps")" $((ours + 3))
