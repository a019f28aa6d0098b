#!/usr/bin/env bash
# Ben adds a foreign key that cascades, and deletes the weir before he syncs. The deletion clashes, and the office keeps the weir.
# Expected: its sample stays too. Control: he syncs the foreign key first.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER); INSERT INTO samples VALUES ('A', 1), ('C', 2)" ben
"$(pick edit send)" ben "ALTER TABLE samples ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites ON DELETE CASCADE"
send office "UPDATE sites SET note = 'dry' WHERE id = 1"
edit ben "DELETE FROM sites WHERE id = 1"
clashing ben sync; must on office sync; settle ours
gives office "SELECT label, site FROM samples" "A,1 C,2"
