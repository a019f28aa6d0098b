#!/usr/bin/env bash
# Ben deletes the weir, whose sample goes by cascade, and then points samples.site at stations. The office keeps the weir.
# Expected: the sample neither goes unasked, nor passes to station 1. Control: he leaves the foreign key, and it comes back.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL);
  CREATE TABLE stations (id INTEGER PRIMARY KEY); INSERT INTO stations VALUES (1);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER CONSTRAINT at_site REFERENCES sites ON DELETE CASCADE);
  INSERT INTO samples VALUES ('A', 1)" ben
repoint="ALTER TABLE samples DROP CONSTRAINT at_site; ALTER TABLE samples ADD CONSTRAINT near FOREIGN KEY (site) REFERENCES stations"
commit ben "DELETE FROM sites; $(pick "$repoint" "")"
land office "UPDATE sites SET note = 'dry'"
clashing ben sync; must office sync; clashing office review
quiet office sql "UPDATE trail_conflicts SET take = 'ours'"
gives office "SELECT (SELECT count(*) FROM samples), (SELECT count(*) FROM trail_conflicts WHERE table_name = 'samples')" "$(pick 0,1 1,0)"
