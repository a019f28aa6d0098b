#!/usr/bin/env bash
# R71. Ben deletes site 1, the weir, and in his next commit enters the spring as site 1. That waits, since the office has edited the weir.
# Mal has his work from the stick, and adds a sample at the spring. Right: it waits, and is never at the weir. Control: the spring is site 3.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites)" ben mal
stick ben mal
save office "UPDATE sites SET note = 'dry' WHERE id = 1"
triggered && key=1 || key=3
edit ben "DELETE FROM sites WHERE id = 1"
edit ben "INSERT INTO sites VALUES ($key, 'spring', NULL)"
step ben sync stick; step mal sync stick; exits 3 on ben sync
edit mal "INSERT INTO samples SELECT 'S1', id FROM sites WHERE name = 'spring'"
does mal sync; step office sync
[ "$(ask office "SELECT name FROM samples JOIN sites ON site = sites.id")" != weir ] || wrong "the spring's sample is at the weir on main"
right "the sample is not at the weir"
