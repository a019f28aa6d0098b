#!/usr/bin/env bash
# Ana imports her sheet of 100 samples, which have no key. By Friday she has filled in the lab's result for the first ten, and added
# one sample. She imports the same file again. Expected: 101 rows, or a question. CONTROL=1 fills in only the first five.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE samples (id INTEGER PRIMARY KEY, jar TEXT, mayflies INTEGER, lab TEXT)"
# sheet ROWS RESULTS
sheet() { echo jar,mayflies,lab; for i in $(seq "$1"); do echo "J$i,$((i % 7)),$([ "$i" -gt "$2" ] || echo sorted)"; done; }
sheet 100 0 >samples.csv
must on office import samples samples.csv
must on office sync -m Monday
sheet 101 "$(pick 10 5)" >samples.csv
try office import samples samples.csv
want "the number of samples" "$(ask office "SELECT count(*) FROM samples")" 101
