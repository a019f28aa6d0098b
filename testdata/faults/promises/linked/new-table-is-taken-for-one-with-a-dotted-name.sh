#!/usr/bin/env bash
# F144. A linked file has the table "sites.2026", and gains a new table, sites. No name has passed from one to another.
# Right (model-labelled): a deletion in sites comes in unasked. CONTROL=1: the first table is sites_2026.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE \"sites$(pick . _)2026\" (id INTEGER PRIMARY KEY, code TEXT)" ben
must on office link "$W/f.sqlite"
save ben "CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford')"
must on office sync; must sqlite3 f.sqlite "DELETE FROM sites WHERE id = 1"
run on office sync -m file
want "the exit code" "$code" 0
