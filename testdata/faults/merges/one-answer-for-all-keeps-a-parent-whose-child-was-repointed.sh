#!/usr/bin/env bash
# One side deletes the weir, whose sample goes by cascade, and points samples.site at stations. The other edits the weir, and
# the office takes that side for everything. Expected: the weir has its sample. Control: the foreign key is left alone.
. "$(dirname "$0")/../lib.sh"
repoint="ALTER TABLE samples DROP CONSTRAINT at_site; ALTER TABLE samples ADD CONSTRAINT near FOREIGN KEY (site) REFERENCES stations"
for keeper in ours theirs; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL);
    CREATE TABLE stations (id INTEGER PRIMARY KEY); INSERT INTO stations VALUES (1);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER CONSTRAINT at_site REFERENCES sites ON DELETE CASCADE);
    INSERT INTO samples VALUES ('A', 1)" ben
  work=("UPDATE sites SET note = 'dry'" "DELETE FROM sites; $(pick "$repoint" "")")
  [ $keeper = ours ] || work=("${work[1]}" "${work[0]}")
  send office "${work[0]}"
  edit ben "${work[1]}"
  clashing ben sync; must on office sync
  settle $keeper
  gives office "SELECT label, note FROM samples JOIN sites ON site = id" A,dry
  quiet office sql "DELETE FROM stations" || wrong "the sample has passed to station 1"
done
