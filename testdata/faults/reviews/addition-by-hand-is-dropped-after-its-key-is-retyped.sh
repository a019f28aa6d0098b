#!/usr/bin/env bash
# A count clashes. The curator adds 100 to it, makes the table's key TEXT, and takes ours.
# Right: the count is 112. Today it is 12. Control: she leaves the key as it is.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 10)" ana
save office "UPDATE traps SET n = 12"
clash ana "UPDATE traps SET n = 13"
exits 3 on office review
must on office sql "UPDATE traps SET n = n + 100"
if triggered; then cleanly_refused 'merge' office sql "ALTER TABLE traps ALTER id TYPE TEXT" && right "the change is refused"; fi
finish office ours
want "the count" "$(ask office "SELECT n FROM traps")" 112
