#!/usr/bin/env bash
# M39. Two people correct a row's sample and species alike, by deleting and inserting. A curator answers with add.
# Expected: the count stays 30. Control: they correct only the species.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (sample TEXT, species TEXT, n COUNTER, PRIMARY KEY (sample, species)); INSERT INTO finds VALUES ('S1', 'midge', 30)" ben
retype="DELETE FROM finds; INSERT INTO finds VALUES ('$(pick S2 S1)', 'blackfly', 30)"
edit ben "$retype"; send office "$retype"
clashing ben sync; clashing office review
quiet office resolve --add
gives office "SELECT n FROM finds" 30
