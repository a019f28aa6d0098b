#!/usr/bin/env bash
# R48, R76, P54. Ben's note at the weir clashes. In a later commit he deletes a sample there by hand, and its reading goes by cascade.
# Expected: only the weir waits. Control: the reading is another sample's.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL);
CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES ('A', 1), ('B', 1);
CREATE TABLE readings (id INTEGER PRIMARY KEY, sample TEXT REFERENCES samples ON DELETE CASCADE); INSERT INTO readings VALUES (1, '$(pick A B)')" ben
send office "UPDATE sites SET note = 'dry'"
edit ben "UPDATE sites SET note = 'wet'"
edit ben "DELETE FROM samples WHERE label = 'A'"
clashing ben sync; must on office sync
gives office "SELECT label FROM samples" B
