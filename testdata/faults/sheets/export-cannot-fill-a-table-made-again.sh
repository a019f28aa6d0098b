#!/usr/bin/env bash
# S60. The office exports sites, drops the table, makes it again with a stricter definition, and fills it from the file with --replace.
# Right: the table has its three rows, or the import asks. It never ends well with the table empty. The control commits the drop first.
. "$(dirname "$0")/../lib.sh"
control_may_ask=1
alone "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford'), (5, 'marsh')"
must on office export sites sites.csv
must on office sql "DROP TABLE sites"
! control || must on office commit -m "Away with the old table"
must on office sql "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE)"
imports 'dropped|made again|another table' office sites sites.csv --replace
want "the sites" "$(ask office "SELECT name FROM sites")" "weir ford marsh"
