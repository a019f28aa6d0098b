#!/usr/bin/env bash
# A logger writes its times as date '+%F %R %z' does, five hours behind UTC. Expected: all go in. With CONTROL=1 it starts at six.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE readings (taken TIMESTAMP PRIMARY KEY, level REAL)"
{ echo taken,level; for hour in $(pick 03 06) 09 15 21; do echo "2026-05-01 $hour:00 -0500,1.5"; done; } >logger.csv
works on office import readings logger.csv
want "the first time" "$(ask office "SELECT min(taken) FROM readings")" "2026-05-01 $(pick 08 11):00:00"
