#!/usr/bin/env bash
# B123. The host is restored and recovered. Ana, who has never had a photo, syncs. Her link falls silent after one request.
# Right: she exits 0, and not 7, which says that files are only on her laptop. CONTROL=1: the host is not restored.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
visit() { echo "$1" >weir.jpg; save office "INSERT INTO visits VALUES ($1, attach('$PWD/weir.jpg'))"; }
visit 1; must on ana sync
restart cp -a bucket backup
visit 2; must on ana sync
triggered && restart put_back_bucket
must on office remote recover; must on office sync
echo 1 >link.spare; rule link hold .
run on ana sync --timeout 5s; lift link
want "her exit code" $code 0
