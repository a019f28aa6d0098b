#!/usr/bin/env bash
# E4. Ana has 8.5 MB free and one small photo to send, and the office has saved 4 MB of rows that she can download but not build.
# Right: after one sync her photo is on the host. In the control the office has saved nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
own_disk 32m
start "$COUNTS_AND_VISITS"; on_disk ana
head -c 20000 /dev/urandom >weir.jpg
edit ana "INSERT INTO visits VALUES (1, attach('$W/weir.jpg'))"
! triggered || save office "$(rows 40000)"
leave 8500K
run on ana sync
must on office sync
run on office sql "SELECT writefile('$W/got.jpg', photo) FROM visits"
cmp -s weir.jpg got.jpg || wrong "the photo is still only on her laptop"
