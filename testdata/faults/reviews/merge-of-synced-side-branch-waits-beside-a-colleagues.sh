#!/usr/bin/env bash
# G60, where Eve's own sync has merged her edit into lab. She merges lab into main, and that sync waits whole for a rule. Ben then merges
# lab too, and keeps his value. Right: his sync lands, and hers still waits. Control: Eve doesn't merge.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, ''); CREATE TABLE species (id INTEGER PRIMARY KEY)" eve ben ana
rules curators office@example.org locked species hold backlog
lab eve ana
lands ana "INSERT INTO t VALUES (2, 'ana')"
lands eve "UPDATE t SET a = 'eve' WHERE id = 1"
lands ben "UPDATE t SET a = 'ben'"
gives 0 eve switch main; gives 0 eve pull
if trigger; then gives 3 eve merge origin/lab; finish eve theirs; gives 0 eve commit -m merge; fi
waits eve "INSERT INTO species VALUES (1)"
gives 0 ben fetch; gives 3 ben merge origin/lab; finish ben ours; gives 0 ben commit -m merge
on ben sync
step office sync
want "main" "$(ask office "SELECT group_concat(a, '+'), (SELECT count(*) FROM species) FROM t")" ben+ana,0
want "the syncs that wait" "$(branches office | cut -d- -f1)" review/eve
