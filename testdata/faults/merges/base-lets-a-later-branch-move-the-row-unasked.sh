#!/usr/bin/env bash
# Ana and Ben each give a jar another number, and the office has edited it. Its site was renumbered before Ana began, but
# not before Ben did. The answer base for Ana must give the jar that it shows, or be refused. Ben's must not just win.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY);
  CREATE TABLE jars (site INTEGER REFERENCES sites (id) ON UPDATE CASCADE, jar INTEGER, note TEXT, PRIMARY KEY (site, jar));
  INSERT INTO sites VALUES (1); INSERT INTO jars VALUES (1, 1, NULL)" ana ben
send office "UPDATE sites SET id = 3"
must on ana sync
[ "$CONTROL" != 1 ] || must on ben sync
send office "UPDATE jars SET note = 'cracked'"
edit ana "UPDATE jars SET jar = 5"; clashing ana sync
edit ben "UPDATE jars SET jar = 6"; clashing ben sync
must on office sync; clashing office review
try office resolve --base --where "source LIKE '%ana%'"
gives office "SELECT jar FROM jars" 1
