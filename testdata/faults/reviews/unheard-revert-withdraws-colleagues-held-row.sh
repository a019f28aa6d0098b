#!/usr/bin/env bash
# R37. Ana gets Ben's commit from the crew's stick. At home a lock holds its site. She hasn't heard of that, reverts the commit, and syncs.
# Right: his site still waits for a curator, or her revert is refused. Today the site is withdrawn, no curator sees it, and Ben is not
# told. Control: she syncs with the home before she reverts.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 10)" ana ben
rules curators office@example.org locked sites; stick ana ben
edit ben "UPDATE sites SET name = 'old weir'; UPDATE traps SET n = n + 5"; commit=$(tip ben)
gives 0 ben sync stick; gives 0 ana sync stick; gives 3 ben sync
trigger || step ana sync
refused 'curator' ana revert $commit && right "the revert is refused"
must ana sync; step office sync; must ben sync
held office "held LIKE '%old weir%'" && right "his site still waits"
wrong "his site waits no longer, and the sites are: $(ask office "SELECT * FROM sites")"
