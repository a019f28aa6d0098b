#!/usr/bin/env bash
# The office and Ben write J1's note, and Ana deletes J1 and J2. Cy's edit of J2 waits too, and the curator turns it down.
# She takes Ana's deletion of J1, and then keeps J1 for Ben. One conflict row is left, over the note, and its `ours` is the office's note.
# `resolve --ours` then deletes the jar that she has just kept, and asks about the deletion again. A second one ends the review without the jar.
# So do the answers `take = 'ours'` and `value = 'office'`. Only `theirs` keeps the jar.
# Right: the jar stays, with the note that the table showed, and no conflict row remains.
# Control: Cy makes no edit.
. "$(dirname "$0")/../lib.sh"
take() { must on office sql "UPDATE trail_conflicts SET take = '$1' WHERE kind = 'delete' AND source LIKE '%/$2-%'"; }
start "CREATE TABLE jars (jar TEXT PRIMARY KEY, note TEXT); INSERT INTO jars VALUES ('J1', 'old'), ('J2', 'old')" ana ben cy
save office "UPDATE jars SET note = 'office' WHERE jar = 'J1'"
clash ana "DELETE FROM jars"
clash ben "UPDATE jars SET note = 'ben' WHERE jar = 'J1'"
! triggered || clash cy "UPDATE jars SET note = 'cy' WHERE jar = 'J2'"
must on office sync; exits 3 on office review
take theirs ana; take ours cy; take theirs ben
on office conflicts
shown=$(ask office "SELECT * FROM jars"); [ -n "$shown" ] || broke "the jar was not kept"
on office resolve --ours; on office conflicts
want "the jars after resolve --ours" "$(ask office "SELECT * FROM jars")" "$shown"
want "conflict rows" "$(ask office "SELECT count(*) FROM trail_conflicts")" 0
