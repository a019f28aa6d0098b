#!/usr/bin/env bash
# Q80. A key goes from 1 to 9 and back, and then the row is replaced with another count. blame names who wrote each cell.
# CONTROL=1 leaves the key alone.
. "$(dirname "$0")/../lib.sh"
by() { TABLETRAIL_AUTHOR="$1 <$1@example.org>" must "$T" -C office sql "$2"; TABLETRAIL_AUTHOR="$1 <$1@example.org>" must "$T" -C office commit -m "$1"; }
alone "CREATE TABLE counts (id INTEGER PRIMARY KEY, site TEXT, note TEXT, n INTEGER)"
by ana "INSERT INTO counts VALUES (1, 'ford', 'dry', 5), (2, 'weir', 'dry', 7)"
control || by ben "UPDATE counts SET id = 9 WHERE id = 1"
control || by carla "UPDATE counts SET id = 1 WHERE id = 9"
by dan "UPDATE counts SET note = 'wet' WHERE id = 1"
by eva "REPLACE INTO counts VALUES (1, 'ford', 'wet', 6)"
want "the writers" "$(on office blame --json counts 1 | jq -r '[.cells[1:][].message] | join(" ")')" "ana dan eva"
