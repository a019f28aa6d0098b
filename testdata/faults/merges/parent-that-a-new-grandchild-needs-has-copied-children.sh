#!/usr/bin/env bash
# The office renumbers the gauges by a query, and deletes the weir with its sample and its gauge. Ben adds a jar to that sample,
# and his side is taken. Expected: the weir is back, and each gauge is there once. Control: it renumbers with UPDATE.
. "$(dirname "$0")/../lib.sh"
columns="id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE, name TEXT"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY); CREATE TABLE samples ($columns); CREATE TABLE gauges ($columns);
  CREATE TABLE jars (id INTEGER PRIMARY KEY, sample INTEGER REFERENCES samples ON DELETE CASCADE);
  INSERT INTO sites VALUES (1), (2); INSERT INTO samples VALUES (1, 1, 'kick'); INSERT INTO gauges VALUES (1, 1, 'flow'), (2, 1, 'rain')" ben
edit office "$(pick "CREATE TABLE fresh ($columns); INSERT INTO fresh SELECT id + 10, site, name FROM gauges;
  DROP TABLE gauges; ALTER TABLE fresh RENAME TO gauges" "UPDATE gauges SET id = id + 10")"
send office "UPDATE gauges SET site = 2 WHERE name = 'rain'; DELETE FROM sites WHERE id = 1"
edit ben "INSERT INTO jars VALUES (1, 1)"
clashing ben sync; must on office sync
settle theirs
gives office "SELECT name FROM gauges ORDER BY 1" "flow rain"
gives office "SELECT name, site FROM jars JOIN samples ON sample = samples.id" kick,1
