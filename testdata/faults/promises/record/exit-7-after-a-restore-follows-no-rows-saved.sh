#!/usr/bin/env bash
# B190. The host is restored and recovered, and has lost Ana's photo. She syncs, and her link falls silent after one request.
# Right: her exit 7 follows a `rows saved` line. CONTROL=1: the host is not restored, and she exits 0 with no such line.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
visit() { echo "$1" >weir.jpg; save ana "INSERT INTO visits VALUES ($1, attach('$PWD/weir.jpg'))"; }
visit 1
restart cp -a bucket backup
visit 2; must on office sync
triggered && restart put_back_bucket
must on office remote recover; must on office sync
echo 1 >link.spare; rule link hold .
run on ana sync --timeout 5s; lift link
given "her exit code" $code "$(pick 7 0)"
want "her lines that say 'rows saved'" "$(grep -c 'rows saved' <<<"$said")" "$(pick 1 0)"
