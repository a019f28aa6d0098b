#!/usr/bin/env bash
# With 0.4.0, Ana adds the weir as site 7 and Caz adds the ford as site 7. After the upgrade Ana makes hers 8, Caz syncs,
# and the office keeps both. They are two rows from then on, so Ben's note about the ford must never reach the weir.
OLD4=$(realpath "${OLD4:?}")
. "$(dirname "$0")/lib.sh"
new=$T T=$(pick "$OLD4" "$T")
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT)" ana ben caz
land ana "INSERT INTO sites VALUES (7, 'weir', NULL)"
commit caz "INSERT INTO sites VALUES (7, 'ford', NULL)"
T=$new
land ana "UPDATE sites SET id = 8"
clashing caz sync
must office sync; clashing office review; must office resolve --both; must office sync -m "Two sites"
must ana sync; must ben sync
land ana "DELETE FROM sites WHERE name = 'ford'; UPDATE sites SET id = 7"
commit ben "UPDATE sites SET note = 'at the ford' WHERE name = 'ford'"
waits ben "SELECT * FROM sites"
