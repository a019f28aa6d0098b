#!/usr/bin/env bash
# A42. Two crews each enter one heron under one key. An empty table of photos refers to the counts.
# Right: it asks, or there are two herons. Control: there is no table of photos.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE counts (site TEXT REFERENCES sites, species TEXT, n INTEGER, PRIMARY KEY (site, species))
  $(pick "; CREATE TABLE photos (name TEXT PRIMARY KEY, site TEXT, species TEXT, FOREIGN KEY (site, species) REFERENCES counts)" "")" ann bob
save ann "INSERT INTO counts VALUES ('A', 'heron', 1)"
edit bob "INSERT INTO counts VALUES ('A', 'heron', 1)"
asks bob sync
want "the herons" "$(ask bob "SELECT sum(n) FROM counts")" 2
