#!/usr/bin/env bash
# G2, near G60. Eve merges a branch that she has never shared, and that sync waits whole. Ben pushes her commit as a side branch, merges it
# and keeps his value. Right: his answer doesn't land. Control: he pushes no branch.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, ''); CREATE TABLE species (id INTEGER PRIMARY KEY)" eve ben ana
rules curators office@example.org locked species hold backlog
lab ana
lands ana "INSERT INTO t VALUES (3, 'ana')"
gives 0 eve branch draft; gives 0 eve switch draft
edit eve "UPDATE t SET a = 'eve'; INSERT INTO t VALUES (2, 'eve')"; hers=$(tip eve)
lands ben "UPDATE t SET a = 'ben'"
gives 0 eve switch main; gives 0 eve pull
gives 3 eve merge draft; finish eve theirs; gives 0 eve commit -m merge
waits eve "INSERT INTO species VALUES (1)"
gives 0 ben fetch; gives 0 ben branch lab "$hers"
if trigger; then gives 0 ben switch lab; gives 0 ben sync; gives 0 ben switch main; fi
gives 3 ben merge lab; finish ben ours; gives 0 ben commit -m merge
on ben sync
step office sync
want "main" "$(ask office "SELECT group_concat(a, '+') FROM t")" ben
