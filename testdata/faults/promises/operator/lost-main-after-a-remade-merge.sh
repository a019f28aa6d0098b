#!/usr/bin/env bash
# I45, with members. The lost main has revoked Ana, whose sync the backup has in its queue, and Ben merges that again.
# Right: it goes back with no review and no warning, and she stays revoked. In the control Ben has also saved a row, so it must wait.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v BLOB); INSERT INTO t VALUES (1, NULL)"
export AWS_ENDPOINT_URL=$via
rules; joins ana; joins ben; must on ana sync; must on office sync; save office "INSERT INTO t VALUES (2, randomblob(40000))"
edit ana "UPDATE t SET v = randomblob(40000) WHERE id = 1"
pack=$(awk '$1 == "PUT" && $3 > 40000 { print $2; exit }' link.log); [ -n "$pack" ] || broke "the office sent no pack"
rule link drop "GET $pack"; begin ana sync
within 60 grep -qs '^saved' ana.said || broke "her sync was not queued"; stop $pid; lift link
download backup
must on office sync; save office "UPDATE t SET v = x'01' WHERE id = 1"; must on office members revoke ana@example.org
upload backup; must on office remote recover
must on ben sync
triggered || save ben "INSERT INTO t VALUES (3, NULL)"
run on office sync
want "the branches that wait" "$(waiting | paste -sd' ')" "$(pick '' review/main.lost)"
triggered || exit 0
run on ben sync; grep -qi warning <<<"$said" && wrong "a warning"
want "the cell" "$(ask ben "SELECT hex(v) FROM t WHERE id = 1")" 01
run on office verify --merges; want "the check's exit code" $code 0
quiet ana sql "INSERT INTO t VALUES (4, NULL)"; run on ana sync -m work; must on office sync
want "the rows" "$(ask office "SELECT id FROM t")" "1 2"
