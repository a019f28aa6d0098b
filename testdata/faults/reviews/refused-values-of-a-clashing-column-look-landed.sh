#!/usr/bin/env bash
# Q100. Ana and Ben each add a column depth, hers an INTEGER and his a TEXT. He fills his in a later commit. The curator answers ours,
# so his 'deep' is not in the table. Right (model-labelled): the log and the row's history call that commit turned down.
# Control: Ana's column is a TEXT too, with another value.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY); INSERT INTO sites VALUES (1)" ana ben
save ana "ALTER TABLE sites ADD COLUMN depth $(triggered && echo INTEGER || echo "TEXT; UPDATE sites SET depth = 'low'")"
MESSAGE=Column edit ben "ALTER TABLE sites ADD COLUMN depth TEXT"
MESSAGE=Values clash ben "UPDATE sites SET depth = 'deep'"
must on office sync; exits 3 on office review; conflicts office
finish office ours; must on office sync -m review
given "rows with Ben's value" "$(ask office "SELECT count(*) FROM sites WHERE depth = 'deep'")" 0
want "the commit's standing" "$(ask office "SELECT ifnull(standing, 'none') FROM trail_log WHERE message = 'Values'")" turned-down
want "its standing in the row's history" "$(ask office "SELECT ifnull(commit_standing, 'none') FROM trail_history_sites WHERE id = 1 AND commit_message = 'Values'")" turned-down
