#!/usr/bin/env bash
# Ana imports her sheet of 100 samples, which have no key. By Friday she has counted each jar again, and saved the sheet under another name.
# She imports that. Expected: 100 rows, or a question. CONTROL=1 keeps the name.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE samples (id INTEGER PRIMARY KEY, jar TEXT, mayflies INTEGER)"
# sheet MORE
sheet() { echo jar,mayflies; for i in $(seq 100); do echo "J$i,$((i % 7 + $1))"; done; }
sheet 0 >samples.csv
must on office import samples samples.csv
must on office sync -m Monday
friday=$(pick final samples).csv
sheet 10 >"$friday"
try office import samples "$friday"
want "the number of samples" "$(ask office "SELECT count(*) FROM samples")" 100
