#!/usr/bin/env bash
# R42. A lock holds Ben's site. One curator accepts it, and the other, who hasn't heard of that, withdraws it with `revert`.
# Right: the second decision waits, with a conflict row. Control: the second curator rejects the branch.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir')" ben tom
set_rules curators office@example.org,tom@example.org locked sites
edit ben "UPDATE sites SET name = 'old weir'"; commit=$(tip ben); exits 3 on ben sync; everyone
branch=$(branches office); must on office review --accept $branch
if triggered; then must on tom revert $commit; else must on tom review --reject $branch -m No; fi
must on tom sync; does office sync; step tom sync
[ -n "$(branches tom)" ] || wrong "nothing waits, and the site is $(ask tom "SELECT name FROM sites")"
does tom review $(branches tom); conflicts tom
asked tom "table_name = 'sites'" || wrong "no conflict row asks"
finish tom theirs; must on tom sync -m "It is the old weir"
want "the site" "$(ask tom "SELECT name FROM sites")" "old weir"
