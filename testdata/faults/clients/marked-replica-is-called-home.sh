#!/usr/bin/env bash
# N10. The home is replicated to a second server under the same bucket name. That keeps each file's time, and marks each as a replica, as MinIO does.
# Expected: it takes no work. With CONTROL=1 nothing is marked, as at a second endpoint of the home which Ana names, and the sync goes through.
# timed
. "$(dirname "$0")/../lib.sh"
aws_key test test
start_on_bucket "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)"
cp -a host replica
[ -n "${CONTROL:-}" ] || echo 'answer = apply(); answer[1]["X-Amz-Replication-Status"] = "REPLICA"' >replica.hook
bucket replica; export AWS_ENDPOINT_URL=$endpoint
q "$T" clone s3://survey/rivers ana || exit 2
[ -z "${CONTROL:-}" ] || also ana
on ana sql "INSERT INTO counts VALUES (1, 10)"
on ana sync -m work >heard 2>&1; ended=$?; cat heard
if [ -n "${CONTROL:-}" ]; then right="0 0"; else right="1 1"; fi
want "the exit code, and the lines that call it a copy" "$ended $(grep -c "copy of the survey's home" heard)" "$right"
