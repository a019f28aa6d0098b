#!/usr/bin/env bash
# For the new season, counts is renamed to counts_2025 and made anew. Carla has an uncommitted correction in counts_2025, and restores
# only counts from last year's tag. Expected: a refusal, or counts_2025 and its correction stay. CONTROL=1 restores counts from HEAD.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 12)"
must on office tag season-2025
must on office sql "ALTER TABLE counts RENAME TO counts_2025; CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (50, 3)"
must on office commit -m "A new season"
must on office sql "UPDATE counts_2025 SET n = 14"
try office restore counts --from "$(pick season-2025 HEAD)"
want "the corrected count of 2025" "$(ask office "SELECT n FROM counts_2025")" 14
