#!/usr/bin/env bash
# M81, P44, P45. Ana moves a sample to the ford, and then swaps the codes of the two sites, so that its reference reads as before. Ben drops the samples.
# Expected: his drop waits. Control: she swaps no codes.
# The second story guards the fix: she only gives a site without samples a new code, and his drop lands.
. "$(dirname "$0")/../lib.sh"
survey="CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT UNIQUE, name TEXT); INSERT INTO sites VALUES (1, 'a', 'weir'), (2, 'b', 'ford');
CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites (code) ON UPDATE CASCADE); INSERT INTO samples VALUES ('S1', 'a')"
swap="UPDATE sites SET code = 'x' WHERE id = 1; UPDATE sites SET code = 'a' WHERE id = 2; UPDATE sites SET code = 'b' WHERE id = 1"
start "$survey" ana ben
send ana "UPDATE samples SET site = 'b'; $(pick "$swap" "")"
edit ben "DROP TABLE samples"; quiet ben sync; must on ana sync
gives ana "SELECT label, name FROM samples JOIN sites ON site = code" "S1,ford"

afresh; start "$survey" ana ben
send ana "UPDATE sites SET code = 'c' WHERE id = 2"
edit ben "DROP TABLE samples"
on ben sync || wrong "the drop waits"
