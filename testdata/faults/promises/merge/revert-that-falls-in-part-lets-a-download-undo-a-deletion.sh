#!/usr/bin/env bash
# M220. Ann reverts a download. One of its rows is frozen, and the office rejects that part of the revert. It later deletes
# that row. The expected result is model-labelled.
# Right: the next download leaves it deleted. Control: both rows are frozen, so the whole revert is rejected.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (species TEXT PRIMARY KEY, n INTEGER)" ann
printf 'species,n\nowl,1\n' >d.csv; must on ann import birds "$PWD/d.csv" --source f; must on ann sync -m Sunday
printf 'tit,2\nwren,3\n' >>d.csv
must on ann import birds "$PWD/d.csv" --source f; must on ann commit -m Monday; monday=$(last ann); hears ann office
rules frozen "birds WHERE n >= $(pick 3 2)"; hears ann
must on ann revert "$monday"; exits 3 on ann sync
hears office; must on office review --reject "$(waiting)" -m no; hears office
given "the rows" "$(ask office "SELECT species FROM birds")" "$(pick "owl wren" "owl tit wren")"
save office "DELETE FROM birds WHERE species = 'wren'"; hears ann
asks ann import birds "$PWD/d.csv" --source f
want "the deleted rows that are back" "$(ask ann "SELECT count(*) FROM birds WHERE species = 'wren'")" 0
