#!/usr/bin/env bash
# R99, R104, P39, P59. Ben brings the ford to river 1, replaces that river, and enters the ford again without its sample. He may join the
# commits with undo. The river clashes, and is rejected. Expected: main still has the sample's reading. This has no control.
. "$(dirname "$0")/../lib.sh"
# story JOIN STEP
story() {
  afresh; echo "$*"
  start "CREATE TABLE rivers (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO rivers VALUES (1, NULL), (2, NULL);
    CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT UNIQUE, river INTEGER REFERENCES rivers ON DELETE CASCADE); INSERT INTO sites VALUES (2, 'ford', 2);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites (code) ON DELETE CASCADE ON UPDATE CASCADE); INSERT INTO samples VALUES ('C', 'ford');
    CREATE TABLE readings (id INTEGER PRIMARY KEY, sample TEXT REFERENCES samples ON DELETE CASCADE); INSERT INTO readings VALUES (7, 'C')" ben
  send office "UPDATE rivers SET note = 'dry' WHERE id = 1"
  edit ben "$2"
  edit ben "REPLACE INTO rivers VALUES (1, 'wet'); INSERT INTO sites (id, code, river) VALUES (2, 'ford', 1); INSERT INTO samples VALUES ('C', 'ford')"
  if [ "$1" = undo ]; then must on ben undo; must on ben undo; fi
  clashing ben sync -m work; must on office sync
  must on office review --reject "$(waiting)" -m "It stays"; must on office sync
  gives office "SELECT id FROM readings" 7
}
for join in apart undo; do
  story $join "UPDATE sites SET river = 1"
  story $join "UPDATE sites SET river = 1, id = 5"
  story $join "UPDATE sites SET river = 1, code = 'old ford'"
  story $join "ALTER TABLE sites ADD COLUMN depth INTEGER; UPDATE sites SET river = 1"
done
