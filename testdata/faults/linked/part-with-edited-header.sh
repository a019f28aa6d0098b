#!/usr/bin/env bash
# Whoever has a part widens the condition in its table trail_link, and sends the file back.
# Right: the rows that the file never had stay, or the import is refused.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO s VALUES (1, 1), (2, 2)" ana
quiet office link "$W/part.sqlite" --only "s WHERE id IN (1)" || exit 2
[ "${CONTROL:-}" ] || lite part.sqlite "UPDATE trail_link SET header = replace(header, 'IN (1)', 'IN (1, 2)')"
on ana import --all "$W/part.sqlite"
want "the rows" "$(ask ana "SELECT id FROM s")" "1 2"
