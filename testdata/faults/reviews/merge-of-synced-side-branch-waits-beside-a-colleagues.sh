#!/usr/bin/env bash
# G60, where Eve's own sync has merged her edit into lab. She merges lab into main, and that sync waits whole for a rule. Ben then merges
# lab too, and keeps his value. Right: his sync lands, and hers still waits. Control: Eve doesn't merge.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, ''); CREATE TABLE species (id INTEGER PRIMARY KEY)" eve ben ana
set_rules curators office@example.org locked species hold backlog
lab eve ana
save ana "INSERT INTO t VALUES (2, 'ana')"
save eve "UPDATE t SET a = 'eve' WHERE id = 1"
save ben "UPDATE t SET a = 'ben'"
must on eve switch main; must on eve pull
if triggered; then exits 3 on eve merge origin/lab; finish eve theirs; must on eve commit -m merge; fi
clash eve "INSERT INTO species VALUES (1)"
must on ben fetch; exits 3 on ben merge origin/lab; finish ben ours; must on ben commit -m merge
on ben sync
step office sync
want "main" "$(ask office "SELECT group_concat(a, '+'), (SELECT count(*) FROM species) FROM t")" ben+ana,0
want "the syncs that wait" "$(branches office | cut -d- -f1)" review/eve
