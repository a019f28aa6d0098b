#!/usr/bin/env bash
# M221. Ann's export has two edits, one a wrong 100. She reverts its import. That row is frozen, and the office rejects that
# part of the revert. She puts the 1 back in the file, and imports it again. The expected result is model-labelled.
# Right: the import asks whether it is a later save, or takes the 1. Control: both rows are frozen, so the whole revert is rejected.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, species TEXT, n INTEGER); INSERT INTO birds VALUES (1, 'owl', 1), (2, 'tit', 2)" ann
must on ann export birds "$PWD/ann.csv"
sed -i 's/^1,owl,1,/1,owl,100,/; s/^2,tit,2,/2,tit,3,/' ann.csv
must on ann import birds "$PWD/ann.csv" --update; must on ann commit -m Monday; monday=$(last ann); hears ann office
rules frozen "birds WHERE id <= $(pick 1 2)"; hears ann
must on ann revert "$monday"; exits 3 on ann sync
hears office; must on office review --reject "$(waiting)" -m no; hears office ann
given "the counts" "$(ask ann "SELECT n FROM birds")" "100 $(pick 2 3)"
sed -i 's/^1,owl,100,/1,owl,1,/' ann.csv
run on ann import birds "$PWD/ann.csv" --update
! refused "later save" || right "it asks"
want "the owls" "$(ask ann "SELECT n FROM birds WHERE id = 1")" 1
