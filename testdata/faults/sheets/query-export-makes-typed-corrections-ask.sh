#!/usr/bin/env bash
# The office once exported a query of its sites. Later it types a new file with two corrected notes, under another name and fewer headings.
# Right: the file goes in with no question, since it changes no cell to what that query showed. The control exports no query.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE sites (id INTEGER PRIMARY KEY, depth REAL, note TEXT); INSERT INTO sites VALUES (1, 1.26, 'dry'), (2, 0.44, 'wet'), (3, 2.71, 'icy')"
control || must on office export --query "SELECT * FROM sites WHERE depth > 2" deep.csv
printf '%s\n' id,note 1,flooded 2,drained > fix.csv
works on office import sites fix.csv --update
want notes "$(ask office "SELECT note FROM sites")" "flooded drained icy"
