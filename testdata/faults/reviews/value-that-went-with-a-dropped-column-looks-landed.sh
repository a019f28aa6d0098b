#!/usr/bin/env bash
# A320. Ben writes in a column that the office has dropped. The curator answers ours, which loses his value.
# Right (model-labelled): the log says that his commit was turned down. Control: she rejects the branch.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ben
save office "ALTER TABLE counts DROP COLUMN note"
MESSAGE=Note clash ben "UPDATE counts SET note = 'by the weir'"
must on office sync
if triggered; then exits 3 on office review; finish office ours; else must on office review --reject "$(branches office)" -m "No notes"; fi
must on office sync -m "No notes"
given "the row" "$(ask office "SELECT * FROM counts")" mayfly,12
want "its standing" "$(ask office "SELECT ifnull(standing, 'landed') FROM trail_log WHERE message = 'Note'")" turned-down
