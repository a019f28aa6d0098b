#!/usr/bin/env bash
# In a .sqlite export, Ana deletes the weir and inserts the ford as site 1. Ben's note about the weir and his sample
# there land meanwhile. As in SQL, and in a GeoPackage, the ford is a new row: the import must ask.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  CREATE TABLE samples (id TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id)); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)" ana ben
file=$W/survey.$(pick sqlite gpkg)
must on ana export --all "$file"
lite "$file" "DELETE FROM sites WHERE id = 1; INSERT INTO sites (id, name) VALUES (1, 'ford')"
send ben "UPDATE sites SET note = 'at the weir' WHERE id = 1; INSERT INTO samples VALUES ('W', 1)"
must on ana sync
try ana import --all "$file"
wrong "no conflict row: $(ask ana "SELECT name, note, samples.id FROM sites JOIN samples ON site = sites.id")"
