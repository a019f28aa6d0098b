# B16. Ben's sync is cut off once its entry is queued. He commits one more row, and syncs again. That call holds his clashing row,
# and reports "landed", held_rows 0 and exit 0. Without the first try it is "in-review" and exit 3.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 12)" ben; apart ben
save office "UPDATE t SET n = 14; $(series 2 3000) INSERT INTO t SELECT i, random() FROM s"
edit ben "UPDATE t SET n = 15"; edit ben "INSERT INTO t VALUES (0, 1)"
if triggered; then
  rule ben-link drop 'GET .*/packs/'; begin ben sync; within 60 grep -q '^saved' ben.said || broke "not saved"; stop $pid; lift ben-link
  must on office fetch; given "syncs in the queue" "$(on office status --json | jq .queued)" 1
fi
edit ben "INSERT INTO t VALUES (-1, 1)"
on ben sync --json >report; code=$?; jq -c '{outcome, held_rows, review_branch}' report
given "Ben's rows that wait" "$(on ben status --json | jq .own_held_rows)" 1
want "the exit code" $code 3
