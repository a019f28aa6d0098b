#!/usr/bin/env bash
# The time of a decision equals any spelling of itself, as its commit's date does. CONTROL=1 spells it as it is stored.
. "$(dirname "$0")/../lib.sh"
export TABLETRAIL_DATE=2026-05-04T09:30:00Z
alone "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 5)"
must on office switch -c field; must on office sql "UPDATE counts SET n = 6"; must on office commit -m six
must on office switch main; must on office sql "UPDATE counts SET n = 7"; must on office commit -m seven
exits 3 on office merge field; must on office resolve --ours; must on office commit -m decided
since=$(pick 2026-05-04T08:00:00Z '2026-05-04 08:00:00')
given "commits of decisions since eight" "$(ask office "SELECT count(*) FROM trail_log WHERE message = 'decided' AND date >= '$since'")" 1
want "decisions since eight" "$(ask office "SELECT count(*) FROM trail_resolutions WHERE decided_at >= '$since'")" 1
