#!/usr/bin/env bash
# Release 0.3.0 exports texts that start with an apostrophe and a sign, or have one after a separator. It guards none of them.
# After the upgrade the file comes back untouched. Right: nothing changes. The control exports with this release.
. "$(dirname "$0")/../lib.sh"
[ -x "${UNFIXED:-}" ] || broke "name a build of 0.3.0 in UNFIXED"
new=$T; T=$(pick "$UNFIXED" "$T")
alone "CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO notes VALUES (1, '''+ve'' on the label'), (2, 'marked ''x'',''=y''')"
must on office export notes notes.csv
T=$new
doubtful apostrophe office notes notes.csv --update
want "the lengths of the notes" "$(ask office "SELECT length(note) FROM notes")" "18 15"
