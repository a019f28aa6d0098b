#!/usr/bin/env bash
# Ana has joined and syncs, but has made no commit yet. Tom's and Ben's rows land after the backup. It is restored, and the office, which has seen none of that, revokes Tom.
# Ana recovers the host and syncs. Right: the rows that had landed are on main again once the office takes the fork. Control: Ana had saved a row before the backup.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"; rules; joins ana; joins tom; joins ben
triggered || save ana "INSERT INTO t VALUES (0)"
save tom "INSERT INTO t VALUES (1)"; save ben "INSERT INTO t VALUES (2)"; must on office sync
backup
save ben "INSERT INTO t VALUES (3)"; save tom "INSERT INTO t VALUES (4)"; must on ana sync
put_back backup
must on office members revoke tom@example.org; must on office sync
mend ana; take_forks office
look; want "the rows on main" "$(ask new "SELECT id FROM t WHERE id > 0")" "1 2 3 4"
