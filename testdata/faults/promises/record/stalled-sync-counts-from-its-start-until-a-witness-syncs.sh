# The limit that docs/history.md states. The bucket dates a file by the start of its upload. Ana's swap stalls, and her laptop is closed.
# Her work counts from that start until the office, which read the survey during the stall, syncs again. The time is then in doubt.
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
count_then() { run on new sql --format csv --at "$during" "SELECT n FROM t WHERE id = 1"; }
count_then; want "the count before the witness syncs" "$code $(tail -n 1 <<<"$said" | tr -d '\r')" "0 $(triggered && echo 11 || echo 10)"
must on office sync; must on new sync
count_then
if ((code != 0)) && triggered; then grep -qE 'landed|known' <<<"$said" || wrong "$said"; right "the time is refused as being in doubt"; fi
want "the count once it has" "$(tail -n 1 <<<"$said" | tr -d '\r')" 10
