#!/usr/bin/env bash
# T175, for an export. Ann imports it, deletes one of its new rows, types a row of her own, and commits. Her typed row clashes with
# the office's, which rejects it. Right (model-labelled): the file's next save leaves that row deleted, or asks.
# Control: her typed row doesn't clash.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO birds VALUES ('owl', 1)" ann
must on ann export birds "$PWD/d.csv"
save office "INSERT INTO birds VALUES ('$(pick heron egret)', 7)"
printf 'coot,2,\ntest,999,\n' >>d.csv; must on ann import birds "$PWD/d.csv" --update
edit ann "DELETE FROM birds WHERE species = 'test'; INSERT INTO birds VALUES ('heron', 3)"
if triggered; then exits 3 on ann sync; hears office; must on office review --reject "$(waiting)" -m "we have it"; fi
hears office ann office
given "the rows" "$(ask office "SELECT species FROM birds WHERE species <> 'egret'")" "coot heron owl"
echo rail,4, >>d.csv; asks ann import birds "$PWD/d.csv" --update; asks ann sync -m Tuesday; hears office
want "the deleted rows that are back" "$(ask office "SELECT count(*) FROM birds WHERE species = 'test'")" 0
