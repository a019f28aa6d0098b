#!/usr/bin/env bash
# M224. Before she commits a download, Ann deletes its test row, and types in a sample at a frozen site. The download lands, and
# the office rejects the typed sample. The expected result is model-labelled.
# Right: the next download leaves the test row deleted. Control: she types the sample in a commit of its own.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann; rules frozen "sites WHERE code = 'B'"; hears ann
printf 'label,site,mayflies\nS2,A,1\ntest,A,999\n' >d.csv
must on ann import samples "$PWD/d.csv" --source f
must on ann sql "DELETE FROM samples WHERE label = 'test'"
triggered || must on ann commit -m Monday
clash ann "INSERT INTO samples VALUES ('S3', 'B', 2)"
hears office; must on office review --reject "$(waiting)" -m no; hears office ann
given "the samples" "$(ask ann "SELECT label FROM samples")" "S1 S2"
asks ann import samples "$PWD/d.csv" --source f
want "the samples" "$(ask ann "SELECT label FROM samples")" "S1 S2"
