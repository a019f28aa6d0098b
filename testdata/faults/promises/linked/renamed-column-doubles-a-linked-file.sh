#!/usr/bin/env bash
# I36. A column is renamed, which changes no row. Right: the file keeps its size. Wrong: every row is written again under a lock, and the file doubles.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE readings (id INTEGER PRIMARY KEY, depth REAL, note TEXT); INSERT INTO readings SELECT value, value / 7.0, 'clear water' FROM generate_series(1, 50000)"
must on office link "$W/f.sqlite"
before=$(wc -c <f.sqlite)
edit office "ALTER TABLE readings $(pick 'RENAME depth TO level' 'ADD level REAL')"
must sqlite3 f.sqlite "SELECT level FROM readings LIMIT 1"
want "whether the file has grown by half" $(($(wc -c <f.sqlite) > before * 3 / 2)) 0
