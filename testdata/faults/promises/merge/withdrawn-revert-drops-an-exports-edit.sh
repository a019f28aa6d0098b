#!/usr/bin/env bash
# T144. Ann's export has 20 new rows and a wrong 100. She reverts its import, most-rows holds that, and she withdraws it.
# Instead she puts the 1 back in the file, and imports it again. The expected result is model-labelled.
# Right: the import asks whether it is a later save, or takes the 1. Control: the office rejects the revert instead.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, species TEXT, n INTEGER); INSERT INTO birds VALUES (1, 'owl', 1)" ann
rules most-rows 10; hears ann
must on ann export birds "$PWD/ann.csv"
sed -i 's/^1,owl,1,/1,owl,100,/' ann.csv
for i in $(seq 20); do echo ",sp$i,$i,"; done >>ann.csv
must on ann import birds "$PWD/ann.csv" --update; must on ann commit -m Monday; monday=$(last ann); hears ann
must on ann revert "$monday"; exits 3 on ann sync
if triggered; then must on ann revert "origin/$(waiting)"; else hears office; must on office review --reject "$(waiting)" -m no; hears office; fi
hears ann
given "the owls" "$(ask ann "SELECT n FROM birds WHERE id = 1")" 100
sed -i 's/^1,owl,100,/1,owl,1,/' ann.csv
run on ann import birds "$PWD/ann.csv" --update
! refused "later save" || right "it asks"
want "the owls" "$(ask ann "SELECT n FROM birds WHERE id = 1")" 1
