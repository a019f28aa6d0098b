#!/usr/bin/env bash
# T141, for a list that is no export. Ann reverts its import, and most-rows holds that. She mends the list and imports it.
# Right (model-labelled): it is refused, another list goes through, and hers comes in once the revert is accepted.
# Control: she waits for the review.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO birds VALUES ('owl', 1)" ann
rules most-rows 10; hears ann
{ echo species,n; printf 'sp%s,1\n' $(seq 20); } >list.csv
must on ann import birds "$PWD/list.csv" --update; must on ann commit -m Monday; monday=$(last ann); hears ann
must on ann revert "$monday"; exits 3 on ann sync
sed -i 's/^sp1,1/sp1,2/' list.csv
if triggered; then run on ann import birds "$PWD/list.csv" --update; refused "revert waits" || wrong "the list is not refused"; fi
printf 'species,n\nowl,1\ncoot,3\n' >other.csv
run on ann import birds "$PWD/other.csv" --update; ((code == 0)) || wrong "another list is refused"
must on ann sync -m other
hears office; must on office review --accept "$(waiting)"; hears office ann
must on ann import birds "$PWD/list.csv" --update --base now
want "the rows" "$(ask ann "SELECT count(*) FROM birds")" 22
