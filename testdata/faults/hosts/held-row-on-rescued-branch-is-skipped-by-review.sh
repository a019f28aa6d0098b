#!/usr/bin/env bash
# Ana's large sync lands, and Caz builds on it with a note. The manifest is lost. The office recovers the host, which rescues Ana's sync, and then writes the same note.
# Caz's sync puts Ana's work back, and her own note waits. Right: that is an ordinary clash, which a plain `review` opens. Control: Ana's sync is small, so nothing is rescued.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, '')" ana caz
text=$BIG; triggered || text="'small'"
save ana "INSERT INTO t VALUES (2, $text)"; must on caz sync
save caz "UPDATE t SET v = 'caz' WHERE id = 1"
rm host/manifest; must on office remote recover; must on office sync
save office "UPDATE t SET v = 'office' WHERE id = 1"
works caz sync; must on office sync
want "rows on main" "$(ask office "SELECT id FROM t")" "1 2"
runs office review --list; runs office review
want "conflict rows of a plain review" "$(ask office "SELECT count(*) FROM trail_conflicts")" 1
