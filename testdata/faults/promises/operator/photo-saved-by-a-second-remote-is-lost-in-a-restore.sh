#!/usr/bin/env bash
# T23. Ana has two remotes for the home, and saves a photo and a tag by the second. The home is restored from a backup without them.
# She recovers and syncs, as docs/guides/backups.md says, and then empties her cache. Right: the photo is back. CONTROL=1: she saves by origin.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
[ -n "$url" ] || broke "no endpoint"
must on ana remote add lan $S3 --endpoint "$url"; must also ana lan; must on ana sync lan; must on ana sync
download monday
photo weir.jpg; save ana "INSERT INTO visits VALUES (1, attach('$W/weir.jpg'))" "$(pick lan origin)"
must on ana tag report; must on ana push "$(pick lan origin)" report
upload monday
run on ana remote recover; run on ana sync; run on ana files list visits; run on ana files drop
quiet ana remote recover lan; quiet ana sync lan
must "$T" clone $S3 fresh --endpoint "$via"
given "the visit" "$(ask fresh 'SELECT id FROM visits')" 1
opens fresh 1 weir.jpg && right "the photo is back"
wrong "the photo's only copy was dropped"
