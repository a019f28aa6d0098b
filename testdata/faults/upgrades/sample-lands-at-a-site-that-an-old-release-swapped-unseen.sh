#!/usr/bin/env bash
# With 0.4.0, the office swaps the codes of two sites that have no other cell, and their samples follow. After the upgrade, Ben takes a
# sample at A. Right: it waits, and each answer has it with the first sample of that site, or not at all. Control: the office swaps nothing.
. "$(dirname "$0")/../lib.sh"
old
start "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('A'), ('B');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE); INSERT INTO samples VALUES ('S1', 'A')" ben
save office "$(pick "UPDATE sites SET code = 'X' WHERE code = 'A'; UPDATE sites SET code = 'A' WHERE code = 'B'; UPDATE sites SET code = 'B' WHERE code = 'X'" \
  "INSERT INTO sites VALUES ('C')")"
new
edit ben "INSERT INTO samples VALUES ('S2', 'A')"
run on ben sync; hears office
want "his sync's exit code" $code "$(pick 3 0)"
if triggered; then want "the samples" "$(ask office "SELECT * FROM samples")" S1,B; answers theirs; fi
want "the samples" "$(ask office "SELECT * FROM samples")" "S1,A S2,A"
