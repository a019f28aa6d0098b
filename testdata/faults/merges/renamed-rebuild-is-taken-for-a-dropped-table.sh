#!/usr/bin/env bash
# M54. The office renumbers sites in a rebuild through a view. In a later commit it renames the table to places. Ann, away, notes that the weir is dry.
# Expected: her side is refused, and the way on leaves one table of sites. Never the weir in both sites and places. Control: the office copies straight from sites.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)" ann
send office "CREATE VIEW stage AS SELECT * FROM sites;
CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT id + 10, name, note FROM $(pick stage sites);
DROP VIEW stage; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
send office "ALTER TABLE sites RENAME TO places"
edit ann "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
clashing ann pull
exits 1 on ann resolve --ours; grep -q "changes again with SQL" <<<"$said" || wrong "the refusal names no way on: $said"
must on ann resolve --theirs; enter ann "UPDATE places SET note = 'dry' WHERE name = 'weir'"
gives ann "SELECT group_concat(name, ' ') FROM sqlite_schema WHERE name IN ('sites', 'places')" places
gives ann "SELECT * FROM places" "11,weir,dry 12,marsh,"
