#!/usr/bin/env bash
# S60. Ana takes an export of sites away, in which site 1 is the weir. In one commit the office drops the table and makes it again,
# with the ford as site 1. Her workbook comes back with a note on the weir.
# Right: the import asks (docs/files.md, "The table was dropped and made again"). The ford never gets her note. The control commits the drop first.
. "$(dirname "$0")/../lib.sh"
control_may_ask=1
table="CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT)"
alone "$table; INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)"
must on office export sites sites.xlsx
must on office sql "DROP TABLE sites"
! control || must on office commit -m "Away with the old sites"
must on office sql "$table; INSERT INTO sites VALUES (1, 'ford', NULL), (2, 'bay', NULL)"; must on office commit -m "New sites"
sheet sites.xlsx sites.xlsx "1,weir,the sluice is broken" 2,marsh,
doubtful 'dropped|made again|another table' office sites sites.xlsx --update
want "the ford" "$(ask office "SELECT name, note FROM sites WHERE id = 1")" ford,
