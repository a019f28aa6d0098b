#!/usr/bin/env bash
# T143's other side. Ann's revert of a download is held and accepted. She then restores the table from that revert's commit.
# Right (model-labelled): that withdraws nothing, so the next download brings the rows. Control: she restores nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO birds VALUES ('owl', 1)" ann
rules most-rows 10; hears ann
{ echo species,n; printf 'sp%s,1\n' $(seq 20); } >d.csv
must on ann import birds "$PWD/d.csv" --source f; must on ann commit -m Monday; monday=$(last ann); hears ann
must on ann revert "$monday"; revert=$(last ann); exits 3 on ann sync
hears office; must on office review --accept "$(waiting)"; hears office ann
edit ann "UPDATE birds SET n = 9"
! triggered || must on ann restore --from "$revert" birds
must on ann import birds "$PWD/d.csv" --source f
want "the rows" "$(ask ann "SELECT count(*) FROM birds")" 21
