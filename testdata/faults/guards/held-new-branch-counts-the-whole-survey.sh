#!/usr/bin/env bash
# The survey has 100 rows. Mal, who is revoked, starts north and adds two. Right: her sync says that two rows wait. Control: she works on main.
. "$(dirname "$0")/../hosts/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY); WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 99) INSERT INTO t SELECT i FROM s"; curated
joins mal; save mal "INSERT INTO t VALUES (100)"; must on office sync; must on office members revoke mal@example.org
if triggered; then must on mal switch -c north; fi
edit mal "INSERT INTO t VALUES (101), (102)"; works mal sync
want "the rows that are said to wait" "$(sed -n 's/^saved for review.*: \([0-9,]*\) rows*$/\1/p' said)" 2
