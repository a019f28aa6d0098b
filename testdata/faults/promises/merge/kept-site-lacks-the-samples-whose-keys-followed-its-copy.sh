#!/usr/bin/env bash
# A152. Ana renumbers the sites with a query, and with them the keys of their samples. Then she deletes the weir. The office
# reverts that, as it is told to, and takes the sites as Ben has them.
# Right: the weir has its sample. Control: the site is no part of a sample's key.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE samples (id INTEGER, site INTEGER REFERENCES sites, n COUNTER, PRIMARY KEY ($(pick 'site, id' id)));
  INSERT INTO samples VALUES (1, 1, 16)" ana ben
edit ana "PRAGMA foreign_keys = OFF; CREATE TABLE list AS SELECT id + 1 AS a, name AS b FROM sites; DELETE FROM sites;
  INSERT INTO sites SELECT * FROM list; DROP TABLE list; UPDATE samples SET site = site + 1"
save ana "DELETE FROM samples; DELETE FROM sites WHERE name = 'weir'"
clash ben "UPDATE sites SET id = 3 WHERE id = 2"
hears office; exits 3 on office review; exits 1 on office resolve --theirs
reverts_as_told office "$said"; hears office
must on office review; must on office sync -m review
want "the sites" "$(ask office "SELECT id, name FROM sites")" "1,weir 3,ford"
want "the samples" "$(ask office "SELECT name, n FROM samples JOIN sites ON site = sites.id")" weir,16
