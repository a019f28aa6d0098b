#!/usr/bin/env bash
# Ana imports her sheet of 100 samples, which have no key. By Friday she has counted each jar again, and marked it as done.
# She imports the same file again. Expected: 100 rows, or a question. CONTROL=1 only marks them.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE samples (id INTEGER PRIMARY KEY, jar TEXT, mayflies INTEGER, lab TEXT)"
# sheet MORE MARK
sheet() { echo jar,mayflies,lab; for i in $(seq 100); do echo "J$i,$((i % 7 + $1)),$2"; done; }
sheet 0 waiting >samples.csv
must on office import samples samples.csv
must on office sync -m Monday
sheet "$(pick 10 0)" sorted >samples.csv
try office import samples samples.csv
want "the number of samples" "$(ask office "SELECT count(*) FROM samples")" 100
