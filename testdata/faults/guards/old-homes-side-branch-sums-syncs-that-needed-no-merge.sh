#!/usr/bin/env bash
# P54, P68. `most-rows` is 3. After the backup, Ana, Ben and Ana each get up to date and then change two rows on north, and all land. The backup is restored at a new address.
# The old home comes back, and the office takes its work to the new one. Right: nothing waits. Control: they work on main, and she takes that as a fork.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t (id) VALUES (1), (2), (3), (4), (5), (6)"; must on office rule most-rows 3; rules
branch=main
if triggered; then branch=north; must on office switch -c north; save office "INSERT INTO t (id) VALUES (7)"; must on office switch main; fi
for n in ben ana; do must "$T" clone "$W/host" $n; must on $n switch $branch; done
backup
change() { must on $1 sync; save $1 "UPDATE t SET v = '$1' WHERE id IN ($2)"; }
change ana 1,2; change ben 3,4; change ana 5,6
mv host down
must on office remote set origin "$W/backup"; must on office remote recover; must on office remote home origin --force; must on office sync
mv down host; must on office remote add old "$W/host"; does office sync old; does office sync
triggered || take_forks office
look "$W/backup"; must on new switch $branch; on new review --list
want "changed rows on $branch" "$(ask new "SELECT count(v) FROM t")" 6
