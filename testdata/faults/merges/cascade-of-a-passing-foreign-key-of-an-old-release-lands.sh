#!/usr/bin/env bash
# R100, P39, P59. With 0.3.0, Ben adds a foreign key, deletes the weir, and drops that key again, in one commit. He syncs that after the upgrade.
# The deletion clashes, and is rejected. Expected: sample A is still at the weir. Control: he makes three commits.
. "$(dirname "$0")/../lib.sh"
new=$T T=${UNFIXED:?give a build of 62ddca3f}
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER); INSERT INTO samples VALUES ('A', 1), ('C', 2)" ben
step=$(pick enter edit)
$step ben "ALTER TABLE samples ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites ON DELETE CASCADE"
$step ben "DELETE FROM sites WHERE id = 1"
edit ben "ALTER TABLE samples DROP CONSTRAINT at_site"
T=$new
send office "UPDATE sites SET note = 'dry' WHERE id = 1"
clashing ben sync; must on office sync
must on office review --reject "$(waiting)" -m "The weir stays"; must on office sync
gives office "SELECT label, site FROM samples ORDER BY label" "A,1 C,2"
