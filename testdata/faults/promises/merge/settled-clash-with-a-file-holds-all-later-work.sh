#!/usr/bin/env bash
# V10. Ana keeps her linked file's value against Ben's, and he changes that cell again before she syncs. She then edits another table.
# Right: only the one row waits, she gets Ben's later work, and the curator is asked. Control: she types her value with SQL.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 4); CREATE TABLE u (id INTEGER PRIMARY KEY)" ana ben
must on ana link "$W/ana.sqlite"
save ben "UPDATE t SET n = 40"; hears ana
if triggered; then
  must sqlite3 ana.sqlite "UPDATE t SET n = 41"; exits 3 on ana sync -m file; must on ana resolve --theirs
else
  must on ana sql "UPDATE t SET n = 41"
fi
save ben "UPDATE t SET n = 42"; exits 3 on ana sync -m mine
edit ana "INSERT INTO u VALUES (1)"; run on ana sync
save ben "INSERT INTO u VALUES (2)"; run on ana sync
hears office; exits 3 on office review
want "Ben's rows, Ana's, and the question" "$(ask ben "SELECT id FROM u"), $(ask ana "SELECT id FROM u"), $(ask office "SELECT ours, theirs FROM trail_conflicts")" "1 2, 1 2, 42,41"
