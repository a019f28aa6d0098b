#!/usr/bin/env bash
# Ana adds a count to an export, and imports it. The weir then gets another key, which the counts follow. She corrects that count
# in her sheet, and imports it again. Nobody else has touched it.
# Expected: the correction goes in. CONTROL=1 renumbers the ford.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir'), (2, 'Ford');
  CREATE TABLE counts (site INTEGER REFERENCES sites ON UPDATE CASCADE, taxon TEXT, n INTEGER, PRIMARY KEY (site, taxon));
  INSERT INTO counts VALUES (1, 'eel', 1), (2, 'eel', 2)"
must on office export counts counts.csv
echo 1,newt,4 >>counts.csv
must on office import counts counts.csv --update
must on office commit -m newts
must on office sql "UPDATE sites SET id = 9 WHERE id = $(pick 1 2)"
must on office commit -m renumber
sed -i s/newt,4/newt,44/ counts.csv
later_save office counts counts.csv --update
want "the newts" "$(ask office "SELECT name, n FROM counts JOIN sites ON id = site WHERE taxon = 'newt'")" Weir,44
