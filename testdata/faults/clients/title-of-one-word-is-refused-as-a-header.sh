#!/usr/bin/env bash
# F163. A sheet's title is one word, which also names a column, and it has a subtitle. It comes in. CONTROL=1 has a longer title.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT)"
printf '%s\n' "$(pick Species 'Species seen')" "Survey of May" "" species,n,note mayfly,5,dry midge,9,wet >sheet.csv
works imported office counts sheet.csv
want "the species" "$(ask office "SELECT species FROM counts")" "mayfly midge"
