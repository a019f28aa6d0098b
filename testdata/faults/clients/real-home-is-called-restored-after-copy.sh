#!/usr/bin/env bash
# Ana points AWS_ENDPOINT_URL at a camp's copy of the home, and syncs there. Back in town she syncs with the real home, which has lost nothing.
# Expected: her work lands, with no recovery, or the sync in camp was refused. CONTROL=1 gives her the copy as a remote of its own.
# timed
. "$(dirname "$0")/../lib.sh"
aws_key test test
start_on_bucket "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)" ana
home=$endpoint
sleep 1.1; cp -r host camp; bucket camp
on ana sql "INSERT INTO counts VALUES (1, 10)"
name=origin; [ -n "${CONTROL:-}" ] && { name=camp; quiet ana remote add camp s3://survey/rivers --endpoint "$endpoint" || exit 2; }
AWS_ENDPOINT_URL=$endpoint on ana sync $name -m "In camp" || { echo "refused, which is right"; exit 0; }
export AWS_ENDPOINT_URL=$home
on ana sync; want "the exit code of her sync at home" $? 0
