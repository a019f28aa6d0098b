#!/usr/bin/env bash
# R73, P38, P40. Ana's CHECK waits. Tom keeps it, and the office drops it. The office then renames the table, which nobody else does.
# Right: only the constraint is asked about, and after theirs the table has the CHECK and its new name. Control: a column is renamed.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, ring TEXT); INSERT INTO birds VALUES (1, 'A1'), (2, 'A2')" ana tom
lands office "UPDATE birds SET ring = 'B2' WHERE id = 2"
waits ana "ALTER TABLE birds ADD CONSTRAINT lettered CHECK (ring LIKE 'A%')"
step tom sync
gives 3 tom review; finish tom theirs; gives 0 tom commit -m review
gives 3 office review; finish office ours; gives 0 office sync -m review
trigger && lands office "ALTER TABLE birds RENAME TO renamed" || lands office "ALTER TABLE birds RENAME id TO renamed"
gives 3 tom sync
gives 3 office review; conflicts office; finish office theirs; gives 0 office sync -m review
on office schema | grep -q lettered || wrong "the constraint that Tom kept is gone"
on office schema | grep -q renamed || wrong "the rename is undone"
right "the constraint and the rename both stand"
