#!/usr/bin/env bash
# R56. Ann, who is no curator, rebuilds sites through a staging table and exchanges the numbers of the weir and the marsh. She renumbers the samples to match.
# Expected: the rebuild waits for the curator, and S1 is at the weir meanwhile and after a rejection. Never at the marsh. Control: she copies straight from sites.
. "$(dirname "$0")/../lib.sh"
place="SELECT name FROM samples JOIN sites ON site = sites.id"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites); INSERT INTO samples VALUES ('S1', 1)" ann
must on office rule curators office@example.org
must on office sync -m curators
must on ann sync
edit ann "PRAGMA foreign_keys = OFF; CREATE TABLE stage AS SELECT * FROM sites;
CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO new SELECT 3 - id, name FROM $(pick stage sites);
DROP TABLE stage; DROP TABLE sites; ALTER TABLE new RENAME TO sites; UPDATE samples SET site = 3 - site; PRAGMA foreign_keys = ON"
gives ann "$place" weir
clashing ann sync
must on office sync
gives office "$place" weir
must on office review --reject "$(waiting)" -m "The numbers stay"
must on office sync
gives office "$place" weir
