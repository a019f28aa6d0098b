#!/usr/bin/env bash
# Ana deletes the rows whose names were garbled by a wrong encoding. She pastes a statement with the character U+FFFD into the SQL shell.
# Expected: only the garbled row goes, or the statement is refused. The control gives the same statement on standard input.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Z' || char(65533) || 'rich')"
statement=$'DELETE FROM sites WHERE name LIKE \'%\xef\xbf\xbd%\';\n'
if triggered; then typed office "keys:$statement" wait:1 $'keys:\n' prompt $'keys:.quit\n'; else must on office sql <<<"$statement"; fi
want "the sound rows" "$(ask office "SELECT id FROM sites WHERE id < 3")" "1 2"
