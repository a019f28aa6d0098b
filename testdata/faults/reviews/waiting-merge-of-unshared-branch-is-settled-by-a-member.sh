#!/usr/bin/env bash
# G2, near G60. Eve merges a branch that she has never shared, and that sync waits whole. Ben pushes her commit as a side branch, merges it
# and keeps his value. Right: his answer doesn't land. Control: he pushes no branch.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, ''); CREATE TABLE species (id INTEGER PRIMARY KEY)" eve ben ana
set_rules curators office@example.org locked species hold backlog
lab ana
save ana "INSERT INTO t VALUES (3, 'ana')"
must on eve branch draft; must on eve switch draft
edit eve "UPDATE t SET a = 'eve'; INSERT INTO t VALUES (2, 'eve')"; hers=$(tip eve)
save ben "UPDATE t SET a = 'ben'"
must on eve switch main; must on eve pull
exits 3 on eve merge draft; finish eve theirs; must on eve commit -m merge
clash eve "INSERT INTO species VALUES (1)"
must on ben fetch; must on ben branch lab "$hers"
if triggered; then must on ben switch lab; must on ben sync; must on ben switch main; fi
exits 3 on ben merge lab; finish ben ours; must on ben commit -m merge
on ben sync
step office sync
want "main" "$(ask office "SELECT group_concat(a, '+') FROM t")" ben
