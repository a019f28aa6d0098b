#!/usr/bin/env bash
# M45. The office renames the fish's name to species. Ben makes a view whose subquery reads it through WITH. The sites have a name too.
# Expected: the view gives each site's fish, or waits. Control: the subquery reads the table directly.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (site INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE fish (id INTEGER PRIMARY KEY, site INTEGER, name TEXT); INSERT INTO fish VALUES (1, 1, 'pike'), (2, 2, 'eel')" ben
edit ben "CREATE VIEW caught AS WITH f AS (SELECT * FROM fish) SELECT s.name AS place, (SELECT name FROM $(pick f "fish f") WHERE f.site = s.site) AS fish FROM sites s"
send office "ALTER TABLE fish RENAME name TO species"
lands_or_waits ben "SELECT * FROM caught" "weir,pike ford,eel"
