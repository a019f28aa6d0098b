#!/usr/bin/env bash
# Two results have a stray apostrophe, as in '+ve. The office exports them with this release, takes the apostrophes out, and imports the file.
# Right: both are corrected, or a refusal. The control's results have no sign.
. "$(dirname "$0")/../lib.sh"
plus=$(pick +ve pos) minus=$(pick -ve neg)
alone "CREATE TABLE swabs (id INTEGER PRIMARY KEY, result TEXT); INSERT INTO swabs VALUES (1, '''$plus'), (2, '''$minus')"
must on office export swabs swabs.csv
sed -i "s/'//g" swabs.csv
doubtful apostrophe office swabs swabs.csv --update
want "the results" "$(ask office "SELECT count(*) FROM swabs WHERE result IN ('$plus', '$minus')")" 2
