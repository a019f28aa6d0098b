#!/usr/bin/env bash
# Somebody corrects the plots 12E and 13E of an export to 12 and 13. The file still has 14E, so no program did that.
# Expected: the edits, or a question. With CONTROL=1 the letter is W.
. "$(dirname "$0")/../lib.sh"
side=$(pick E W)
alone "CREATE TABLE trees (id INTEGER PRIMARY KEY, plot TEXT); INSERT INTO trees VALUES (1, '12$side'), (2, '13$side'), (3, '14$side'), (4, 'gate')"
must on office export trees trees.csv
sed -i "s/12$side/12/; s/13$side/13/" trees.csv
imports plot office trees trees.csv --update
want "the plots" "$(ask office "SELECT plot FROM trees ORDER BY id")" "12 13 14$side gate"
