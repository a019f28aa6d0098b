#!/usr/bin/env bash
# X23. Ana's sync saves her row, and exits 7 without its photo. She changes to another address of the home, and syncs again.
# Right: that sends the photo, or fails. CONTROL=1: she keeps the address.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
[ -n "$url" ] || broke "no endpoint"
seq 5000 >weir.jpg; edit ana "INSERT INTO visits VALUES (1, attach('$W/weir.jpg'))"
rule link deny 'PUT.*/(shipments|files)/'; exits 7 on ana sync; lift link
triggered && must on ana remote set origin --endpoint "$url"
run on ana --json sync
((code == 0)) || right "the sync is refused"
must on office sync
quiet office sql "SELECT writefile('got', photo) FROM visits" && cmp -s got weir.jpg && right "the photo is on the host"
wrong "the sync exits 0, and the photo is only on her laptop"
