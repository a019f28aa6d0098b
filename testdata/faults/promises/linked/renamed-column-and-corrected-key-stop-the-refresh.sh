#!/usr/bin/env bash
# Z40. One sync brings a renamed column and a corrected key. Right: the linked file has both.
# Wrong: every refresh fails with "no such column", even with --discard. The control corrects a plain cell.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO s VALUES (1, 1, 'dry')" ben
must on office link "$W/f.gpkg"
save ben "ALTER TABLE s RENAME note TO remark"
save ben "UPDATE s SET $(pick id n) = 5"
run on office sync
run on office link "$W/f.gpkg" --discard
want "the file" "$(holds f.gpkg "SELECT id, n, remark FROM s")" "$(pick 5,1,dry 1,5,dry)"
