#!/usr/bin/env bash
# Q95. A table gets another primary key, and that is reverted. blame names who wrote each cell. CONTROL=1 doesn't revert it.
. "$(dirname "$0")/../lib.sh"
by() { TABLETRAIL_AUTHOR="$1 <$1@example.org>" must "$T" -C office sql "$2"; TABLETRAIL_AUTHOR="$1 <$1@example.org>" must "$T" -C office commit -m "$1"; }
alone "CREATE TABLE counts (id INTEGER PRIMARY KEY, site TEXT, n INTEGER)"
by ana "INSERT INTO counts VALUES (1, 'ford', 5), (2, 'weir', 7)"
by ben "ALTER TABLE counts DROP PRIMARY KEY; ALTER TABLE counts ADD PRIMARY KEY (id, site)"
control || must on office revert HEAD
want "the writers" "$(on office blame --json counts 1 $(pick '' ford) | jq -r '[.cells[].message] | join(" ")')" "ana ana ana"
