#!/usr/bin/env bash
# G50, the other way round. Eve's edit has landed on lab, and clashes with main. She merges lab into main, and her sync there waits whole for a rule. Ben then merges
# lab into main too. Right: his sync lands, since what lab has is nobody's waiting work. Control: Eve doesn't merge.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, ''); CREATE TABLE species (id INTEGER PRIMARY KEY)" eve ben
rules curators office@example.org locked species hold backlog
lab eve
lands eve "UPDATE t SET a = 'eve'"
lands ben "UPDATE t SET a = 'ben'"
gives 0 eve switch main; gives 0 eve pull
if trigger; then gives 3 eve merge origin/lab; finish eve theirs; gives 0 eve commit -m merge; fi
waits eve "INSERT INTO species VALUES (1)"
gives 0 ben fetch; gives 3 ben merge origin/lab; finish ben theirs; gives 0 ben commit -m merge
on ben sync
gives 0 office fetch
want "the cell on main" "$(on office sql --format csv --at origin/main "SELECT a FROM t" | tail -1 | tr -d '\r')" eve
