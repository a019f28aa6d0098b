#!/usr/bin/env bash
# R37. Ana gets Ben's commit from the crew's stick. At home a lock holds its site. She hasn't heard of that, and restores the table from
# before it. She then pulls, pushes and syncs. Right: his site still waits. Control: she restores nothing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir')" ana ben
set_rules curators office@example.org locked sites; stick ana ben; before=$(tip ana)
edit ben "UPDATE sites SET name = 'old weir'"; must on ben sync stick; must on ana sync stick; exits 3 on ben sync
if triggered; then must on ana restore --from $before sites; must on ana commit -m "As it was"; fi
step ana pull; on ana push; does ana sync; step office sync
held office "held LIKE '%old weir%' AND author LIKE 'ben%'" || wrong "his site waits no longer"
must on office review --accept $(branches office | grep '^review/ben'); must on office sync; does ana sync; step office sync
held office || want "the site" "$(ask office "SELECT name FROM sites")" "old weir"
right "her restore waits for the curator"
