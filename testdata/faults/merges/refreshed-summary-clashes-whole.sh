#!/usr/bin/env bash
# M44. The office refreshes a table of totals, with DELETE and INSERT ... SELECT. Ben writes a note beside a total that stays the same.
# Expected: his note lands. Control: the office refreshes it with UPDATE.
. "$(dirname "$0")/../lib.sh"
fill="INSERT INTO totals (site, total) SELECT site, sum(n) FROM counts GROUP BY site"
start "CREATE TABLE counts (id INTEGER PRIMARY KEY, site TEXT, n INTEGER); INSERT INTO counts VALUES (1, 'weir', 2), (2, 'ford', 3);
  CREATE TABLE totals (site TEXT PRIMARY KEY, total INTEGER, note TEXT); $fill" ben
edit ben "UPDATE totals SET note = 'checked' WHERE site = 'ford'"
send office "INSERT INTO counts VALUES (3, 'weir', 5); $(pick "DELETE FROM totals; $fill" "UPDATE totals SET total = 7 WHERE site = 'weir'")"
lands_with ben "SELECT * FROM totals" "ford,3,checked weir,7,"
