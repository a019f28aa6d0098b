#!/usr/bin/env bash
# Ana imports her 100 samples, without keys, into a table of 300. Ben deletes her first ten, a training day. Ana adds one sample
# to the sheet, and imports it again. Expected: 91 rows of hers, or a question. With CONTROL=1 Ben deletes only five.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE samples (id INTEGER PRIMARY KEY, jar INTEGER, mayflies INTEGER);
  INSERT INTO samples SELECT value, 1000 + value, 1 FROM generate_series(1, 300)" ben
sheet() { echo jar,mayflies; for i in $(seq "$1"); do echo "$i,$((i % 7))"; done; }
sheet 100 >samples.csv
must on office import samples samples.csv
must on office sync -m Monday
must on ben sync
edit ben "DELETE FROM samples WHERE jar <= $(pick 10 5)"
must on office sync
sheet 101 >samples.csv
try office import samples samples.csv
want "the number of samples" "$(ask office "SELECT count(*) FROM samples WHERE jar < 1000")" "$(pick 91 96)"
