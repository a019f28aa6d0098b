#!/usr/bin/env bash
# R73, P38, P40. Ana's CHECK waits. Tom keeps it, and the office drops it. The office then renames the table, which nobody else does.
# Right: only the constraint is asked about, and after theirs the table has the CHECK and its new name. Control: a column is renamed.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, ring TEXT); INSERT INTO birds VALUES (1, 'A1'), (2, 'A2')" ana tom
save office "UPDATE birds SET ring = 'B2' WHERE id = 2"
clash ana "ALTER TABLE birds ADD CONSTRAINT lettered CHECK (ring LIKE 'A%')"
step tom sync
exits 3 on tom review; finish tom theirs; must on tom commit -m review
exits 3 on office review; finish office ours; must on office sync -m review
triggered && save office "ALTER TABLE birds RENAME TO renamed" || save office "ALTER TABLE birds RENAME id TO renamed"
exits 3 on tom sync
exits 3 on office review; conflicts office; finish office theirs; must on office sync -m review
on office schema | grep -q lettered || wrong "the constraint that Tom kept is gone"
on office schema | grep -q renamed || wrong "the rename is undone"
right "the constraint and the rename both stand"
