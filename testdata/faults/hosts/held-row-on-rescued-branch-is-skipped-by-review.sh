#!/usr/bin/env bash
# Ana's large sync lands, and Caz builds on it with a note. The manifest is lost. The office recovers the host, which rescues Ana's sync, and then writes the same note.
# Caz's sync puts that main back. Right: its review asks about the note alone, and nothing is left rescued afterwards. Control: Ana's sync is small, so nothing is rescued.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, '')" ana caz
text=$BIG; triggered || text="'small'"
save ana "INSERT INTO t VALUES (2, $text)"; must on caz sync
save caz "UPDATE t SET v = 'caz' WHERE id = 1"
rm host/manifest; must on office remote recover; must on office sync
save office "UPDATE t SET v = 'office' WHERE id = 1"
does caz sync; must on office sync
runs office review --list; runs office review review/main.lost
want "conflict rows" "$(ask office "SELECT count(*) FROM trail_conflicts")" 1
must on office resolve --ours; does office sync -m review
want "rows on main, and what is left" "$(ask office "SELECT id FROM t") $(waiting)$(rescued office)" "1 2 "
