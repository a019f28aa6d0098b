#!/usr/bin/env bash
# R42. A lock holds Ben's site. One curator accepts it, and the other, who hasn't heard of that, withdraws it with `revert`.
# Right: the second decision waits, with a conflict row. Control: the second curator rejects the branch.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir')" ben tom
rules curators office@example.org,tom@example.org locked sites
edit ben "UPDATE sites SET name = 'old weir'"; commit=$(tip ben); gives 3 ben sync; everyone
branch=$(branches office); gives 0 office review --accept $branch
if trigger; then gives 0 tom revert $commit; else gives 0 tom review --reject $branch -m No; fi
gives 0 tom sync; must office sync; step tom sync
[ -n "$(branches tom)" ] || wrong "nothing waits, and the site is $(ask tom "SELECT name FROM sites")"
must tom review $(branches tom); conflicts tom
asked tom "table_name = 'sites'" || wrong "no conflict row asks"
finish tom theirs; gives 0 tom sync -m "It is the old weir"
want "the site" "$(ask tom "SELECT name FROM sites")" "old weir"
