#!/usr/bin/env bash
# Ben empties sample A's site, and then deletes the weir, which empties B's. The office keeps the weir.
# Expected: only B is at the weir again. Control: the first edit has landed by then.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE SET NULL);
  INSERT INTO samples VALUES ('A', 1), ('B', 1)" ben
"$(pick enter send)" ben "UPDATE samples SET site = NULL WHERE label = 'A'"
edit ben "DELETE FROM sites"
send office "UPDATE sites SET note = 'dry'"
clashing ben sync; must on office sync; settle ours
gives office "SELECT * FROM samples" "A, B,1"
