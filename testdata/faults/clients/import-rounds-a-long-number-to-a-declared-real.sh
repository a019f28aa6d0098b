#!/usr/bin/env bash
# A REAL refuses a whole number that it would round, from a file as from SQL. CONTROL=1 has one that it holds.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE tags (id INTEGER PRIMARY KEY, reading REAL)"
number=$(pick 9007199254740993 9007199254740992)
printf 'id,reading\n1,%s\n' "$number" >tags.csv
imports 'digits' office tags tags.csv
want "the reading" "$(ask office "SELECT CAST(reading AS INTEGER) FROM tags")" "$number"
