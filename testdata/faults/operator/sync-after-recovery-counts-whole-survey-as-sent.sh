#!/usr/bin/env bash
# The host is restored, and Ben's sync says so. The office recovers it and puts everything back. Ben then syncs one new row.
# Expected: his sync says that it added 1 row. CONTROL=1: the host is not restored.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY); INSERT INTO counts SELECT value FROM generate_series(1, 100)"; cloned ben; cp -r host backup
send office "INSERT INTO counts VALUES (101)"; must on ben sync
control || { rm -r host; cp -r backup host; quiet ben sync; must on office remote recover; must on office sync; }
must on ben sql "INSERT INTO counts VALUES (102)"
want "the rows that his sync added" "$(field added "$(on ben sync -m work --json 2>/dev/null)")" 1
