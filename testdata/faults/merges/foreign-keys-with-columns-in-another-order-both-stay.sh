#!/usr/bin/env bash
# M34. Two people give samples a foreign key to plots, with different actions, and list its columns in different orders.
# Expected: the second waits. Control: they list the columns alike.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE plots (site TEXT, no INTEGER, PRIMARY KEY (site, no)); CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT, no INTEGER)" ben
columns=$(pick "no, site" "site, no")
edit ben "ALTER TABLE samples ADD FOREIGN KEY ($columns) REFERENCES plots ($columns) ON DELETE SET NULL"
send office "ALTER TABLE samples ADD FOREIGN KEY (site, no) REFERENCES plots (site, no) ON DELETE CASCADE"
has_to_wait ben "SELECT sql LIKE '%CASCADE%' AND sql LIKE '%SET NULL%' FROM sqlite_schema WHERE name = 'samples'"
