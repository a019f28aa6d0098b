#!/usr/bin/env bash
# D18, P98. Ana deletes the rows whose notes have a vertical tab, which is a word processor's line break. She pastes the statement into the SQL shell.
# Expected: only that row goes, or the statement is refused. The control gives the same statement on standard input.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Old' || char(11) || 'mill')"
statement=$'DELETE FROM sites WHERE name LIKE \'%\v%\';\n'
if triggered; then typed office "keys:$statement" wait:1 $'keys:\n' prompt $'keys:.quit\n'; else must on office sql <<<"$statement"; fi
want "the sound rows" "$(ask office "SELECT id FROM sites WHERE id < 3")" "1 2"
