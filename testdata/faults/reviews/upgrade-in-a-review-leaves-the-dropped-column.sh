#!/usr/bin/env bash
# The office has dropped a column and deleted J2, and Ana has written in both rows. With 0.2.0 the curator keeps J2. She then upgrades,
# and takes ours for the column. Nothing is edited by hand. Right: the column is gone. Today it stays, with the value that was turned down.
# Control: she upgrades before she answers.
. "$(dirname "$0")/../lib.sh"
[ -x "$OLD2" ] || broke "OLD2 must name a build of 0.2.0"
new=$T; T=$OLD2
start "CREATE TABLE catches (jar TEXT PRIMARY KEY, g REAL); INSERT INTO catches VALUES ('J1', 1), ('J2', 2)" ana
save office "ALTER TABLE catches DROP g; DELETE FROM catches WHERE jar = 'J2'"
clash ana "UPDATE catches SET g = g + 5"
triggered || T=$new
exits 3 on office review
step office resolve --theirs --where "kind = 'delete'"
T=$new
finish office ours
want "the rows" "$(ask office "SELECT * FROM catches")" "J1 J2"
