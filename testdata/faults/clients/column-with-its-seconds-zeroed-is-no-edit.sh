#!/usr/bin/env bash
# Cav27. Somebody sets all the seconds of an export's column to 00. That is taken, or asked about. CONTROL=1 sets them to 30.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE visits (id INTEGER PRIMARY KEY, seen TIMESTAMP); INSERT INTO visits VALUES (1, '2026-03-04 10:30:45'), (2, '2026-03-04 11:15:20')"
must on office export visits "$W/visits.csv"
seconds=$(pick 00 30)
sed -i "s/10:30:45/10:30:$seconds/; s/11:15:20/11:15:$seconds/" visits.csv
imports seen office visits "$W/visits.csv" --update
want "the times" "$(ask office "SELECT time(seen) FROM visits")" "10:30:$seconds 11:15:$seconds"
