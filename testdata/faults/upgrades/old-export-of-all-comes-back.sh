#!/usr/bin/env bash
# Under 0.4.0 ($OLD4), the office exported all the tables, to files that have no log. One is edited, and comes back twice after the upgrade.
# Expected: its edits are there once, beside Ana's newer one.
. "$(dirname "$0")/../lib.sh"
own_settings
P=${OLD4:?give a build of 7b87ae2c}
curated_survey "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, lon REAL, lat REAL); CREATE TABLE notes (site INTEGER REFERENCES sites, note TEXT);
  INSERT INTO sites VALUES (1, 'weir', 4, 51), (2, 'marsh', 5, 52)"
cloned ana
file=$(control && echo all.sqlite || echo all.gpkg)
must on office export --all "$file"
P=
send office "UPDATE sites SET lon = 3"
send ana "UPDATE sites SET lat = 50"
lite "$file" "UPDATE sites SET name = 'old weir' WHERE id = 1; INSERT INTO notes (site, note) VALUES (1, 'dry')"
for _ in 1 2; do on ana import --all "$file" || exit 1; done
want "the sites" "$(ask ana "SELECT name, lat, note FROM sites LEFT JOIN notes ON site = id")" "old weir,50.0,dry marsh,50.0,"
