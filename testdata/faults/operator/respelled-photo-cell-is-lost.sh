#!/usr/bin/env bash
# N1, P70. Ana puts an attached photo in a BLOB column with a CAST, and in a JSON column with json_pretty. Right: each is refused, since
# no file would be kept. Control: she leaves out the CAST and json_pretty.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo BLOB, more JSON); INSERT INTO visits (id) VALUES (1)"; photo weir.jpg 50000
cell="attach('$W/weir.jpg')"; sets=("photo = CAST($cell AS BLOB)" "more = json_pretty($cell)")
control && sets=("photo = $cell" "more = $cell")
want "refusals" "$(for set in "${sets[@]}"; do on office sql "UPDATE visits SET $set" 2>&1; done | grep -c 'is a FILE')" 2
