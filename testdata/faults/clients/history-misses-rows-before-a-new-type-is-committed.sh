#!/usr/bin/env bash
# trail_history_TABLE finds by a value the versions that it lists with that value. CONTROL=1 commits the column's new type.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE counts (id INTEGER PRIMARY KEY, n TEXT); INSERT INTO counts VALUES (1, '5'), (2, '50')"
must on office sql "ALTER TABLE counts ALTER COLUMN n TYPE INTEGER"
control && must on office commit -m type
past="SELECT id FROM trail_history_counts WHERE commit_change = 'added' AND"
want "the rows that had over 20" "$(ask office "$past n > 20")" 2
want "the rows that had 5" "$(ask office "$past n = 5")" 1
