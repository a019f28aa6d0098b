# X30, what is left of B8. As in date-is-wrong-after-a-stalled-lander-is-closed, but the office, which read the survey during
# the stall, doesn't sync again. Ben's later work settles that time, and it has Ana's rows.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 10)" ana ben
touch link.early; edit ana "UPDATE t SET n = 11"
if triggered; then rule link hold 'PUT .*/manifest'; begin ana sync; caught link; fi
sleep 2; during=$(moment); must on office sync; given "the count then" "$(ask office 'SELECT n FROM t')" 10
if triggered; then kill -STOP $pid; lift link; sleep 1; stop $pid; else must on ana sync; fi
sleep 1; save ben "INSERT INTO t VALUES (2, 0)"; given "the count now" "$(ask ben 'SELECT n FROM t WHERE id = 1')" 11
newcomer || broke "$said"
run on new sql --format csv --at "$during" "SELECT n FROM t WHERE id = 1"
((code == 0)) && ! grep -q 'not settled' <<<"$said" || right "it is refused, or not called settled"
want "the count at $during" "$(tail -n 1 <<<"$said" | tr -d '\r')" 10
