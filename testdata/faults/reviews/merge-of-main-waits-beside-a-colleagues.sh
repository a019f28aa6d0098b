#!/usr/bin/env bash
# G50. Eve's edit has landed on main, and clashes with lab. She merges main into lab, and her sync there waits for a rule. Ben then merges
# main into lab too. Right: his sync lands, since what main has is nobody's waiting work. Control: Eve doesn't merge.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, ''); CREATE TABLE species (id INTEGER PRIMARY KEY)" eve ben
rules curators office@example.org locked species
lab ben
lands ben "UPDATE t SET a = 'ben'"
lands eve "UPDATE t SET a = 'eve'"
gives 0 eve switch lab; gives 0 eve pull
if trigger; then gives 3 eve merge origin/main; finish eve theirs; gives 0 eve commit -m merge; fi
waits eve "INSERT INTO species VALUES (1)"
gives 0 ben fetch; gives 3 ben merge origin/main; finish ben theirs; gives 0 ben commit -m merge
must ben sync
gives 0 office fetch
want "the cell on lab" "$(on office sql --format csv --at origin/lab "SELECT a FROM t" | tail -1 | tr -d '\r')" eve
