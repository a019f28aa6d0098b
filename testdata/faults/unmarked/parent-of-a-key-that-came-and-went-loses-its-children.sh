#!/usr/bin/env bash
# In one commit of 0.4.0, Ben adds a foreign key that cascades, deletes the weir and drops the key. The office has edited the weir, and
# keeps it after the upgrade. Expected: its sample stays too, or that answer is refused. Control: he commits the key first.
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
curated_survey "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER); INSERT INTO samples VALUES ('A', 1), ('C', 2)"
cloned ben
must on ben sql "ALTER TABLE samples ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites ON DELETE CASCADE"
control && must on ben commit -m key
must on ben sql "DELETE FROM sites WHERE id = 1; ALTER TABLE samples DROP CONSTRAINT at_site"; must on ben commit -m weir
upgrade; send office "UPDATE sites SET note = 'dry' WHERE id = 1"
sends ben; quiet office review
if ! on office resolve --ours >heard 2>&1; then
  ! control && grep -q "with its children" heard || { cat heard; exit 1; }
  must on office resolve --theirs
  want "the sites" "$(ask office "SELECT id FROM sites")" 2
  exit
fi
want "the samples" "$(ask office "SELECT label FROM samples")" "A C"
