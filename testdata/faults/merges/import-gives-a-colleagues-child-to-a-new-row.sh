#!/usr/bin/env bash
# Ana types the ford over the weir in an export, and empties its trail_row, so that it is a new row. Ben's new sample
# at the weir lands meanwhile. The import must ask or be refused, as it would if Ben synced after her.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE samples (id TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id));
  INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh')" ana ben
must on ana export sites "$W/sites.csv"
sed -i "s/^1,weir.*/$(pick 1 3),ford,/" sites.csv
send ben "INSERT INTO samples VALUES ('W', 1)"
must on ana sync
try ana import sites "$W/sites.csv" --replace
gives ana "SELECT name FROM samples JOIN sites ON site = sites.id" weir
