#!/usr/bin/env bash
# Two notes start with a sign and a letter, which the docs say is guarded. Each has an apostrophe further on.
# Right: the export guards both. The control's notes have no apostrophe.
. "$(dirname "$0")/../lib.sh"
mark=$(pick "''" "")
alone "CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO notes VALUES (1, '+ve in Ben${mark}s trap'), (2, '+A2&\"${mark}\"')"
must on office export notes notes.csv
cat notes.csv
want "the cells that start with a sign" "$(grep -cE '^[0-9]+,"?\+' notes.csv)" 0
