# B15. All clocks are right. Ana's sync is paused while the host answers her read of the manifest, and then lands a row with a photo.
# A time in that pause, after which Ben still lacked her row, is called settled and has it. In the control the pause comes before her sync.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
head -c 50000 /dev/urandom >weir.jpg
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE)" ana ben; apart ana
save ana "INSERT INTO t VALUES (1, NULL)"; edit ana "INSERT INTO t VALUES (2, attach('$W/weir.jpg'))"
if triggered; then
  rule ana-link hold 'GET .*/manifest'; begin ana sync; caught ana-link; sleep 1; kill -STOP $pid; lift ana-link
fi
sleep 8; at=$(date -u +%FT%TZ); sleep 8
must on ben sync; given "Ben's rows after that time" "$(ask ben 'SELECT id FROM t')" 1
if triggered; then kill -CONT $pid; else begin ana sync; fi
wait $pid || broke "Ana's sync: $(cat ana.said)"
save ben "INSERT INTO t VALUES (3, NULL)"; must on office sync
run on office sql --format csv --at "$at" "SELECT group_concat(id, ' ') AS ids FROM t"
if triggered && { refused 'may not have landed' || grep -q 'not settled' <<<"$said"; }; then right "the time is refused, or not settled"; fi
want "rows at $at" "$(tail -n 1 <<<"$said" | tr -d '\r')" 1
