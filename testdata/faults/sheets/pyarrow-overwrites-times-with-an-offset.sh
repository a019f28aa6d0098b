#!/usr/bin/env bash
# A TEXT column has times with their offsets. pandas reads the export with engine="pyarrow", and writes them in UTC, as here.
# One count is edited. Expected: the texts stay, or the import asks. CONTROL=1 spells them as readr does.
. "$(dirname "$0")/../lib.sh"
respelled=keep
alone "CREATE TABLE visits (id INTEGER PRIMARY KEY, began TEXT, n INTEGER);
  INSERT INTO visits VALUES (1, '2024-01-05T10:00:00+02:00', 1), (2, '2024-01-05T10:00:00-05:00', 2)"
must on office export visits visits.csv
t=$(pick ' ' T) z=$(pick +00:00 Z)
printf '%s\n' id,began,n "1,2024-01-05${t}08:00:00$z,1" "2,2024-01-05${t}15:00:00$z,3" | saves visits.csv
imports "pandas" office visits visits.csv --update
want "the rows" "$(ask office "SELECT began, n FROM visits")" "2024-01-05T10:00:00+02:00,1 2024-01-05T10:00:00-05:00,3"
