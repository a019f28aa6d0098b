#!/usr/bin/env bash
# The crew's stick began as a copy of the home's files. The office then adds a column to the branch "north", at home. Ana syncs that branch in town, adds a row,
# and syncs with the stick. Expected: her sync lands there. CONTROL=1: the office adds only a row.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"; curated; joins ana; joins ben
save ana "INSERT INTO t VALUES (11)"; save ben "INSERT INTO t VALUES (12)"; must on office sync
must on office switch -c north; save office "INSERT INTO t VALUES (13)"
cp -r host stick; for n in ana ben; do must on $n sync; must on $n remote add stick "$W/stick"; must on $n sync stick; must on $n switch north; done
save ben "INSERT INTO t VALUES (1)" stick
if triggered; then save office "ALTER TABLE t ADD COLUMN depth REAL"; else save office "INSERT INTO t VALUES (14)"; fi
must on ana sync; edit ana "INSERT INTO t (id) VALUES (2)"; works ana sync stick; first=$code
works ben sync stick
want "her exit code, her rows and Ben's" "$first, $(ask ana "SELECT id FROM t WHERE id < 9"), $(ask ben "SELECT id FROM t WHERE id < 9")" "0, 1 2, 1 2"
