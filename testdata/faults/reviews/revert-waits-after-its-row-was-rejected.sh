#!/usr/bin/env bash
# Ana reverts Ben's commit, which she has from a stick, and so her sync waits behind his held site. The curator rejects his site.
# She and the survey now both have the site as it always was. Right: her next sync lands whole, and nothing waits.
# Control: she reverts nothing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 10)" ana ben
set_rules curators office@example.org locked sites; stick ana ben
edit ben "UPDATE sites SET name = 'old weir'; UPDATE traps SET n = n + 5"; commit=$(tip ben)
must on ben sync stick; must on ana sync stick; exits 3 on ben sync
triggered && must on ana revert $commit
edit ana "INSERT INTO traps VALUES ('T2', 1)"; step ana sync
step office sync; his=$(branches office | grep /ben-)
[ -z "$his" ] || must on office review --reject $his -m "The weir keeps its name"
step office sync; does ana sync; step office sync
on office sql "SELECT * FROM trail_held"
want "the branches that wait" "$(branches office)" ""
