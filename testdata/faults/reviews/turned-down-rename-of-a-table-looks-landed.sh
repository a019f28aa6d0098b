#!/usr/bin/env bash
# M232. The office and Ben give one table two new names. The curator answers ours.
# Right (model-labelled): the log says that his commit was turned down. Control: she rejects the branch.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12)" ben
save office "ALTER TABLE counts RENAME TO tallies"
MESSAGE=Rename clash ben "ALTER TABLE counts RENAME TO insects"
must on office sync
if triggered; then exits 3 on office review; finish office ours; else must on office review --reject "$(branches office)" -m no; fi
must on office sync -m review
given "the row" "$(ask office "SELECT * FROM tallies")" mayfly,12
want "its standing" "$(ask office "SELECT ifnull(standing, 'landed') FROM trail_log WHERE message = 'Rename'")" turned-down
