#!/usr/bin/env bash
# X41. The home is restored without Ana's photo, tag and side branch, and the office recovers it. She adds it as a second remote, and syncs by that.
# Right: that one sync puts all three back. CONTROL=1: she syncs by origin.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
[ -n "$url" ] || broke "no endpoint"
download monday
photo weir.jpg; save ana "INSERT INTO visits VALUES (1, attach('$W/weir.jpg'))"; must on office sync
must on ana tag report; must on ana push origin report
must on ana branch north; must on ana switch north; save ana "INSERT INTO visits VALUES (2, NULL)"; must on ana switch main
upload monday; must on office remote recover; must on office sync
must on ana remote add lan $S3 --endpoint "$url"; must also ana lan; must on ana sync "$(pick lan origin)"
must "$T" clone $S3 fresh --endpoint "$via"
opens fresh 1 weir.jpg || wrong "the photo is not back"
quiet fresh log report || wrong "the tag is not back"
quiet fresh switch north || wrong "the branch is not back"
want "the branch's visits" "$(ask fresh 'SELECT id FROM visits')" "1 2"
