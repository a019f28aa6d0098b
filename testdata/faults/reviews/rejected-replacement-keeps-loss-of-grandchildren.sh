#!/usr/bin/env bash
# R33. Ben corrects a locked site with INSERT OR REPLACE, and enters its sample again. The sample's readings went by cascade.
# The site waits, and is rejected. Right: the sample keeps its readings. Control: he doesn't enter the sample again.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id) ON DELETE CASCADE); INSERT INTO samples VALUES ('S1', 1);
  CREATE TABLE readings (id INTEGER PRIMARY KEY, sample TEXT REFERENCES samples (label) ON DELETE CASCADE); INSERT INTO readings VALUES (1, 'S1'), (2, 'S1')" ben
set_rules curators office@example.org locked sites
clash ben "INSERT OR REPLACE INTO sites VALUES (1, 'old weir') $(triggered && echo "; INSERT INTO samples VALUES ('S1', 1)")"
step office sync; must on office review --reject $(branches office) -m "The weir stays as it is"; step office sync
given "the site" "$(ask office "SELECT * FROM sites")" 1,weir
want "the readings after the rejection" "$(ask office "SELECT count(*) FROM readings")" 2
