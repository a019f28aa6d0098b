#!/usr/bin/env bash
# M45. The office renames the sites' key. Ben makes a view of the fish at the weir, which reads that key through WITH.
# Expected: the view gives only the pike, or waits. Control: the office renames a column of the fish.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (site INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE fish (id INTEGER PRIMARY KEY, site INTEGER, name TEXT); INSERT INTO fish VALUES (1, 1, 'pike'), (2, 2, 'eel')" ben
edit ben "CREATE VIEW at_weir AS WITH w AS (SELECT * FROM sites WHERE name = 'weir') SELECT name FROM fish WHERE site IN (SELECT site FROM w)"
send office "ALTER TABLE $(pick "sites RENAME site TO id" "fish RENAME id TO number")"
lands_or_waits ben "SELECT * FROM at_weir" pike
