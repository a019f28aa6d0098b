#!/usr/bin/env bash
# M48. Ben adds site 3, the marsh, and a sample there, and then drops the foreign key. The office adds site 3, the bay.
# Expected: his sample waits with his site. Control: he keeps the foreign key.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER, CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites)" ben
edit ben "INSERT INTO sites VALUES (3, 'marsh'); INSERT INTO samples VALUES (1, 3)"
[ "$CONTROL" = 1 ] || edit ben "ALTER TABLE samples DROP CONSTRAINT at_site"
send office "INSERT INTO sites VALUES (3, 'bay')"
lands_or_waits ben "SELECT name FROM samples JOIN sites ON sites.id = site" marsh
