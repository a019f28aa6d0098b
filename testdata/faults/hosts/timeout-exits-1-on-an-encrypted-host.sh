#!/usr/bin/env bash
# A curator's sync is cut short after it has taken the host's new key, and before it has the revocation which made that.
# Her next sync runs out of time while it asks whether another key is due. Expected: exit 5, as for any sync that saved nothing.
# no control
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
serve bucket; proxy link; must "$T" init office; must on office remote add origin $S3 --endpoint "$via" --encrypt
must on office rule curators office@example.org,tom@example.org; save office "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"
for who in tom cy eve; do joins $who; must on $who remote set origin --endpoint "$via"; must on $who sync; must on office sync; done
save eve "INSERT INTO t VALUES (1, NULL)"; must on tom fetch
save eve "INSERT INTO t VALUES (2, hex(randomblob(30000)))"; must on office sync
pack=$(awk '$1 == "PUT" && $3 > 20000 { print $2 }' link.log | tail -n 1); [ "$pack" ] || broke "no pack"
must on office members revoke cy@example.org
rule link deny "GET $pack"; does tom sync
rule link drop . # so no limit is long enough, whichever step it ends
for limit in 1ns 100us 300us 1ms 3ms 10ms 30ms; do runs tom sync --timeout $limit; want "the exit code" $code 5; done
lift link
does tom sync; want "the rows" "$(ask tom "SELECT id FROM t ORDER BY id")" "1 2"
