#!/usr/bin/env bash
# blame follows a row through a corrected key, also before the commit. CONTROL=1 commits the correction.
. "$(dirname "$0")/../lib.sh"
by() { TABLETRAIL_AUTHOR="$1 <$1@example.org>" must "$T" -C office sql "$2"; TABLETRAIL_AUTHOR="$1 <$1@example.org>" must "$T" -C office commit -m "$1"; }
blamed() { on office blame --json counts "$1" | jq -r '.cells[] | select(.column == "n") | .message // "uncommitted"'; }
alone "CREATE TABLE counts (id INTEGER PRIMARY KEY, site TEXT, n INTEGER)"
by ana "INSERT INTO counts VALUES (1, 'ford', 5)"
by ben "INSERT INTO counts VALUES (2, 'weir', 5)"
must on office sql "UPDATE counts SET id = 9 WHERE id = 1; UPDATE counts SET id = 1 WHERE id = 2"
control && must on office commit -m keys
want "who counted at the weir" "$(blamed 1)" ben
want "who counted at the ford" "$(blamed 9)" ana
