#!/usr/bin/env bash
# Mal syncs the branch north, and her swap is slow on the way. The office revokes her meanwhile, is told
# that this has landed, and fetches north without her row. Expected: the row doesn't land afterwards. CONTROL=1: she syncs main, and the slow swap is Ben's, who merges that.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
on_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules
for n in mal ben; do
  proxy $n; loopback "$via"
  must on office invite "$W/$n.invitation" --name "$n <$n@example.org>" --no-key --endpoint "$via"
  XDG_CONFIG_HOME=$W/settings/$n must "$T" join $n.invitation $n
done
save mal "INSERT INTO t VALUES (1, 'honest')"
must on office sync; must on office branch north; must on office push origin north; must on mal sync
branch=main; triggered && { branch=north; must on mal switch north; }
save office "INSERT INTO t VALUES (100, $BIG)"; must on ben sync
edit mal "INSERT INTO t VALUES (2, 'revoked')"
# Her laptop can't get the office's pack, which is the largest file. It must still get the log's index files, or it could not save.
pack=$(http "$url/surveys?list-type=2&prefix=rivers/packs/" | python3 -c 'import re, sys
print(max(re.findall(r"<Key>(.*?)</Key>.*?<Size>(.*?)</Size>", sys.stdin.read(), re.S), key=lambda f: int(f[1]))[0])') || broke "no pack"
slow=mal
if ! triggered; then
  rule mal drop "GET .*/($pack|joined/)"; begin mal sync; within 15 grep -q '^saved' mal.said || broke "Mal never saved"; stop $pid; slow=ben
fi
edit office "INSERT INTO t VALUES (101, 'unsent')" # so the revocation is sent by itself
rule $slow hold 'PUT .*manifest'; begin $slow sync; caught $slow
does office members revoke mal@example.org; does office fetch
landed() { on office sql --at origin/$branch --format csv "SELECT count(*) FROM t WHERE v = 'revoked'" | tail -n 1 | tr -d '\r'; }
[ "$(landed)" = 0 ] || broke "her row landed before the revocation"
lift $slow; wait $pid; cat $slow.said; does office sync
want "her rows on $branch after the revocation" "$(landed)" 0
