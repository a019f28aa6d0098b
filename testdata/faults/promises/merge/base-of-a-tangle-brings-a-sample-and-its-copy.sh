#!/usr/bin/env bash
# A153. Ana reloads the sites. Ben reloads the samples under new keys, and deletes the weir. The office wants the base.
# Right: that is refused, since Ana's rows have landed, and with ours the weir has its sample once. Control: Ben reloads nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, n COUNTER); INSERT INTO samples VALUES (1, 1, 16)" ana ben
# reload TABLE CELLS
reload() { echo "PRAGMA foreign_keys = OFF; CREATE TABLE list AS SELECT $2 FROM $1; DELETE FROM $1; INSERT INTO $1 SELECT * FROM list; DROP TABLE list"; }
save ana "$(reload sites 'id, upper(name) AS name')"
! triggered || edit ben "$(reload samples 'id + 100 AS id, site, n')"
clash ben "DELETE FROM samples; DELETE FROM sites"
hears office; exits 3 on office review
exits 1 on office sql "UPDATE trail_conflicts SET take = 'base'"
must on office resolve --ours; must on office sync -m review
want "the herons" "$(ask office "SELECT name, n FROM samples LEFT JOIN sites ON site = sites.id")" WEIR,16
