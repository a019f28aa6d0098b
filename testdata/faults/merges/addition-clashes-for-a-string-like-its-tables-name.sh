#!/usr/bin/env bash
# M37. Two laptops add to a count. One amount is counted in another table, under a condition that lists the text 'traps'.
# Expected: both additions count. Control: the text is 'pots'.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 10);
  CREATE TABLE catches (id INTEGER PRIMARY KEY, gear TEXT); INSERT INTO catches VALUES (1, 'nets')" ben
edit ben "UPDATE traps SET n = n + (SELECT count(*) FROM catches WHERE gear IN ('nets', '$(pick traps pots)'))"
send office "UPDATE traps SET n = n + 2"
lands_with ben "SELECT n FROM traps" 13
