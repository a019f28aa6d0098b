#!/usr/bin/env bash
# Ana and Ben each renumber the sites by a query, and Ben the samples too. The curator answers `base`.
# Each site must then be there once. Control: Ben leaves the samples' numbers alone.
. "$(dirname "$0")/../lib.sh"
SITES="id INTEGER PRIMARY KEY, name TEXT" SAMPLES="id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites (id), name TEXT"
start "CREATE TABLE sites ($SITES); CREATE TABLE samples ($SAMPLES);
  INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh'); INSERT INTO samples VALUES (1, 1, 'jar')" ana ben
rebuild() { echo "CREATE TABLE fresh ($2); INSERT INTO fresh SELECT $3 FROM $1; DROP TABLE $1; ALTER TABLE fresh RENAME TO $1;"; }
sites="PRAGMA foreign_keys = OFF; $(rebuild sites "$SITES" "id + 1, name") UPDATE samples SET site = site + 1;"
send ana "$sites"
edit ben "$sites $(pick "$(rebuild samples "$SAMPLES" "id + 1, site, name")" "")"
quiet ben sync
quiet office sync
quiet office review
on office sql "UPDATE trail_conflicts SET take = 'base'"
gives office "SELECT name FROM sites ORDER BY 1" "marsh weir"
