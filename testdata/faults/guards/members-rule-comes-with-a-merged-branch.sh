#!/usr/bin/env bash
# Ben is no curator. On the branch lab, where no rule holds anything, he makes himself one and corrects a count.
# The office merges lab into main for the count. Right: Ben is no curator until the office has accepted that by name.
# In the control he leaves the rules alone, and the merge lands.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 12)" ben
quiet office rule curators office@example.org; quiet office sync -m rules
quiet ben sync; quiet ben branch lab; quiet ben switch lab
[ "${CONTROL:-}" = 1 ] || quiet ben rule curators office@example.org,ben@example.org || exit 2
work ben "UPDATE counts SET n = 13"
quiet office sync; on office merge origin/lab; on office resolve --theirs; on office sync -m merged; quiet ben switch main
curators() { quiet ben sync; ask ben "SELECT count(*) FROM trail_rules WHERE value LIKE '%ben@%'"; }
want "rules that name Ben" "$(curators)" 0
[ "${CONTROL:-}" = 1 ] || { on office resolve --theirs --table trail_rules; on office sync -m merged; want "after the review" "$(curators)" 1; }
want "the count" "$(ask ben "SELECT n FROM counts")" 13
on ben verify --merges; on ben status | grep -i warning && exit 1
exit 0
