#!/usr/bin/env bash
# A workbook brings the text \N back as it was. CONTROL=1 uses CSV.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE codes (code TEXT); CREATE TABLE copy (code TEXT); INSERT INTO codes VALUES ('a'), ('\\N')"
file=codes.$(pick xlsx csv)
must on office export codes "$file" --plain
works imported office copy "$file"
want "the codes with a value" "$(ask office "SELECT count(code) FROM copy")" 2
