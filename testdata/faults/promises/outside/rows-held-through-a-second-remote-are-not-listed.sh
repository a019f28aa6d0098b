#!/usr/bin/env bash
# X22. Ana has two remotes for the home. Her sync by the second holds a row, and is up to date.
# Right: trail_held lists the row, and status has nothing unsaved. CONTROL=1: she syncs by origin.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "$COUNTS; INSERT INTO counts VALUES (1, 10)" ana
[ -n "$url" ] || broke "no endpoint"
must on ana remote add lan $S3 --endpoint "$url"; must also ana lan
save office "UPDATE counts SET n = 12"; clash ana "UPDATE counts SET n = 14" "$(pick lan origin)"
run on ana status
want "held rows" "$(ask ana "SELECT count(*) FROM trail_held")" 1
want "status" "$(on ana --json status | grep -o '"unsaved":[0-9]*')" '"unsaved":0'
