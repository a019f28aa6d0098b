#!/usr/bin/env bash
# Giving a table a primary key writes no cell, so blame still names who wrote each. CONTROL=1 has the key from the start.
. "$(dirname "$0")/../lib.sh"
by() { TABLETRAIL_AUTHOR="$1 <$1@example.org>" must "$T" -C office sql "$2"; TABLETRAIL_AUTHOR="$1 <$1@example.org>" must "$T" -C office commit -m "$1"; }
blamed() { on office blame --json counts "$1" | jq -r '.cells[] | select(.column == "n") | .message // "uncommitted"'; }
alone "CREATE TABLE counts (site TEXT $(pick '' 'PRIMARY KEY'), n INTEGER)"
by ana "INSERT INTO counts VALUES ('ford', 5)"
by ben "UPDATE counts SET n = 6"
by carla "ALTER TABLE counts ADD $(pick 'PRIMARY KEY (site)' 'CHECK (n > 0)')"
want "who wrote the 6" "$(blamed ford)" ben
