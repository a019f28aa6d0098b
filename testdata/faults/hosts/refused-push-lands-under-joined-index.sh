#!/usr/bin/env bash
# The log is one index file short of 16, which are joined under another. The office reviews 80 branches with long names, which 0.4.0 ($OLD4) has made, and pushes. That record is so large that it is first put in an index file.
# Ben's sync wins the swap, and the push is refused. Later the manifest is overwritten, and Ben recovers the host.
# Expected: what was refused is not on the shared branch. It may wait for review, as cleanup.md allows. CONTROL=1: the log is shorter.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${OLD4:?give a build of 7b87ae2c}
start_bucket "CREATE TABLE t (id TEXT PRIMARY KEY, v TEXT); INSERT INTO t VALUES ('site', $BIG)"
lab=$(printf 'lab%0160d' 0); branches=80
must on office branch $lab; must on office switch $lab; must on office push origin $lab
must "$T" clone $S3 ben --endpoint "$url"; must also ben; must on ben switch $lab
save office "UPDATE t SET v = hex(randomblob(9000))"
for i in $(seq $branches); do must on ben fetch; cp -r ben ana; clash ana "UPDATE t SET v = 'ana $i'"; rm -rf ana; done
T=$new; must on office sync
# Index files come in sixteens, each with a seventeenth that lists them.
indexes() { grep -rlaF TTIX bucket/objects | wc -l; }
if triggered; then
  must "$T" clone $S3 cy --endpoint "$url"; must also cy; i=0
  until (($(indexes) % 17 == 15)); do ((i++ < 200)) || broke "the log doesn't grow"; save cy "INSERT INTO t VALUES ('cy $i', hex(randomblob(1500)))"; done
fi
must on office sync; quiet office review; must on office resolve --ours; edit office "INSERT INTO t VALUES ('refused', '')"
rule link hold 'PUT .*/manifest'; begin office push; caught link
must on ben sync; save ben "INSERT INTO t VALUES ('ben', '')"
lift link; wait $pid; [ $? = 4 ] || broke "the push was not refused: $(cat office.said)"; rm -rf office
must http -f -X PUT --data-binary hello "$url/surveys/rivers/manifest"
does ben remote recover; does ben sync
want "rows on the shared branch" "$(ask ben "SELECT id FROM t ORDER BY id")" "ben site"
