#!/usr/bin/env bash
# A table without a key has counts of toads, two of them at one pond. A script deletes another pond's row, corrects the last count,
# and saves five decimals. Expected: the corrected row keeps its digits, or the import asks. CONTROL=1 saves all the digits.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE t (species TEXT, lat REAL, lon REAL, n INTEGER);
  INSERT INTO t VALUES ('eel', 51.23461595, -2.57737829, 7), ('toad', 51.84316866, -2.38558975, 4), ('toad', 51.77145895, -2.76970259, 6),
    ('toad', 51.86188221, -2.37053362, 5), ('newt', 51.18671252, -2.80544379, 3), ('toad', 51.77145895, -2.76970259, 5)"
must on office export t t.jsonl
printf "{\"species\":\"%s\",\"lat\":%.$(pick 5 8)f,\"lon\":%.$(pick 5 8)f,\"n\":%s}\n" eel 51.23461595 -2.57737829 7 toad 51.77145895 -2.76970259 6 \
  toad 51.86188221 -2.37053362 5 newt 51.18671252 -2.80544379 3 toad 51.77145895 -2.76970259 15 | saves t.jsonl 1 3 4 5 6
imports "round" office t t.jsonl --replace
want "the corrected row" "$(ask office "SELECT lat, lon FROM t WHERE n = 15")" "51.77145895,-2.76970259"
