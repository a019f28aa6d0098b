#!/usr/bin/env bash
# P54. Ben tries a foreign key that cascades, and drops it again. Later he deletes a sample by hand, and his note about the weir clashes. He deletes no site.
# Expected: only the weir waits. Control: the foreign key has no action.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER); INSERT INTO samples VALUES ('C', 2)" ben
send office "UPDATE sites SET note = 'dry' WHERE id = 1"
edit ben "ALTER TABLE samples ADD CONSTRAINT k FOREIGN KEY (site) REFERENCES sites $(pick "ON DELETE CASCADE" "")"
edit ben "ALTER TABLE samples DROP CONSTRAINT k"
edit ben "DELETE FROM samples"
edit ben "UPDATE sites SET note = 'wet' WHERE id = 1"
clashing ben sync; must on office sync
gives office "SELECT table_name, row_key FROM trail_held" "sites,[1]"
