#!/usr/bin/env bash
# A350. Ben drops a column in which the office has written. The curator answers ours, so the column stays.
# Right (model-labelled): the log says that his commit was turned down. Control: she rejects the branch.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ben
save office "UPDATE counts SET note = 'dry'"
MESSAGE=Drop clash ben "ALTER TABLE counts DROP COLUMN note"
must on office sync
if triggered; then exits 3 on office review; finish office ours; else must on office review --reject "$(branches office)" -m "Notes stay"; fi
must on office sync -m "Notes stay"
given "the row" "$(ask office "SELECT * FROM counts")" mayfly,12,dry
want "its standing" "$(ask office "SELECT ifnull(standing, 'landed') FROM trail_log WHERE message = 'Drop'")" turned-down
