#!/usr/bin/env bash
# X18. MinIO's disk is copied to a new server, and the old one still runs. Under 0.5.0 all laptops follow by AWS_ENDPOINT_URL, which wins there.
# Ana upgrades. Right: her sync is refused, or reaches the new server. In the control she has set the remote's endpoint too.
# It needs a build of 0.5.0 in OLD5, and MinIO in MINIO_BIN.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name a build of 0.5.0 in OLD5"
T=$OLD5 start_minio ana
cp -r disk new-disk; minio new-disk; [ -n "$url" ] || broke "no endpoint"
export AWS_ENDPOINT_URL=$url
triggered || T=$OLD5 must on ana remote set origin $S3 --endpoint "$url"
T=$OLD5 must on ana sync
[ -z "${WORK:-}" ] || T=$OLD5 save ana "INSERT INTO counts VALUES (3, 30)"
T=$OLD5 save office "INSERT INTO counts VALUES (2, 20)"
edit ana "INSERT INTO counts VALUES (1, 10)"
run on ana sync
((code == 0)) || { triggered && right "the sync is refused"; wrong "an ordinary sync is refused"; }
must "$T" clone $S3 check --endpoint "$url"
want "the counts on the new server" "$(ask check "SELECT n FROM counts ORDER BY id")" "10 20"
