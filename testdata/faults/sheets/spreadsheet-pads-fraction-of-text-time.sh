#!/usr/bin/env bash
# A logger's times are kept as TEXT, and are the key. LibreOffice opens the export with special numbers detected, and saves
# half a second as .500. Nobody edits anything. Right: nothing changes, or a refusal. In the control the file keeps .5.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE readings (taken TEXT PRIMARY KEY, n INTEGER); INSERT INTO readings VALUES ('2024-03-01T10:00:00.5', 1), ('2024-03-01T11:00:00', 2)"
must on office export readings readings.csv
printf '%s\n' taken,n "2024-03-01T10:00:00.$(pick 500 5),1" 2024-03-01T11:00:00,2 > readings.csv
doubtful taken office readings readings.csv --replace
want times "$(ask office "SELECT taken FROM readings")" "2024-03-01T10:00:00.5 2024-03-01T11:00:00"
