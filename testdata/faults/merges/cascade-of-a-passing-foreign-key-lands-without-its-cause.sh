#!/usr/bin/env bash
# R100, P39, P59. Ben adds a foreign key that cascades, deletes the weir, and drops that key again. The deletion clashes, and is rejected.
# Expected: the weir's sample A is still on main. Control: he keeps the foreign key.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER); INSERT INTO samples VALUES ('A', 1), ('C', 2)" ben
send office "UPDATE sites SET note = 'dry' WHERE id = 1"
edit ben "ALTER TABLE samples ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites ON DELETE CASCADE"
edit ben "DELETE FROM sites WHERE id = 1"
[ "$CONTROL" = 1 ] || edit ben "ALTER TABLE samples DROP CONSTRAINT at_site"
clashing ben sync; must on office sync
must on office review --reject "$(waiting)" -m "The weir stays"; must on office sync
gives office "SELECT label FROM samples ORDER BY label" "A C"
