#!/usr/bin/env bash
# A script deletes what its frame lacks, after a refresh has brought Ben's row.
# Right: Ben's row is a conflict row, and the row that the script had seen goes.
# no control
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO s VALUES (1, 1), (2, 2)" ana ben
quiet ana link "$W/f.sqlite" || exit 2
work ben "INSERT INTO s VALUES (3, 3)"; quiet ana sync
lite f.sqlite "DELETE FROM s WHERE id NOT IN (1)"
on ana sync
want "the conflict rows" "$(ask ana "SELECT row_key FROM trail_conflicts")" "[3]"
on ana resolve --ours; on ana sync -m Tidy; on ben sync
want "the rows" "$(ask ben "SELECT id FROM s")" "1 3"
