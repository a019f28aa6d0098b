#!/usr/bin/env bash
# The office and Ben write one note, and Ana deletes its jar. The curator takes Ana's deletion, and then keeps the jar for Ben.
# While an unrelated conflict row is open, the note has no conflict row, and the table shows Ben's. `resolve --ours` then makes it the office's.
# It names that as overruled, but only afterwards. By docs/merging.md the cell "gets a conflict row of its own once the row is back".
# Right: the note has a conflict row, or `resolve --ours` leaves it as the table showed it.
# Control: there is no unrelated conflict row.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE jars (jar TEXT PRIMARY KEY, note TEXT); INSERT INTO jars VALUES ('J1', 'old'), ('J2', 'old')" ana ben cy
save office "UPDATE jars SET note = 'office'"
clash ana "DELETE FROM jars WHERE jar = 'J1'"
clash ben "UPDATE jars SET note = 'ben' WHERE jar = 'J1'"
! triggered || clash cy "UPDATE jars SET note = 'cy' WHERE jar = 'J2'"
must on office sync; exits 3 on office review
for who in ana ben; do must on office sql "UPDATE trail_conflicts SET take = 'theirs' WHERE kind = 'delete' AND source LIKE '%/$who-%'"; done
on office conflicts
shown=$(ask office "SELECT note FROM jars WHERE jar = 'J1'")
on office resolve --ours
want "the note after resolve --ours" "$(ask office "SELECT note FROM jars WHERE jar = 'J1'")" "$shown"
