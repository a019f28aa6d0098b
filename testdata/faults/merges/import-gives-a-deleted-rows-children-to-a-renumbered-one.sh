#!/usr/bin/env bash
# An export comes back without the weir, and the marsh has its number. The weir's sample may go with it, or the import
# may be refused, as it is when no row takes the number. The sample must not become the marsh's.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE samples (id TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id) ON UPDATE CASCADE ON DELETE CASCADE);
  INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh'); INSERT INTO samples VALUES ('W', 1), ('M', 2)" ana
must on ana export sites "$W/sites.csv"
sed -i "/^1,weir/d; s/^2,marsh/$(pick 1 3),marsh/" sites.csv
try ana import sites "$W/sites.csv" --replace
gives ana "SELECT count(*) FROM samples JOIN sites ON site = sites.id WHERE samples.id = 'W' AND name = 'marsh'" 0
