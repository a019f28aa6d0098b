#!/usr/bin/env bash
# The crew's stick began as a copy of the home's files. The office adds a column at home, and Ana syncs there. The office adds a row, which Ana only fetches.
# She adds a row of her own, and syncs with the stick. Expected: her sync lands there. CONTROL=1: she doesn't fetch.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"; curated; joins ana; joins ben
save ana "INSERT INTO t VALUES (11)"; save ben "INSERT INTO t VALUES (12)"; must on office sync
cp -r host stick; for n in ana ben; do must on $n sync; must on $n remote add stick "$W/stick"; must on $n sync stick; done
save ben "INSERT INTO t VALUES (1)" stick
save office "ALTER TABLE t ADD COLUMN depth REAL"; must on ana sync
save office "INSERT INTO t (id) VALUES (13)"; triggered && must on ana fetch
edit ana "INSERT INTO t (id) VALUES (2)"; works ana sync stick; first=$code
works ben sync stick
want "her exit code, her rows and Ben's" "$first, $(ask ana "SELECT id FROM t WHERE id < 9"), $(ask ben "SELECT id FROM t WHERE id < 9")" "0, 1 2, 1 2"
