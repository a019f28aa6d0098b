#!/usr/bin/env bash
# M32. The office renames a column, and Ben makes a view that reads it through WITH. If that clashes, a curator takes Ben's side.
# Expected: the view gives the names. Control: it reads the table directly.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "CREATE VIEW names AS $(pick "WITH s AS (SELECT id, name FROM sites) SELECT name FROM s" "SELECT name FROM sites")"
send office "ALTER TABLE sites RENAME name TO title"
if ! meet ben "SELECT * FROM names"; then must on curator resolve --theirs; must on curator sync -m review; fi
gives curator "SELECT * FROM names" "weir ford marsh"
