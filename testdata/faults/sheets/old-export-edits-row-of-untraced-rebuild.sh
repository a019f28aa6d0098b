#!/usr/bin/env bash
# S60. Ana takes an export of sites away, in which site 1 is the weir. The office rebuilds the table in a way that doesn't tell which row is which,
# and the marsh becomes site 1. Her workbook comes back with a note on the weir.
# Right: the import asks. The marsh never gets her note. The control rebuilds it without changing a row.
. "$(dirname "$0")/../lib.sh"
columns="(id INTEGER PRIMARY KEY, name TEXT, note TEXT)"
alone "CREATE TABLE sites $columns; INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)"
must on office export sites sites.xlsx
must on office sql "CREATE TABLE new $columns; INSERT INTO new SELECT * FROM (SELECT $(pick "3 - id" id), name, note FROM sites);
  DROP TABLE sites; ALTER TABLE new RENAME TO sites"
must on office commit -m "New numbers"
sheet sites.xlsx sites.xlsx "1,weir,the sluice is broken" 2,marsh,
doubtful 'made again' office sites sites.xlsx --update
want "the marsh" "$(ask office "SELECT name, note FROM sites WHERE name = 'marsh'")" marsh,
