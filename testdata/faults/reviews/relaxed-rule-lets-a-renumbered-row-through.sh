#!/usr/bin/env bash
# G19. A lock holds Ana's new site, and her laptop is closed before it hears of that. The lock is lifted. She renumbers the site, and syncs.
# Right: the site still waits. Today it lands with no review, and its review branch is gone. Control: she corrects its name instead.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir')" ana
set_rules curators office@example.org locked sites
edit ana "INSERT INTO sites VALUES (7, 'ford')"; cp -a ana closed; exits 3 on ana sync; rm -rf ana; mv closed ana
must on office rule locked ''; must on office sync -m "No lock"
if triggered; then edit ana "UPDATE sites SET id = 8 WHERE id = 7"; else edit ana "UPDATE sites SET name = 'old ford' WHERE id = 7"; fi
does ana sync; step office sync
want "the sites" "$(ask office "SELECT * FROM sites ORDER BY 1")" 1,weir
