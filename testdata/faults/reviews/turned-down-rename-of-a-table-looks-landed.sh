#!/usr/bin/env bash
# M232. The office and Ben give one table two new names. The curator answers ours.
# Right (model-labelled): the log says that his commit was turned down. Control: she rejects the branch.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12)" ben
lands office "ALTER TABLE counts RENAME TO tallies"
waits ben "ALTER TABLE counts RENAME TO insects" Rename
gives 0 office sync
if trigger; then gives 3 office review; finish office ours; else gives 0 office review --reject "$(branches office)" -m no; fi
gives 0 office sync -m review
given "the row" "$(ask office "SELECT * FROM tallies")" mayfly,12
want "its standing" "$(ask office "SELECT ifnull(standing, 'landed') FROM trail_log WHERE message = 'Rename'")" turned-down
