#!/usr/bin/env bash
# A CSV file that no tabletrail wrote has the note marked 'x','=y'. Right: it comes in whole, or a refusal.
# The control's note has no sign.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT)"
printf '%s\n' id,note "1,\"marked 'x','$(pick = z)y'\"" > notes.csv
doubtful apostrophe office notes notes.csv
want "the length of the note" "$(ask office "SELECT length(note) FROM notes")" 15
