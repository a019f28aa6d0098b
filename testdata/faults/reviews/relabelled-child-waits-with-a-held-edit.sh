#!/usr/bin/env bash
# R48. Ben corrects a sample's label. In another commit he renames its site, and that clashes with Ana's name for it.
# Right: only the site waits, since no cascade gives a row a new key. Control: the sample is of another site.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id) ON DELETE CASCADE);
  INSERT INTO samples VALUES ('S3', $(triggered && echo 1 || echo 2))" ana ben
save ana "UPDATE sites SET name = 'upper weir' WHERE id = 1"
edit ben "UPDATE samples SET label = 'S7'"; clash ben "UPDATE sites SET name = 'old weir' WHERE id = 1"
want "the tables with held rows" "$(ask ben "SELECT DISTINCT table_name FROM trail_held")" sites
