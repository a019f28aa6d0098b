#!/usr/bin/env bash
# With 0.4.0, Ana adds the weir as site 7 and Caz adds the ford as site 7. After the upgrade Ana makes hers 8, Caz syncs,
# and the office keeps both. They are two rows from then on, so Ben's note about the ford must never reach the weir.
OLD4=$(realpath "${OLD4:?}")
. "$(dirname "$0")/../lib.sh"
new=$T T=$(pick "$OLD4" "$T")
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT)" ana ben caz
send ana "INSERT INTO sites VALUES (7, 'weir', NULL)"
edit caz "INSERT INTO sites VALUES (7, 'ford', NULL)"
T=$new
send ana "UPDATE sites SET id = 8"
clashing caz sync
must on office sync; clashing office review; must on office resolve --both; must on office sync -m "Two sites"
must on ana sync; must on ben sync
send ana "DELETE FROM sites WHERE name = 'ford'; UPDATE sites SET id = 7"
edit ben "UPDATE sites SET note = 'at the ford' WHERE name = 'ford'"
has_to_wait ben "SELECT * FROM sites"
