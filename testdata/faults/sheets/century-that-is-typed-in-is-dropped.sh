#!/usr/bin/env bash
# A TEXT column has a label's date, 12/05/25. Somebody makes that 12/05/1925 in the export, which no program does: all read 25 as 2025.
# Expected: the edit comes in, or the import asks. CONTROL=1 corrects the year to 1926.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE specimens (id INTEGER PRIMARY KEY, collected TEXT); INSERT INTO specimens VALUES (1, '12/05/25'), (2, '14/06/25')"
must on office export specimens specimens.csv
typed=12/05/$(pick 1925 1926)
sed -i "s,12/05/25,$typed," specimens.csv
imports "spreadsheet" office specimens specimens.csv --update
want "the dates" "$(ask office "SELECT collected FROM specimens")" "$typed 14/06/25"
