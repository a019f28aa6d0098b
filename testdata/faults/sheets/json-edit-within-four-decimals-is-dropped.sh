#!/usr/bin/env bash
# In an exported JSON Lines file, Ana sets a reading of 0.00003 to 0. Another row still has all its digits, so no program has rounded
# the file. files.md forgives only "nine digits or more". Expected: the edit is taken, or the import asks. With CONTROL=1 it was 0.003.
. "$(dirname "$0")/../lib.sh"
was=$(pick 0.00003 0.003)
alone "CREATE TABLE water (id INTEGER PRIMARY KEY, lead REAL); INSERT INTO water VALUES (1, $was), (2, 0.0123456)"
must on office export water water.jsonl
printf '{"id":1,"lead":0}\n{"id":2,"lead":0.0123456}\n' >water.jsonl
try office import water water.jsonl --update
want "the reading" "$(ask office "SELECT lead FROM water WHERE id = 1")" 0.0
