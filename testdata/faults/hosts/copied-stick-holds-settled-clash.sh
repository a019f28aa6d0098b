#!/usr/bin/env bash
# The crew's stick began as a copy of the home's files. Ben changes a cell there. At home the office changes that cell too, and adds a column. Ana brings that
# to the stick, and settles the clash with `pull`, as she is advised. Expected: her next sync with the stick lands. CONTROL=1: the stick was filled by a sync.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'a')"; curated; joins ana; joins ben
save ana "INSERT INTO t VALUES (11, '')"; save ben "INSERT INTO t VALUES (12, '')"; must on office sync
triggered && cp -r host stick
for n in ana ben; do must on $n sync; must on $n remote add stick "$W/stick"; must on $n sync stick; done
save ben "UPDATE t SET v = 'ben' WHERE id = 1" stick
save office "UPDATE t SET v = 'office' WHERE id = 1; ALTER TABLE t ADD COLUMN depth REAL"
must on ana sync; clash ana "INSERT INTO t (id) VALUES (2)" stick
runs ana pull stick; must on ana resolve --ours; works ana sync stick -m settled; first=$code
works ben sync stick
want "her exit code, and her row on Ben's laptop" "$first, $(ask ben "SELECT id FROM t WHERE id = 2")" "0, 2"
