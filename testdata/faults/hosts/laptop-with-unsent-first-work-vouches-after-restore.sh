#!/usr/bin/env bash
# Tom's and Ben's rows land after the backup, and Ana, who has only read, has them. It is restored, and the office revokes Tom. Ana makes her first commit, recovers the
# host and syncs. Right: once the office takes the fork, all the rows are on main, nothing waits, and nobody is warned. Control: she makes that commit after her sync.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"; rules; joins ana; joins tom; joins ben
save tom "INSERT INTO t VALUES (1)"; save ben "INSERT INTO t VALUES (2)"; must on office sync
backup
save ben "INSERT INTO t VALUES (3)"; save tom "INSERT INTO t VALUES (4)"; must on ana sync
put_back backup
must on office members revoke tom@example.org; must on office sync
triggered && edit ana "INSERT INTO t VALUES (5)"
mend ana; take_forks office
triggered || save ana "INSERT INTO t VALUES (5)"
does office sync; does office verify --merges; grep -qi warning "$W/said" && wrong "honest work gives a warning"
want "the rows on main, and what waits" "$(ask office "SELECT id FROM t") $(waiting)" "1 2 3 4 5 "
