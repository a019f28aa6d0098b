#!/usr/bin/env bash
# Cav27. Somebody rounds a whole column of an export to nine digits. That is taken, or asked about. CONTROL=1 adds one to each as well.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE samples (id INTEGER PRIMARY KEY, share REAL); INSERT INTO samples VALUES (1, 1.0 / 3), (2, 2.0 / 3)"
must on office export samples "$W/samples.csv"
whole=$(pick 0 1)
sed -i -E "s/0\.3{10,}/$whole.333333333/; s/0\.6{10,}/$whole.666666667/" samples.csv
imports share office samples "$W/samples.csv" --update
want "the shares" "$(ask office "SELECT share FROM samples")" "$whole.333333333 $whole.666666667"
