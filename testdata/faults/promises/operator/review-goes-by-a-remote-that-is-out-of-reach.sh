#!/usr/bin/env bash
# X52. The office last synced by 'lan', a second remote for the home, which is now out of reach. origin works.
# Right: 'review --reject' reaches the home by origin. CONTROL=1: its last sync was by origin.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 1)" ana ben
proxy lan; lan=$!; [ -n "$via" ] || broke "no endpoint"
must on office remote add lan $S3 --endpoint "$via"; must also office lan
save ana "UPDATE counts SET n = 2"; clash ben "UPDATE counts SET n = 3"
must on office sync "$(pick origin lan)"; must on office sync "$(pick lan origin)"; stop $lan
run on office review --reject "$(ask office 'SELECT branch FROM trail_held')" -m no
((code == 0)) || wrong "the review went by lan"
