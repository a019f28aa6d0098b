#!/usr/bin/env bash
# G19. A lock holds all of Ana's sync. The curator then reverts the commit that first set the rules. Ana pulls, pushes and syncs.
# Right: her work still waits, as it does under any relaxed rule. Today it lands with no review. Control: the curator clears each rule.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir')" ana
set_rules curators office@example.org locked sites hold backlog; commit=$(tip office)
clash ana "UPDATE sites SET name = 'slip'"; step office sync
if triggered; then must on office revert $commit; must on office sync; else
  must on office rule locked ''; must on office rule curators ''; must on office rule hold rows; must on office sync -m "No rules"
fi
step ana pull; on ana push; does ana sync; step office sync
want "the site" "$(ask office "SELECT name FROM sites")" weir
