#!/usr/bin/env bash
# P38, P54. Ben deletes the weir and gives its key to the spring. That waits, and is rejected. Cy has seen none of it, and adds a sample at the
# weir, which main has had all along. Right: the sample lands. Control: Ben only deletes the weir.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites)" ben cy
save office "UPDATE sites SET note = 'dry' WHERE id = 1"
edit ben "DELETE FROM sites WHERE id = 1"
triggered && edit ben "INSERT INTO sites VALUES (1, 'spring', NULL)"
exits 3 on ben sync
step office sync; must on office review --reject "$(branches office)" -m no; must on office sync
edit cy "INSERT INTO samples VALUES ('S1', 1)"
on cy sync || wrong "Cy's sample waits"
right "Cy's sample lands"
