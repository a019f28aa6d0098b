#!/usr/bin/env bash
# R40. Ben corrects a row's key twice, the second time by deleting and inserting. The office recounts that row, and a curator takes its side.
# Expected: one row. Control: Ben makes only the second correction.
. "$(dirname "$0")/../lib.sh"
for first in "UPDATE finds SET sample = 'S2'" "DELETE FROM finds; INSERT INTO finds VALUES ('S2', 'midge', 30)"; do
  afresh
  start "CREATE TABLE finds (sample TEXT, species TEXT, n INTEGER, PRIMARY KEY (sample, species)); INSERT INTO finds VALUES ('S1', 'midge', 30)" ben
  [ "$CONTROL" = 1 ] || edit ben "$first"
  edit ben "DELETE FROM finds; INSERT INTO finds VALUES ('$(pick S2 S1)', 'blackfly', 30)"
  send office "UPDATE finds SET n = 31"
  clashing ben sync; clashing office review
  must on office resolve --ours; must on office sync -m review
  gives office "SELECT * FROM finds" S1,midge,31
done
