#!/usr/bin/env bash
# Ann renumbers the sites by a rebuild that leaves a column out, and drops the samples. The office alters the samples.
# Expected: ours keeps the samples under their sites, and no site is there twice. In the control Ann keeps the column.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites (id));
  INSERT INTO sites VALUES (1, 'ford', 'wet'), (2, 'mill', 'dry'); INSERT INTO samples VALUES (1, 1), (2, 2)" ann
column="" value=""; [ -z "${CONTROL:-}" ] || column=", note TEXT" value=", note"
work office "ALTER TABLE samples ALTER COLUMN site SET NOT NULL"
work ann "DROP TABLE samples; CREATE TABLE fresh (id INTEGER PRIMARY KEY, name TEXT$column);
  INSERT INTO fresh SELECT id + 1, name$value FROM sites; DROP TABLE sites; ALTER TABLE fresh RENAME TO sites"
settle ours
want "the sites" "$(ask office "SELECT name FROM sites ORDER BY name")" "ford mill"
want "the samples' sites" "$(ask office "SELECT name FROM samples JOIN sites ON site = sites.id ORDER BY samples.id")" "ford mill"
