#!/usr/bin/env bash
# The home moves to a drive and back, and the crew then uses that drive as its carrier. The office adds a column at home. Ana syncs in town, adds a row, and
# syncs with the drive. Expected: her sync lands there. CONTROL=1: the home never moves.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"; curated; joins ana; joins ben
save ana "INSERT INTO t VALUES (11)"; save ben "INSERT INTO t VALUES (12)"; must on office sync
must on office remote add drive "$W/drive"; must on office sync drive
if triggered; then must on office remote home drive; must on office sync drive; must on office remote home origin; fi
must on office sync origin; must on office sync drive
for n in ana ben; do must on $n sync; must on $n remote add drive "$W/drive"; must on $n sync drive; done
save ben "INSERT INTO t VALUES (1)" drive
save office "ALTER TABLE t ADD COLUMN depth REAL" origin
must on ana sync; edit ana "INSERT INTO t (id) VALUES (2)"; works ana sync drive; first=$code
works ben sync drive
want "her exit code, her rows and Ben's" "$first, $(ask ana "SELECT id FROM t WHERE id < 9"), $(ask ben "SELECT id FROM t WHERE id < 9")" "0, 1 2, 1 2"
