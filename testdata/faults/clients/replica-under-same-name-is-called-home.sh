#!/usr/bin/env bash
# The home is replicated to a second server, under the same bucket name, and the replica keeps each file's time. A laptop is cloned from the replica,
# and syncs there. Expected: home is false, or the sync is refused. CONTROL=1 makes a copy whose files have new times.
# timed
. "$(dirname "$0")/../lib.sh"
aws_key test test
start_on_bucket "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)"
sleep 1.1; if [ -n "${CONTROL:-}" ]; then cp -r host replica; else cp -a host replica; fi
bucket replica; export AWS_ENDPOINT_URL=$endpoint
q "$T" clone s3://survey/rivers ana || exit 2
on ana sql "INSERT INTO counts VALUES (1, 10)"
on ana --json sync -m work >report || { echo "refused, which is right"; exit 0; }
want "the sync with the replica" "$(grep -o '"home":[a-z]*' report)" '"home":false'
