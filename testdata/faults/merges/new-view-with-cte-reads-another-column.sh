#!/usr/bin/env bash
# M32. The office renames mass to mass_oz, and adds a new column mass. Ben makes a view that reads mass through WITH.
# Expected: the view gives the masses that he saw, or waits. Control: it reads the table directly.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE fish (id INTEGER PRIMARY KEY, mass INTEGER); INSERT INTO fish VALUES (1, 10), (2, 20)" ben
edit ben "CREATE VIEW masses AS $(pick "WITH f AS (SELECT * FROM fish) SELECT mass FROM f" "SELECT mass FROM fish")"
send office "ALTER TABLE fish RENAME mass TO mass_oz; ALTER TABLE fish ADD mass INTEGER"
lands_or_waits ben "SELECT * FROM masses" "10 20"
