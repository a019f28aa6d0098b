#!/usr/bin/env bash
# R37. Ana gets Ben's commit from the crew's stick. At home a lock holds its site. She hasn't heard of that, reverts the commit, and syncs.
# Right: his site still waits for a curator, or her revert is refused. Today the site is withdrawn, no curator sees it, and Ben is not
# told. Control: she syncs with the home before she reverts.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 10)" ana ben
set_rules curators office@example.org locked sites; stick ana ben
edit ben "UPDATE sites SET name = 'old weir'; UPDATE traps SET n = n + 5"; commit=$(tip ben)
must on ben sync stick; must on ana sync stick; exits 3 on ben sync
triggered || step ana sync
cleanly_refused 'curator' ana revert $commit && right "the revert is refused"
does ana sync; step office sync; does ben sync
held office "held LIKE '%old weir%'" && right "his site still waits"
wrong "his site waits no longer, and the sites are: $(ask office "SELECT * FROM sites")"
