#!/usr/bin/env bash
# X20. An analyst clones the home by a second address, and her nightly script runs `sync`, with nothing to send.
# Right: she gets the new count, or the sync fails. CONTROL=1: she uses the first address.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "$COUNTS; INSERT INTO counts VALUES (1, 10)"
[ -n "$url" ] || broke "no endpoint"
must "$T" clone $S3 analyst --endpoint "$(pick "$url" "$via")"
save office "UPDATE counts SET n = 99"
run on analyst sync
((code == 0)) || right "the sync is refused"
want "the count after a sync that exits 0" "$(ask analyst "SELECT n FROM counts")" 99
