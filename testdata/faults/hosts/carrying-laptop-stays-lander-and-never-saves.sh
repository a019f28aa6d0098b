#!/usr/bin/env bash
# K23. P15, P31, P68; crew.md: "In town, an ordinary sync takes everyone's work home". Ana takes a sync of Ben's home from the stick, and has a commit of her own.
# Her first swap loses to a colleague's, so she becomes the lander, and three colleagues post tickets while her listing is slow. They go on syncing small changes
# until she is saved, or each has synced 25 times. Right: she is saved before they stop. Control: she has not synced with the stick.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana; [ -n "$url" ] && [ -n "$via" ] || broke "no address"
for n in ben c1 c2 c3; do must "$T" clone $S3 $n --endpoint "$url"; must also $n; done
for n in ana ben; do must on $n remote add stick "$W/stick"; done
save ben "INSERT INTO t VALUES (1, 'ben')" stick
triggered && must on ana sync stick
edit ana "INSERT INTO t VALUES (2, 'ana')"
is_saved() { grep -qs '^saved' ana.said; }
busy() {
  local i
  for i in $(seq 25); do
    is_saved && return
    quiet c$1 sql "INSERT INTO t VALUES ($(($1 * 100 + i)), 'town')" && quiet c$1 sync -m work && echo >>syncs
  done
  is_saved || touch ran-out
}
has_tickets() { (( $(http "$url/surveys?list-type=2&prefix=rivers/packs/0/" | grep -o '<Key>' | wc -l) >= 4 )); } # Ana's and theirs
rule link hold 'PUT .*/manifest'; begin ana sync; caught link
save c1 "INSERT INTO t VALUES (3, 'town')"
rule link hold 'GET .*prefix=rivers%2Fpacks'; within 15 eval 'test -e link.caught || is_saved' || broke "she never lists"
touch syncs; for n in 1 2 3; do busy $n & others="${others:-} $!"; done
within 15 eval 'has_tickets || is_saved' || broke "no ticket"
lift link; wait $others
echo "the colleagues made $(wc -l <syncs) syncs, and Ana's has printed: '$(head -n 1 ana.said)'"
[ ! -e ran-out ] || wrong "Ana was not saved while the others went on"
