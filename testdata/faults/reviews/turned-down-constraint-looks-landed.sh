#!/usr/bin/env bash
# M233. Ben's new UNIQUE index clashes with a row that the office has added. The curator answers ours, which drops the index.
# Right (model-labelled): the log says that his commit was turned down. Control: she rejects the branch.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12)" ben
save office "INSERT INTO counts VALUES ('midge', 12)"
MESSAGE=Unique clash ben "CREATE UNIQUE INDEX once ON counts (n)"
must on office sync
if triggered; then exits 3 on office review "$(branches office)"; finish office ours; else must on office review --reject "$(branches office)" -m no; fi
must on office sync -m review
given "the rows" "$(ask office "SELECT count(*) FROM counts")" 2
given "the indexes" "$(on office schema | grep -c once)" 0
want "its standing" "$(ask office "SELECT ifnull(standing, 'landed') FROM trail_log WHERE message = 'Unique'")" turned-down
