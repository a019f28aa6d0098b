#!/usr/bin/env bash
# A361. Ben's +5 is held. He has pulled and kept his 16, which has landed. The office, which has heard of that,
# withdraws the +5 that still waits. Right (model-labelled): the revert works, nothing waits, and the count is 16. Control: the office rejects it.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, total COUNTER); INSERT INTO sites VALUES (1, 10)" ben cy
set_rules curators office@example.org
edit ben "UPDATE sites SET total = total + 5"
stick ben cy
edit ben "UPDATE sites SET total = total + 1"
save office "UPDATE sites SET total = 100"
step cy sync
exits 3 on ben pull; must on ben resolve --ours; must on ben commit -m settled; step ben sync
step office sync; given "the count" "$(ask office "SELECT total FROM sites")" 16
if triggered; then does office revert "origin/$(branches office)"; else does office review --reject "$(branches office)" -m outdated; fi
does office sync
held office && wrong "something waits"
want "the count" "$(ask office "SELECT total FROM sites")" 16
