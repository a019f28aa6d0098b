#!/usr/bin/env bash
# X25. Under 0.5.0 Ana reaches the home at two addresses, by a variable. After the upgrade she saves at the second, the first, and the second again.
# Right: all three land, since the changelog counts an address that a laptop has used. CONTROL=1: she leaves the first out. It needs a build of 0.5.0 in OLD5.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name a build of 0.5.0 in OLD5"
serve bucket; proxy link; [ -n "$url" ] && [ -n "$via" ] || broke "no endpoint"
export AWS_ENDPOINT_URL=$url
must "$OLD5" init ana; T=$OLD5 must on ana remote add origin $S3; T=$OLD5 save ana "$COUNTS"
AWS_ENDPOINT_URL=$via T=$OLD5 save ana "INSERT INTO counts VALUES (1, 10)"
AWS_ENDPOINT_URL=$via save ana "INSERT INTO counts VALUES (2, 20)"
triggered && save ana "INSERT INTO counts VALUES (3, 30)"
edit ana "INSERT INTO counts VALUES (4, 40)"; AWS_ENDPOINT_URL=$via run on ana sync
want "the sync's exit code" $code 0
