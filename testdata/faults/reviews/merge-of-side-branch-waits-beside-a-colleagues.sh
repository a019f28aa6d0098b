#!/usr/bin/env bash
# G50, the other way round. Eve's edit has landed on lab, and clashes with main. She merges lab into main, and her sync there waits whole for a rule. Ben then merges
# lab into main too. Right: his sync lands, since what lab has is nobody's waiting work. Control: Eve doesn't merge.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, ''); CREATE TABLE species (id INTEGER PRIMARY KEY)" eve ben
set_rules curators office@example.org locked species hold backlog
lab eve
save eve "UPDATE t SET a = 'eve'"
save ben "UPDATE t SET a = 'ben'"
must on eve switch main; must on eve pull
if triggered; then exits 3 on eve merge origin/lab; finish eve theirs; must on eve commit -m merge; fi
clash eve "INSERT INTO species VALUES (1)"
must on ben fetch; exits 3 on ben merge origin/lab; finish ben theirs; must on ben commit -m merge
on ben sync
must on office fetch
want "the cell on main" "$(on office sql --format csv --at origin/main "SELECT a FROM t" | tail -1 | tr -d '\r')" eve
