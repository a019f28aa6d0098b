#!/usr/bin/env bash
# A script takes the spaces out of the ring numbers in an export with commas, and changes nothing else. No spreadsheet has seen it.
# Expected: the edits are made, or the import asks. CONTROL=1 has dashes in place of the spaces.
. "$(dirname "$0")/../lib.sh"
gap=$(pick " " -)
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, ring TEXT); INSERT INTO t VALUES (1, '123${gap}456'), (2, 'A23${gap}457'), (3, '123${gap}458')"
must on office export t t.csv
printf '%s\n' id,ring 1,123456 2,A23457 3,123458 >t.csv
imports "spreadsheet" office t t.csv --update
want "the rings" "$(ask office "SELECT ring FROM t")" "123456 A23457 123458"
