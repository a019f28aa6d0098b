#!/usr/bin/env bash
# A layer's top may not pass its foot. The office has set them to 1 and 5, and Ben's top of 7 waits, as does a note of Ana's.
# The curator renumbers the layer with SQL and takes Ben's top, which breaks the CHECK. Right: ours then ends the review,
# unless that answer was refused. Today ours exits 0 and leaves the conflict row, however often it is given. Control: no renumbering.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE layers (id INTEGER PRIMARY KEY, note TEXT, top INT, foot INT, CHECK (top <= foot)); INSERT INTO layers VALUES (1, NULL, 0, 9), (2, NULL, 0, 9)" ana ben
save office "UPDATE layers SET note = 'dry' WHERE id = 1; UPDATE layers SET top = 1, foot = 5 WHERE id = 2"
clash ana "UPDATE layers SET note = 'wet' WHERE id = 1"
clash ben "UPDATE layers SET top = 7 WHERE id = 2"
exits 3 on office review
if triggered; then step office sql "UPDATE layers SET id = 21 WHERE id = 2"; fi
cleanly_refused 'by hand' office resolve --theirs --where "column_name = 'top'"
finish office ours
does office commit -m review
want "the layer" "$(ask office "SELECT top, foot FROM layers WHERE id > 1")" 1,5
