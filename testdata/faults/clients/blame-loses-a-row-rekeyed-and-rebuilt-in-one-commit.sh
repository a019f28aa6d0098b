#!/usr/bin/env bash
# blame follows a row through a corrected key and a rebuild. CONTROL=1 commits between the two.
. "$(dirname "$0")/../lib.sh"
by() { TABLETRAIL_AUTHOR="$1 <$1@example.org>" must "$T" -C office sql "$2"; TABLETRAIL_AUTHOR="$1 <$1@example.org>" must "$T" -C office commit -m "$1"; }
blamed() { on office blame --json counts "$1" | jq -r '.cells[] | select(.column == "n") | .message // "uncommitted"'; }
alone "CREATE TABLE counts (id INTEGER PRIMARY KEY, site TEXT, n INTEGER)"
by ana "INSERT INTO counts VALUES (1, 'ford', 5), (2, 'weir', 7)"
must on office sql "UPDATE counts SET id = 9 WHERE id = 1"
control && must on office commit -m key
by carla "CREATE TABLE new (id INTEGER PRIMARY KEY, site TEXT NOT NULL, n INTEGER); INSERT INTO new SELECT * FROM counts;
  DROP TABLE counts; ALTER TABLE new RENAME TO counts"
want "who counted at the ford" "$(blamed 9)" ana
